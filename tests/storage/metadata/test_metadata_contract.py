"""One contract for the SQLite store and for real etcd."""

import asyncio
import random
import sqlite3
from contextlib import closing

import pytest

from expunge.storage.metadata import sqlite_metadata
from expunge.storage.metadata.etcd_metadata import RANGE_PAGE_SIZE
from expunge.storage.metadata.interface import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS
from expunge.storage.metadata.sqlite_metadata import SqliteMetadataStore
from tests.support.etcd_cluster import EtcdCluster, write_with_retries

pytestmark = pytest.mark.xdist_group("metadata_contract")

ALL_KEYS = ("", "\U0010ffff")


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def open_store(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("metadata")
    if request.param == "sqlite":
        yield lambda index: SqliteMetadataStore(directory / "metadata" / "metadata.sqlite3")
    else:
        with EtcdCluster(directory, commits_starts=False) as cluster:
            yield cluster.open_store


@pytest.fixture
async def stores(open_store):
    """Three clients of one empty store."""
    stores = [open_store(index) for index in range(3)]
    for store in stores:
        await write_with_retries(store, {"ready": b""})
    await stores[0].compare_and_write({}, {}, [ALL_KEYS])
    yield stores
    for store in stores:
        await store.close()


async def test_empty_value_differs_from_absent_key(stores):
    store = stores[0]
    assert not await store.compare_and_write({"a": b""}, {"b": b"1"})
    assert await store.compare_and_write({"a": None}, {"a": b""})
    assert not await store.compare_and_write({"a": None}, {"b": b"1"})
    assert await store.compare_and_write({"a": b""}, {})
    assert await store.read(["a", "b", "a"]) == [b"", None, b""]
    assert await store.read([]) == []


async def test_random_transactions_match_a_dictionary(stores):
    generator = random.Random(7)
    keys = ["a", "a/1", "a/10", "a/2", "a0", "b", "é", "中"]
    values = [None, b"", b"\0", b"\xff\x00x"]
    model = {}
    for _ in range(150):
        start, end = generator.choices(keys, k=2)
        deleted_ranges = [(start, end)] if generator.random() < 0.3 else []
        expected = {key: generator.choice([model.get(key)] * 9 + values) for key in generator.sample(keys, 2)}
        writes = {key: generator.choice(values) for key in generator.sample(keys, 3) if not start <= key < end}
        should_succeed = all(model.get(key) == value for key, value in expected.items())
        assert await generator.choice(stores).compare_and_write(expected, writes, deleted_ranges) == should_succeed
        if should_succeed:
            model = {key: value for key, value in model.items() if not (deleted_ranges and start <= key < end)}
            model = {key: value for key, value in (model | writes).items() if value is not None}
        assert await generator.choice(stores).read(keys) == [model.get(key) for key in keys]
        expected_entries = sorted(entry for entry in model.items() if start <= entry[0] < end)
        assert await generator.choice(stores).read_range(start, end) == expected_entries
        await stores[0].compact()


async def test_concurrent_increments_are_not_lost_and_reads_are_atomic(stores):
    async def increment_counter(store):
        success_count = 0
        while success_count < 15:
            value, copy = await store.read(["counter", "copy"])
            assert value == copy
            new_value = str(int(value or 0) + 1).encode()
            success_count += await store.compare_and_write(
                {"counter": value}, {"counter": new_value, "copy": new_value}
            )

    await asyncio.gather(*map(increment_counter, stores))
    assert await stores[0].read(["counter"]) == [b"45"]


async def test_paged_range_is_one_snapshot(stores):
    keys = [f"key/{index:04}" for index in range(2 * RANGE_PAGE_SIZE + 1)]
    for offset in range(0, len(keys), 100):
        await stores[0].compare_and_write({}, dict.fromkeys(keys[offset : offset + 100], b"0"))

    async def rewrite_first_and_last_keys():
        for index in range(40):
            await stores[1].compare_and_write({}, dict.fromkeys([keys[0], keys[-1]], str(index).encode()))

    writer = asyncio.create_task(rewrite_first_and_last_keys())
    while not writer.done():
        entries = await stores[0].read_range("key/", "key0")
        assert [key for key, _ in entries] == keys
        assert entries[0][1] == entries[-1][1]
    await writer


async def test_transactions_at_the_limits_succeed_and_larger_ones_are_refused(stores):
    store = stores[0]
    value = random.Random(1).randbytes(MAX_TRANSACTION_BYTES // MAX_TRANSACTION_OPERATIONS - 3)
    writes = {f"{index:03}": value for index in range(MAX_TRANSACTION_OPERATIONS)}
    await write_with_retries(store, writes)
    assert await store.read(list(writes)) == list(writes.values())
    with pytest.raises(ValueError, match="keys"):
        await store.read([*writes, "extra"])
    with pytest.raises(ValueError, match="operation_count"):
        await store.compare_and_write({}, dict.fromkeys(writes), [("x", "y")])
    with pytest.raises(ValueError, match="byte_count"):
        await store.compare_and_write({}, {"a": bytes(MAX_TRANSACTION_BYTES)})
    with pytest.raises(ValueError, match="deleted range"):
        await store.compare_and_write({}, {"b": b""}, [("a", "c")])


async def test_new_sqlite_file_is_opened_while_another_connection_writes_it(tmp_path, monkeypatch):
    """SQLite refuses the switch to WAL mode at once, without its busy timeout, if another connection has that lock."""
    monkeypatch.setattr(sqlite_metadata, "BUSY_TIMEOUT_SECONDS", 60)
    path = tmp_path / "metadata.sqlite3"
    with closing(sqlite3.connect(path, isolation_level=None)) as other_connection:
        other_connection.execute("BEGIN IMMEDIATE")
        store = sqlite_metadata.SqliteMetadataStore(path)
        write = asyncio.create_task(store.compare_and_write({}, {"a": b"1"}))
        await asyncio.sleep(0.2)
    assert await write and await store.read(["a"]) == [b"1"]
    await store.close()
