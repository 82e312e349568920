"""The metadata store has the versions that a leader may have activated, for a predictor that starts without one."""

from expunge.control.versions import tracker as versions
from expunge.formats import EARLIER_VERSIONS_KEY
from expunge.services.predictor.page_reader import read_version_pages
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.storage.metadata.test_corrupt_commit_log import iterate_corrupt_copies
from tests.support.control import ControlDriver


def create_serving_store(monkeypatch, machine):
    """Return a store that receives the serving keys of the later commits of `machine`."""
    store, take_changes = FaultyStore(), machine.write_batch.take_changes

    def store_changes():
        changes = take_changes()
        store.values = {key: value for key, value in (store.values | changes.serving).items() if value is not None}
        return changes

    monkeypatch.setattr(machine.write_batch, "take_changes", store_changes)
    return store


def commit_inactive_versions(monkeypatch):
    """Return the store, the active version and the committed one, which the only predictor does not load."""
    driver = ControlDriver()
    machine, store = driver.machine, create_serving_store(monkeypatch, driver.machine)
    active = machine.versions.create_snapshot()
    for shard_index in (0, 1):
        driver.poll_version(active.version)
        driver.erase(shard_index)
    committed = machine.versions.create_snapshot()
    assert machine.activation.active_version == active.version == committed.version - 2
    return store, active, committed


async def test_store_has_the_active_version_and_the_offered_one(monkeypatch):
    store, active, committed = commit_inactive_versions(monkeypatch)
    header, pages = await read_version_pages(store, [0], active.version)
    assert (header.version, header.page_versions, pages) == (active.version, active.header.page_versions, active.pages)
    header, pages = await read_version_pages(store, [0], active.version + 1)
    assert (header.version, set(pages[0].voters)) == (active.version + 1, set(range(1, 8)))
    assert await read_version_pages(store, [0], active.version - 1) == committed


async def test_corrupt_earlier_versions_are_ignored(monkeypatch):
    store, active, committed = commit_inactive_versions(monkeypatch)
    value, other_values = store.values.pop(EARLIER_VERSIONS_KEY), store.values
    for values in iterate_corrupt_copies({EARLIER_VERSIONS_KEY: value}):
        store.values = other_values | values
        assert await read_version_pages(store, [0], active.version) == committed


async def test_earlier_versions_are_omitted_from_a_large_transaction(monkeypatch):
    monkeypatch.setattr(versions, "MAX_BYTES_WITH_EARLIER_VERSIONS", 100)
    store, active, committed = commit_inactive_versions(monkeypatch)
    assert EARLIER_VERSIONS_KEY not in store.values
    assert await read_version_pages(store, [0], active.version) == committed
