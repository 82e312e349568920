"""What every ObjectStore must do."""

import asyncio
import random
from collections.abc import AsyncIterator
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.errors import InvalidInputError, ObjectUnavailableError, UnavailableError
from expunge.formats import ObjectReference
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import UploadObject, create_write_request
from tests.support.store_cluster import StoreCluster, put_shard, run_store_cluster
from tests.support.waiting import WAIT_SECONDS


@pytest.fixture(params=["replicated-1", "replicated-2", "replicated-3", "replicated-5", "s3-3"])
async def cluster(request: pytest.FixtureRequest, tmp_path: Path) -> AsyncIterator[StoreCluster]:
    backend, _, node_count = request.param.partition("-")
    s3 = request.getfixturevalue("garage").config if backend == "s3" else None
    async with run_store_cluster(tmp_path, int(node_count), s3=s3) as cluster:
        yield cluster


@pytest.mark.parametrize("is_durable", [True, False])
async def test_every_node_reads_what_one_wrote(cluster: StoreCluster, is_durable: bool) -> None:
    for size in (0, 1, 3_000_000):
        data = random.Random(size).randbytes(size)
        reference = await cluster.open_objects().put(f"shard-0/1-{size}", data, is_durable=is_durable)
        assert (reference.size, reference.digest) == (size, compute_digest(data))
        for index in range(len(cluster.nodes)):
            objects = cluster.open_objects(index)
            assert bytes(await objects.get(reference)) == data
            for mapping in await asyncio.gather(objects.map(reference), objects.map(reference)):
                assert mapping.readonly and bytes(mapping) == data


async def test_typed_buffer_is_stored_as_its_bytes(cluster: StoreCluster) -> None:
    array, objects = np.arange(1000, dtype=np.float32), cluster.open_objects()
    assert bytes(await objects.get(await objects.put("shard-0/1-array", array.data))) == array.tobytes()


async def test_range_is_verified_by_its_own_digest(cluster: StoreCluster) -> None:
    reference = await cluster.open_objects().put("batches/1-batch", b"0123456789")
    for index in range(len(cluster.nodes)):
        objects = cluster.open_objects(index)
        with pytest.raises(ObjectUnavailableError):
            await objects.get_range(reference, 3, 3, compute_digest(b"234"))
        assert bytes(await objects.get_range(reference, 2, 3, compute_digest(b"234"))) == b"234"


async def test_wrong_reference_fails_and_harms_no_copy(cluster: StoreCluster) -> None:
    objects = cluster.open_objects()
    reference = await objects.put("batches/1-batch", b"records")
    await cluster.sweep(last_attempt_id=1, batches=[reference])
    for wrong in (replace(reference, digest=bytes(32)), ObjectReference("shard-0/9-absent", 1, bytes(32))):
        for read in (objects.get, objects.map):
            with pytest.raises(ObjectUnavailableError):
                await read(wrong)
    assert bytes(await objects.get(reference)) == b"records"


async def test_bytes_that_changed_in_transit_are_not_confirmed(cluster: StoreCluster) -> None:
    node, reference = cluster.nodes[0], ObjectReference("batches/1-batch", 7, compute_digest(b"records"))
    data = memoryview(b"rec0rds")
    request = UploadObject(reference, data) if cluster.s3 else create_write_request([(reference, data)], IoClass.INGEST)
    with pytest.raises(UnavailableError, match="do not match its digest"):
        await cluster.pool.call(node.host, node.get_port("store"), request, WAIT_SECONDS)


async def test_referenced_object_is_not_replaced_with_other_bytes(cluster: StoreCluster) -> None:
    objects = cluster.open_objects()
    reference = await objects.put("batches/1-batch", b"records")
    await cluster.sweep(last_attempt_id=1, batches=[reference])
    with pytest.raises(UnavailableError, match="another digest"):
        await objects.put(reference.key, b"other")
    assert bytes(await objects.get(reference)) == b"records"


@pytest.mark.parametrize("key", ["../1-a", "shard-0/../1-a", "/shard-0/1-a", "shard-0/a", "shard-0/1-a\n", ""])
async def test_malformed_key_is_refused(cluster: StoreCluster, key: str) -> None:
    with pytest.raises(InvalidInputError):
        await cluster.open_objects().put(key, b"data")


async def test_sweep_removes_exactly_the_unreferenced_objects_of_closed_attempts(cluster: StoreCluster) -> None:
    objects = cluster.open_objects()
    kept_keys = ["shard-0/1-segment", "shard-0/1-model", "batches/2-batch", "shard-0/3-open", "shard-0/5-later"]
    kept = [await objects.put(key, key.encode()) for key in kept_keys]
    checkpoint = await objects.put("shard-0/1-checkpoint", b"state", is_durable=False)
    garbage = [await objects.put(key, b"erased") for key in ("shard-0/1-old", "shard-7/1-old", "batches/4-batch")]
    garbage.append(await objects.put("shard-0/1-tainted", b"erased", is_durable=False))
    for index in range(len(cluster.nodes)):
        await cluster.open_objects(index).map(garbage[0])
    shard = await put_shard(objects, 1, [kept[0]], [checkpoint], model=kept[1])
    await cluster.sweep(last_attempt_id=4, open_attempt_ids=[3], shards=[shard], batches=[kept[2]])
    for reference in garbage:
        assert not cluster.list_holders(reference.key)
        with pytest.raises(ObjectUnavailableError):
            await objects.get(reference)
    for reference in [*kept, checkpoint, shard.manifest]:
        await objects.get(reference)


async def test_model_loads_while_the_local_store_is_frozen(tmp_path: Path) -> None:
    async with run_store_cluster(tmp_path, 3) as cluster:
        await cluster.freeze_node(0)
        reference = await cluster.open_objects(1).put("shard-0/1-model", b"weights")
        mapping = await cluster.open_objects(0).map(reference)
    assert mapping.readonly and bytes(mapping) == b"weights"
