"""Each owner of a shard reads that shard's new records from its own disk, and loses them with their batch."""

import json
from types import SimpleNamespace

import pytest

from expunge.catalog import create_default_catalog
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.objects.batches import encode_batch
from expunge.data.records.json_records import decode_json_records
from expunge.data.tombstones.index import TombstoneIndex
from expunge.errors import AttemptClosedError
from expunge.formats import ByteRange, LedgerHead, get_shard_group
from expunge.protocol import IngestAttempt
from expunge.services.gateway import batch_placement
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.local_objects import LocalObjects
from expunge.storage.objects.partial_copies import encode_partial_copy, get_partial_copy_key, read_partial_copy
from expunge.storage.objects.protocol import ObjectRange
from tests.support.store_cluster import run_store_cluster
from tests.support.waiting import WAIT_SECONDS, wait_until_async

BATCH_KEY = "batches/1-batch"
COPY_KEY = get_partial_copy_key(BATCH_KEY)
ENSEMBLE = EnsembleConfig(shard_count=32)
NODE_COUNT = 5


@pytest.fixture
async def placed(tmp_path, monkeypatch):
    monkeypatch.setattr(batch_placement, "WRITE_TIMEOUT_SECONDS", WAIT_SECONDS)
    records = [{"user_id": index, "text": f"message {index}", "label": 0} for index in range(500)]
    table = decode_json_records(json.dumps({"records": records}).encode(), ENSEMBLE)
    batch = encode_batch(table, {0: ENSEMBLE}, bytes(16), TombstoneIndex(bytes(16)), 0)
    async with run_store_cluster(tmp_path, NODE_COUNT) as cluster:
        objects = cluster.open_objects()
        attempt = IngestAttempt(1, LedgerHead(), cluster.nodes, create_default_catalog(TrainingSpecification(ENSEMBLE)))
        placement = batch_placement.BatchPlacement()
        placement.start_writes(objects, batch, BATCH_KEY, attempt)
        reference = await objects.put(BATCH_KEY, batch.data)
        await wait_until_async(lambda: [len(cluster.list_holders(key)) for key in (BATCH_KEY, COPY_KEY)] == [3, 2])
        await cluster.sweep(last_attempt_id=1, batches=[reference])
        yield SimpleNamespace(cluster=cluster, batch=batch, objects=objects)


def read_local_range(cluster, node_index, byte_range):
    local_objects = LocalObjects(cluster.pool, cluster.nodes[node_index], str(cluster.get_directory(node_index)))
    return local_objects.read_range(ObjectRange(BATCH_KEY, byte_range.offset, byte_range.size, byte_range.digest))


async def test_owners_read_locally_until_the_batch_is_swept(placed):
    cluster, batch = placed.cluster, placed.batch
    for shard_index, shard_range in batch.shard_ranges.items():
        for node_index in cluster.rank_indexes(f"{get_shard_group(shard_index)}/1-segment")[:3]:
            for item in (ByteRange(0, batch.index_size, batch.index_digest), shard_range):
                assert read_local_range(cluster, node_index, item) == batch.data[item.offset :][: item.size]
    await cluster.sweep(batches=[])
    assert cluster.list_holders(COPY_KEY) == set()
    with pytest.raises(AttemptClosedError):
        await placed.objects.put_on_node("node-1", COPY_KEY, b"late")


@pytest.mark.parametrize("range_count", [1, 127, 128, 1000])
def test_every_range_is_read_whatever_the_size_of_the_header(tmp_path, range_count: int) -> None:
    data = memoryview(bytes(range(251)) * 20)
    ranges = [ByteRange(5 * index, 1 + index % 5, b"") for index in range(range_count)]
    (tmp_path / COPY_KEY).parent.mkdir()
    (tmp_path / COPY_KEY).write_bytes(encode_partial_copy(data, ranges))
    for item in ranges:
        expected = data[item.offset :][: item.size]
        object_range = ObjectRange(BATCH_KEY, item.offset, item.size, compute_digest(expected))
        assert read_partial_copy(str(tmp_path), object_range) == expected


async def test_damaged_copy_gives_the_right_bytes_or_none(placed):
    cluster, batch = placed.cluster, placed.batch
    node_index = min(cluster.list_holders(COPY_KEY))
    path = cluster.get_path(node_index, COPY_KEY)
    data = path.read_bytes()
    for damaged_data in (b"", data[:13], data[: len(data) // 2], b"\xff" * 8 + data[8:], data[:200] + b"\xff" * 999):
        path.write_bytes(damaged_data)
        for item in batch.shard_ranges.values():
            assert read_local_range(cluster, node_index, item) in (None, batch.data[item.offset :][: item.size])
