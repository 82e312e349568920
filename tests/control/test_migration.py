"""A leader that finds the control state of an earlier release migrates every shard's objects."""

import msgspec
import pytest
from msgspec.structs import replace

from expunge.catalog import Catalog
from expunge.control.state.entities import BATCH_PREFIX, HEADER_KEY, BatchRecord
from expunge.control.state.shard_table import CATALOG_KEY
from expunge.errors import InvariantError, RolledBackError
from expunge.format_versions import CONTROL_STATE_FORMAT
from expunge.protocol import FinalizeUpgrade
from tests.support.control import ControlDriver, create_reference


def create_driver(format_version):
    driver = ControlDriver()
    driver.stored[HEADER_KEY] = msgspec.msgpack.encode(replace(driver.machine.header, format_version=format_version))
    driver.replace_leader()
    return driver


def finish_all_jobs(driver):
    """Return the shard index of each rewrite job."""
    rewritten_indexes = []
    for _ in range(20):
        driver.advance_time(0.1)
        while jobs := driver.list_jobs():
            rewritten_indexes += [job.snapshot.shard_index for job in jobs if job.kind == "rewrite"]
            driver.run_iteration(*map(driver.create_result, jobs))
    return sorted(rewritten_indexes)


def test_controller_cannot_lead_a_cluster_of_a_later_release():
    with pytest.raises(InvariantError, match="the control state"):
        create_driver(CONTROL_STATE_FORMAT.version + 1)


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize("has_failover", [False, True])
def test_each_shard_is_rewritten_once_after_the_upgrade(format_version, has_failover):
    driver = create_driver(format_version)
    if has_failover:
        driver.replace_leader()
    assert finish_all_jobs(driver) == list(range(8))
    driver.replace_leader()
    assert finish_all_jobs(driver) == []


@pytest.mark.parametrize("has_open_rewrite", [False, True])
def test_finalization_of_an_upgrade_from_cluster_version_1_rewrites_each_shard_once(has_open_rewrite):
    driver = ControlDriver()
    driver.machine.ensembles.set_cluster_version(1)
    driver.sweep_nodes()
    if has_open_rewrite:
        driver.erase(3)
        driver.finish_jobs()
        driver.advance_time(0.1)
        assert [(job.kind, job.snapshot.is_migration) for job in driver.list_jobs()] == [("rewrite", False)]
    driver.run_iteration(FinalizeUpgrade())
    assert finish_all_jobs(driver) == sorted([*range(8), *[3] * has_open_rewrite])
    driver.run_iteration(FinalizeUpgrade())
    driver.replace_leader()
    assert finish_all_jobs(driver) == []


def test_state_of_format_3_is_upgraded_without_a_rewrite():
    driver = create_driver(3)
    assert finish_all_jobs(driver) == []
    assert driver.machine.header.format_version == CONTROL_STATE_FORMAT.version


def test_train_job_does_not_cancel_the_migration():
    driver = create_driver(1)
    shard = driver.machine.shards[7]
    driver.machine.transitions.record_lost_model(shard)
    assert finish_all_jobs(driver) == list(range(8))
    assert shard.record.training_count == 2


@pytest.mark.parametrize("is_fenced", [False, True])
def test_migrated_model_replaces_only_the_model_that_it_was_made_from(is_fenced):
    driver = create_driver(1)
    driver.advance_time(0.1)
    job = driver.list_jobs()[0]
    shard = driver.machine.shards[job.snapshot.shard_index]
    model = replace(job.snapshot.model, reference=create_reference(f"shard-0/{job.attempt_id}-model"), checksum=5)
    if is_fenced:
        driver.machine.transitions.fence_shard(shard, 0, driver.now)
    driver.machine.handle_request(replace(driver.create_result(job), model=model))
    assert shard.record.model == (None if is_fenced else model)


def test_first_leader_stores_the_founding_catalog():
    driver = create_driver(6)
    expected_value = driver.stored.pop(CATALOG_KEY)
    driver.replace_leader()
    assert driver.stored[CATALOG_KEY] == expected_value
    assert msgspec.msgpack.decode(expected_value, type=Catalog) == driver.machine.versions.header.catalog


def test_batch_with_an_unsealed_route_is_trained():
    driver = ControlDriver()
    driver.ingest_batch([5])
    (key,) = (key for key in driver.stored if key.startswith(BATCH_PREFIX))
    record = msgspec.msgpack.decode(driver.stored[key], type=BatchRecord)
    assert record.unsealed_route == b""
    driver.stored[key] = msgspec.msgpack.encode(replace(record, unsealed_route=b"\5\0", sealed_routes=b""))
    driver.replace_leader()
    driver.advance_time(5)
    assert [(job.snapshot.shard_index, job.snapshot.batches) for job in driver.list_jobs()] == [(5, [record.batch])]


def test_controller_cannot_lead_the_founding_catalog_of_another_specification():
    driver = ControlDriver()
    driver.config = replace(driver.config, ensemble=replace(driver.config.ensemble, seed=99))
    with pytest.raises(RolledBackError, match="run that restore again"):
        driver.replace_leader()
