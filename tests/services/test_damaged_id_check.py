"""The reply to an erasure succeeds only if no damaged spelling has records, and most need no read of a record."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from expunge.catalog import create_default_catalog
from expunge.config import Config, EnsembleConfig
from expunge.data.objects.checksums import compute_checksum
from expunge.data.records.ids import normalize_id
from expunge.data.records.placement import compute_shard_indexes
from expunge.data.tombstones.index import compute_user_hashes
from expunge.errors import DamagedIdError, UnavailableError
from expunge.formats import EPOCH_SHIFT, VERSION_CHECKSUM_KEY, VERSION_KEY, VersionHeader, VersionHistory
from expunge.services.gateway import damaged_ids, erased_spellings, id_scan
from expunge.storage.metadata.sqlite_metadata import SqliteMetadataStore
from tests.support.waiting import wait_until_async

SIGNED_ID, UNSIGNED_ID = "+15035550143", "15035550143"


class FakeCluster:
    """Real searches of several gateways, on one metadata store and a list of stored ids."""

    def __init__(self, path, user_id_type, has_checked_ids, user_ids):
        self.path, self.user_ids, self.epoch = path, list(user_ids), 0
        self.config = Config(EnsembleConfig(shard_count=4, user_id_type=user_id_type, has_checked_ids=has_checked_ids))
        self.read_indexes, self.tasks, self.read_error = [], [], None

    def start_gateway(self):
        ensemble = create_default_catalog(self.config.get_specification()).get_ensemble(None)
        context = SimpleNamespace(
            ensemble=self.config.ensemble,
            tombstone_key=bytes(32),
            settings=SimpleNamespace(sqlite_path=self.path, is_restoring=False),
            fetch_ensemble=AsyncMock(return_value=ensemble),
        )
        search = damaged_ids.DamagedIdSearch(context)
        search._reader.read_shards, search._reader.preview_erasure = self._read_shards, self._preview_erasure
        self.tasks.append(asyncio.create_task(search.scan.run_scans()))
        return search

    async def ingest_ids(self, search, *user_ids):
        await search.scan.record_signs(pa.chunked_array([user_ids], pa.large_string()), self.epoch)
        self.user_ids += user_ids

    async def start_epoch(self, keeps_metadata=False):
        """A recovery, by default on a new metadata store."""
        self.epoch += 1
        store, header = SqliteMetadataStore(self.path), VersionHeader(self.epoch << EPOCH_SHIFT, [])
        deleted_ranges = [] if keeps_metadata else [("id-scan/", "id-scan0")]
        await store.compare_and_write({}, {VERSION_KEY: msgspec.msgpack.encode(header)}, deleted_ranges)
        await store.close()

    async def _check_readable(self):
        if self.read_error is TimeoutError:
            await asyncio.Event().wait()
        elif self.read_error:
            raise self.read_error("no store answers")

    async def _read_shards(self, ensemble, shard_indexes, read_shard, needs_all_records=False):
        await self._check_readable()
        ids = pa.array(self.user_ids, pa.large_string())
        for index in shard_indexes:
            self.read_indexes.append(index)
            table = pa.table({"user_id": ids.filter(compute_shard_indexes(ids, self.config.ensemble) == index)})
            read_shard(SimpleNamespace(positions=[0], iterate_remaining_records=lambda *_, t=table: [t]), index)

    async def _preview_erasure(self, user_ids, part_index, part_count):
        await self._check_readable()
        return SimpleNamespace(matched_records=list(map(self.user_ids.count, user_ids)))


@pytest.fixture
async def create_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(damaged_ids, "hash_users", lambda user_ids, *arguments: user_ids)
    monkeypatch.setattr(id_scan, "RETRY_SECONDS", 0)
    clusters = []

    def create_cluster(user_id_type="auto", *, has_checked_ids, user_ids=()):
        clusters.append(FakeCluster(tmp_path / "metadata.sqlite3", user_id_type, has_checked_ids, user_ids))
        return clusters[-1]

    yield create_cluster
    for task in clusters[0].tasks:
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task


async def list_spellings(search, *user_ids):
    return [item.user_id for item in await search.find_uncovered_ids(user_ids)]


@pytest.mark.parametrize("user_id", [SIGNED_ID, UNSIGNED_ID, "u1"])
async def test_new_cluster_with_one_form_of_ids_reads_no_record(create_cluster, user_id):
    cluster = create_cluster(has_checked_ids=True)
    search, cluster.read_error = cluster.start_gateway(), UnavailableError
    await cluster.ingest_ids(search, user_id)
    assert not await search.needs_search([user_id])
    await search.check_erasure("e1", [user_id], 10)


@pytest.mark.parametrize(("erased_id", "other_id"), [(SIGNED_ID, UNSIGNED_ID), (UNSIGNED_ID, SIGNED_ID)])
async def test_other_sign_is_found_whichever_gateway_stored_it(create_cluster, erased_id, other_id):
    cluster = create_cluster(has_checked_ids=True)
    search = cluster.start_gateway()
    assert await list_spellings(search, erased_id) == []
    await cluster.ingest_ids(cluster.start_gateway(), "u1", other_id)
    assert await search.needs_search([erased_id])
    assert await list_spellings(search, erased_id) == [other_id]
    assert await list_spellings(search, erased_id, other_id) == []
    # A receipt needs the erasure of both, and not only a list with both.
    assert len(await search.find_damaged_ids([erased_id, other_id])) == 1


@pytest.mark.parametrize("user_id_type", ["auto", "email"])
@pytest.mark.parametrize("stored_id", ["νικος.παπας@example.gr", "νικοςπαπασ@example.gr", "ας." * 9 + "α@example.gr"])
async def test_other_sigma_is_found(create_cluster, user_id_type, stored_id):
    search = create_cluster(user_id_type, has_checked_ids=True, user_ids=[stored_id]).start_gateway()
    assert await search.needs_search([erased_id := normalize_id(stored_id.upper(), user_id_type)])
    assert await list_spellings(search, erased_id) == [stored_id]
    assert await list_spellings(search, stored_id) == []


@pytest.mark.parametrize("damaged_index", [0, 4])
async def test_damaged_version_header_is_replaced_by_the_leaders_version(create_cluster, damaged_index):
    cluster = create_cluster(has_checked_ids=True)
    search, store = cluster.start_gateway(), SqliteMetadataStore(cluster.path)
    search.scan._context.leader = SimpleNamespace(call=AsyncMock(return_value=VersionHistory(2**17, {}, {})))
    header = bytearray(msgspec.msgpack.encode(VersionHeader(1 << EPOCH_SHIFT, [])))
    checksum = msgspec.msgpack.encode(compute_checksum([header]))
    header[damaged_index] ^= 0x80
    await store.compare_and_write({}, {VERSION_KEY: bytes(header), VERSION_CHECKSUM_KEY: checksum})
    await store.close()
    assert (await search.scan.read_signs()).epoch == 0


async def test_signs_are_known_again_after_a_recovery(create_cluster):
    cluster = create_cluster(has_checked_ids=True)
    search = cluster.start_gateway()
    await cluster.ingest_ids(search, UNSIGNED_ID, "7.0")
    await cluster.start_epoch()
    assert await list_spellings(search, SIGNED_ID, "7") == [UNSIGNED_ID]
    await search.scan.wait_for_result(cluster.epoch)
    assert await list_spellings(search, SIGNED_ID) == [UNSIGNED_ID]
    assert not await search.needs_search([UNSIGNED_ID, "7"])
    # The gateway wrote this sign in the lost history too.
    cluster.user_ids.clear()
    await cluster.start_epoch()
    await search.scan.wait_for_result(cluster.epoch)
    await cluster.ingest_ids(search, UNSIGNED_ID)
    assert await list_spellings(search, SIGNED_ID) == [UNSIGNED_ID]


@pytest.mark.parametrize("keeps_metadata", [False, True])
async def test_older_cluster_is_scanned_once_in_each_epoch(create_cluster, keeps_metadata):
    cluster = create_cluster("string", has_checked_ids=False, user_ids=["7", "7.0", "b'7'", "8"])
    assert await list_spellings(cluster.start_gateway(), "8") == []
    search = cluster.start_gateway()
    assert await list_spellings(search, "8") == []
    assert sorted(cluster.read_indexes) == [0, 1, 2, 3]
    assert await list_spellings(search, "7") == ["7.0", "b'7'"]
    cluster.user_ids = ["8.0"]
    assert await list_spellings(search, "7") == []
    await cluster.start_epoch(keeps_metadata)
    assert await list_spellings(search, "8") == ["8.0"]


async def test_damaged_id_is_found_after_the_promotion_of_another_layout(create_cluster):
    user_ids = list(map(str, range(8)))
    cluster = create_cluster("string", has_checked_ids=False, user_ids=[f"{user_id}.0" for user_id in user_ids])
    search = cluster.start_gateway()
    await search.scan.wait_for_result(cluster.epoch)
    cluster.config = Config(replace(cluster.config.ensemble, shard_count=7))
    fetch_ensemble = search._context.fetch_ensemble
    specification = cluster.config.get_specification()
    fetch_ensemble.return_value = replace(fetch_ensemble.return_value, id=1, specification=specification)
    for user_id in user_ids:
        assert await list_spellings(search, user_id) == [f"{user_id}.0"]


async def test_search_is_needed_while_the_signs_are_unreadable(create_cluster):
    search = create_cluster(has_checked_ids=True).start_gateway()
    search.scan.read_signs = AsyncMock(side_effect=UnavailableError("the metadata store does not answer"))
    assert await search.needs_search([SIGNED_ID])


async def test_shard_with_too_many_damaged_ids_is_still_searched(create_cluster, monkeypatch):
    monkeypatch.setattr(id_scan, "MAX_SHARD_HASH_COUNT", 2)
    search = create_cluster(has_checked_ids=False, user_ids=[f"{index}.0" for index in range(40)]).start_gateway()
    assert len(await list_spellings(search, *map(str, range(40)))) == 40


async def test_last_id_of_a_long_list_is_searched(create_cluster):
    search = create_cluster(has_checked_ids=False, user_ids=["'@ann"]).start_gateway()
    with pytest.raises(DamagedIdError, match="1 records remain"):
        await search.check_erasure("e1", [*map(str, range(20_000)), "@ann"], 10)


@pytest.mark.parametrize("error_type", [TimeoutError, UnavailableError])
@pytest.mark.parametrize(("has_checked_ids", "user_id"), [(False, "7"), (True, SIGNED_ID)])
async def test_erasure_does_not_succeed_if_its_search_has_failed(
    create_cluster, monkeypatch, error_type, has_checked_ids, user_id
):
    if error_type is TimeoutError:
        monkeypatch.setattr(damaged_ids, "SEARCH_TIMEOUT_SECONDS", 0.01)
    cluster = create_cluster(has_checked_ids=has_checked_ids)
    search, cluster.read_error = cluster.start_gateway(), error_type
    await cluster.ingest_ids(search, UNSIGNED_ID)
    assert await search.needs_search([user_id])
    with pytest.raises(UnavailableError, match="e1 is durable and proceeds, but the search"):
        await search.check_erasure("e1", [user_id], 10)


async def test_every_sign_is_possible_while_the_metadata_store_is_frozen(create_cluster, monkeypatch):
    search = create_cluster(has_checked_ids=True).start_gateway()
    assert await search.erased_spellings.fetch_signs() == set()
    monkeypatch.setattr(erased_spellings, "SIGN_TIMEOUT_SECONDS", 0.01)
    search.scan.read_signs = asyncio.Event().wait
    assert await search.erased_spellings.list_possible_signs() == ["", "+"]


@pytest.mark.parametrize(("stored_id", "expected_rows"), [("15035550199", []), ("+15035550199", [0])])
async def test_refusal_after_a_recovery_waits_for_the_stored_signs(create_cluster, stored_id, expected_rows):
    cluster = create_cluster(has_checked_ids=True, user_ids=[stored_id])
    await cluster.start_epoch()
    search = cluster.start_gateway()
    erased_hashes = compute_user_hashes(pa.array([SIGNED_ID], pa.large_string()), bytes(32))

    def match_records(hashes, record_ids, sequence):
        is_remaining = np.array([item.tobytes() != erased_hashes[0].tobytes() for item in hashes])
        return SimpleNamespace(create_remaining_mask=lambda row_count: is_remaining)

    search._context.leader = SimpleNamespace(call=AsyncMock())
    index = SimpleNamespace(match_records=match_records)
    search._context.tombstones = SimpleNamespace(load_index=AsyncMock(return_value=index))
    rows = await search.erased_spellings.find_rows(pa.array([UNSIGNED_ID], pa.large_string()))
    assert rows.tolist() == expected_rows


async def test_scan_is_repeated_after_an_exception_of_a_library(create_cluster):
    cluster = create_cluster(has_checked_ids=False, user_ids=["7.0"])
    cluster.read_error = MemoryError
    search = cluster.start_gateway()
    waiter = asyncio.create_task(search.scan.wait_for_result(0))
    await asyncio.wait([waiter, *cluster.tasks], return_when=asyncio.FIRST_COMPLETED)
    assert not cluster.tasks[0].done()
    with pytest.raises(UnavailableError, match="see the gateway's log"):
        await waiter
    cluster.read_error = None
    await wait_until_async(lambda: search.scan.get_result(0))
    assert await list_spellings(search, "7") == ["7.0"]
