"""A store returns what it has of an open ingest as a valid batch."""

import pyarrow as pa
import pytest
from msgspec.structs import replace

from expunge.catalog import create_default_catalog, get_layouts
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.control.state.entities import decode_shard_indexes
from expunge.data.objects.batches import decode_shard_range, encode_batch, list_ranges
from expunge.data.tombstones.index import TombstoneIndex
from expunge.data.tombstones.sealing import RouteCipher
from expunge.formats import ByteRange
from expunge.storage.objects.inventory import RecoverBatches
from expunge.storage.objects.partial_copies import encode_partial_copy
from tests.support.in_memory_shard import create_record, create_table
from tests.support.store_cluster import run_store_cluster
from tests.support.system import SPECIFICATION
from tests.support.waiting import wait_until_async

DEFAULT_CATALOG = create_default_catalog(SPECIFICATION)
SECOND_ENSEMBLE = replace(
    DEFAULT_CATALOG.ensembles[0], id=1, name="b", specification=TrainingSpecification(EnsembleConfig(shard_count=2))
)
CATALOG = replace(DEFAULT_CATALOG, last_id=1, ensembles=(*DEFAULT_CATALOG.ensembles, SECOND_ENSEMBLE))


def get_key(cluster):
    return bytes.fromhex(cluster.create_settings(0).secrets.tombstone_key)


def create_batch(cluster):
    table = create_table([create_record(f"u{index}", 1) for index in range(40)], SPECIFICATION.ensemble)
    return encode_batch(table, get_layouts(CATALOG.ensembles), get_key(cluster), TombstoneIndex(get_key(cluster)), 0)


async def recover_batches(cluster):
    node = cluster.nodes[0]
    return (await cluster.pool.call(node.host, node.get_port("store"), RecoverBatches((1, 2, 3), CATALOG), 60)).records


def read_user_ids(data, ranges):
    parts = [decode_shard_range(data[item.offset : item.offset + item.size], SPECIFICATION.ensemble) for item in ranges]
    return sorted(pa.Table.from_batches(parts)["user_id"].to_pylist())


@pytest.mark.parametrize("has_bucket", [False, True])
async def test_intact_batch_is_returned_and_a_torn_one_is_not(tmp_path, mock_s3, has_bucket):
    async with run_store_cluster(tmp_path, s3=mock_s3.config if has_bucket else None) as cluster:
        batch, objects = create_batch(cluster), cluster.open_objects(cluster.rank_indexes("batches/1-batch")[0])
        reference = await objects.put("batches/1-batch", batch.data)
        await objects.put("batches/2-batch", batch.data[:-1])
        await wait_until_async(lambda: has_bucket or 0 in cluster.list_holders(reference.key))
        (record,) = await recover_batches(cluster)
        assert (record.batch.object.reference, record.unsealed_route) == (reference, b"")
        assert RouteCipher(get_key(cluster)).open_routes(record.sealed_routes, reference.key) == batch.routes


async def test_records_of_a_partial_copy_become_a_batch_for_every_ensemble(cluster):
    batch, objects = create_batch(cluster), cluster.open_objects(1)
    ranges = [ByteRange(0, batch.index_size, batch.index_digest), batch.shard_ranges[1]]
    partial_copy = encode_partial_copy(batch.data, ranges)
    for attempt_id, data in enumerate([partial_copy, partial_copy[:-1], partial_copy[:9]], 1):
        await objects.put_on_node("node-0", f"partial-batches/{attempt_id}-batch", data)
    (record,) = await recover_batches(cluster)
    assert await recover_batches(cluster) == [record]
    routes = RouteCipher(get_key(cluster)).open_routes(record.sealed_routes, record.batch.object.reference.key)
    assert decode_shard_indexes(routes[0]) == [1]
    data = bytes(await objects.get(record.batch.object.reference))
    new_ranges = list_ranges(data[: record.batch.object.index_size])
    expected_user_ids = read_user_ids(batch.data, ranges[1:])
    assert read_user_ids(data, [new_ranges.pop(1)]) == read_user_ids(data, new_ranges.values()) == expected_user_ids
