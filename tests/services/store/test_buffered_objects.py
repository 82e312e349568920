"""Checkpoints and models that a store confirms from memory, and the local reads of a trainer."""

import asyncio
import dataclasses
import gc
import os
import random
import threading
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from expunge.config import NodeConfig
from expunge.errors import (
    AttemptClosedError,
    InvalidInputError,
    ObjectUnavailableError,
    OverloadedError,
    UnavailableError,
)
from expunge.formats import ByteRange, ObjectReference
from expunge.protocol import ShardReferences
from expunge.services.object_access import LocalObjectAccess
from expunge.services.store import directory, write_behind
from expunge.services.store.buffer_pool import BLOCK_BYTES, BufferPool
from expunge.services.store.options import StoreOptions
from expunge.services.store.repairer import Repairer
from expunge.storage.disk import durability
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.local_objects import LocalObjects, SharedBuffer
from expunge.storage.objects.protocol import CopySharedBuffer
from expunge.training.checkpoint_packs import CheckpointWriter
from expunge.training.training_state import EncodedCheckpoint
from faults.memory_search import read_shared_buffers
from tests.support.store_cluster import FAST_OPTIONS, StoreCluster, put_shard, run_store_cluster
from tests.support.waiting import wait_until_async

KEY = "shard-0/1-checkpoints-0"
MODEL_KEY = "shard-0/1-model"
DATA = random.Random(0).randbytes(1_000_003)
BUFFER_BYTES = 16 * 1024**2
NEVER_SECONDS = 3600


@pytest.fixture
def pools(monkeypatch) -> list[BufferPool]:
    """The pool of each store that has started."""
    created_pools = []

    def create_pool(limit_bytes: int) -> BufferPool:
        created_pools.append(BufferPool(limit_bytes))
        return created_pools[-1]

    monkeypatch.setattr(directory, "BufferPool", create_pool)
    return created_pools


def run_buffering_cluster(tmp_path, write_delay_seconds=NEVER_SECONDS, node_count=3):
    options = dataclasses.replace(FAST_OPTIONS, buffer_bytes=BUFFER_BYTES, write_delay_seconds=write_delay_seconds)
    return run_store_cluster(tmp_path, node_count, options)


def open_local_objects(cluster: StoreCluster) -> LocalObjects:
    return LocalObjects(cluster.pool, cluster.nodes[0], str(cluster.get_directory(0)))


async def put_pack(
    cluster: StoreCluster, key=KEY, data=DATA, is_droppable=False, local_objects=None
) -> ObjectReference:
    local_objects = local_objects or open_local_objects(cluster)
    access = LocalObjectAccess(cluster.open_objects(), asyncio.get_running_loop(), local_objects, None, True)
    pack = access.open_pack(key, is_droppable)
    for part in (data[:5], data[5:]):
        pack.append(part)
    return await asyncio.wrap_future(pack.finish())


async def read_range(cluster: StoreCluster, node_index: int, reference: ObjectReference, start: int, end: int) -> bytes:
    digest = compute_digest(DATA[start:end])
    return bytes(await cluster.open_objects(node_index).get_range(reference, start, end - start, digest))


def has_only_zeros(pools: list[BufferPool]) -> bool:
    return not any(pool._blocks.any() for pool in pools)


@pytest.mark.parametrize("size", [100, len(DATA)])
async def test_pack_is_read_from_memory_and_never_written_once_superseded(tmp_path, pools, size: int) -> None:
    async with run_buffering_cluster(tmp_path) as cluster:
        local_objects = open_local_objects(cluster)
        reference = await put_pack(cluster, data=DATA[:size], local_objects=local_objects)
        for node_index, start in ((0, 0), (1, size // 2)):
            assert await read_range(cluster, node_index, reference, start, size) == DATA[start:size]
        assert not has_only_zeros(pools)
        assert not any(local_objects.take_buffer().mapping[:size])

        await cluster.sweep(last_attempt_id=1)
        assert has_only_zeros(pools)
        with pytest.raises(ObjectUnavailableError):
            await read_range(cluster, 0, reference, 0, size)
        with pytest.raises(AttemptClosedError):
            await put_pack(cluster, data=DATA[:size])
    assert has_only_zeros(pools) and not cluster.get_path(0, "shard-0").exists()


@pytest.mark.parametrize("write_delay_seconds", [0, NEVER_SECONDS])
async def test_pack_is_written_after_the_delay_or_when_the_store_stops(tmp_path, pools, write_delay_seconds) -> None:
    async with run_buffering_cluster(tmp_path, write_delay_seconds) as cluster:
        reference = await put_pack(cluster)
        await cluster.sweep(last_attempt_id=1, shards=[await put_shard(cluster.open_objects(1), 1, [], [reference])])
        if write_delay_seconds == 0:
            await wait_until_async(lambda: cluster.list_holders(KEY) == {0} and has_only_zeros(pools))
        await cluster.stop_nodes(0)
        assert cluster.get_path(0, KEY).read_bytes() == DATA
        await cluster.start_nodes(0)
        assert await read_range(cluster, 1, reference, 7, 900_000) == DATA[7:900_000]
        await cluster.sweep(shards=[])
        assert cluster.list_holders(KEY) == set()


async def test_sweep_cancels_a_flush_in_progress(tmp_path, pools, monkeypatch) -> None:
    is_writing, may_continue, write_all, step_sizes = threading.Event(), threading.Event(), durability.write_all, []

    def stall_write(descriptor, data) -> None:
        write_all(descriptor, data)
        if len(data) > 100_000:
            step_sizes.append(len(data))
            is_writing.set()
            may_continue.wait(60)

    monkeypatch.setattr(durability, "write_all", stall_write)
    async with run_buffering_cluster(tmp_path, write_delay_seconds=0) as cluster:
        await put_pack(cluster, data=DATA * 12)
        await wait_until_async(is_writing.is_set)
        cluster.publish_view(last_attempt_id=1)
        await wait_until_async(lambda: cluster.last_polls["node-0"].known_round == cluster.view.round)
        assert not cluster.has_confirmed(0)
        may_continue.set()
        await wait_until_async(lambda: cluster.has_confirmed(0))
        assert list(cluster.get_path(0, "shard-0").iterdir()) == []
        assert has_only_zeros(pools) and len(step_sizes) == 1


async def test_pack_without_free_memory_is_dropped_or_waits_for_the_disk(tmp_path) -> None:
    data = DATA * (BUFFER_BYTES // len(DATA) + 2)
    async with run_buffering_cluster(tmp_path) as cluster:
        with pytest.raises(OverloadedError):
            await put_pack(cluster, data=data, is_droppable=True)
        assert cluster.list_holders(KEY) == set()
        await put_pack(cluster, data=data)
        assert cluster.get_path(0, KEY).read_bytes() == data


def count_shared_buffers(signature: bytes) -> int:
    return sum(signature in data for data in read_shared_buffers(os.getpid()))


@pytest.mark.parametrize("has_segments", [True, False])
async def test_job_stops_waiting_for_checkpoints_that_it_can_recompute_locally(tmp_path, has_segments: bool) -> None:
    async with run_buffering_cluster(tmp_path) as cluster:
        block = await put_pack(cluster), ByteRange(0, len(DATA), compute_digest(DATA))
        segment = await cluster.open_objects().put("shard-0/1-segment-0", b"records")
        await wait_until_async(lambda: len(cluster.list_holders(segment.key)) == 3)
        if not has_segments:
            cluster.get_path(1, segment.key).unlink()

        def open_access(node_index: int, timeout_seconds: float) -> LocalObjectAccess:
            local_objects = LocalObjects(cluster.pool, cluster.nodes[node_index], cluster.get_directory(node_index))
            objects, loop = cluster.open_objects(node_index), asyncio.get_running_loop()
            return LocalObjectAccess(objects, loop, local_objects, None, True, IoClass.INGEST, timeout_seconds)

        assert await asyncio.wrap_future(open_access(0, 0).start_get_ranges([block])) == [DATA]
        assert await asyncio.wrap_future(open_access(1, NEVER_SECONDS).start_get_ranges([block])) == [DATA]
        access = open_access(1, 0.01)
        assert await asyncio.to_thread(lambda: access.start_get(segment).result()) == b"records"
        await cluster.freeze_node(0)
        reads, get_ranges = [], access._get_ranges
        access._get_ranges = lambda ranges: reads.append(ranges) or get_ranges(ranges)
        for _ in range(2):
            with pytest.raises(ObjectUnavailableError, match="within timeout" if has_segments else "no reachable"):
                await asyncio.wrap_future(access.start_get_ranges([block]))
        assert len(reads) == (1 if has_segments else 2)


async def test_dropped_pack_leaves_the_trainer_without_a_garbage_collection(tmp_path) -> None:
    signature = random.Random(1).randbytes(64)

    def write_checkpoint(access: LocalObjectAccess) -> bool:
        writer = CheckpointWriter(SimpleNamespace(objects=access, create_key=lambda _: KEY), is_droppable=True)
        writer.append(b"chain", EncodedCheckpoint([signature, DATA], is_full=True), is_durable=False)
        return not writer.wait_for_entries() and writer.has_dropped_pack

    async with run_store_cluster(tmp_path, 3, dataclasses.replace(FAST_OPTIONS, buffer_bytes=0)) as cluster:
        loop, local_objects = asyncio.get_running_loop(), open_local_objects(cluster)
        access = LocalObjectAccess(cluster.open_objects(), loop, local_objects, None, True)
        gc.disable()
        try:
            assert await asyncio.to_thread(write_checkpoint, access)
            assert count_shared_buffers(signature) == 0
        finally:
            gc.enable()


async def test_pack_that_the_store_did_not_answer_is_freed_at_once(cluster: StoreCluster) -> None:
    signature, loop = random.Random(3).randbytes(64), asyncio.get_running_loop()
    access = LocalObjectAccess(cluster.open_objects(), loop, open_local_objects(cluster), None, True)
    pack = access.open_pack(KEY)
    pack.append(signature + DATA)
    await cluster.stop_nodes(0)
    with pytest.raises(UnavailableError):
        await asyncio.wrap_future(pack.finish())
    assert count_shared_buffers(signature) == 0


async def test_cancellation_frees_the_pack_of_a_job_whose_thread_still_runs(cluster: StoreCluster) -> None:
    signature, loop = random.Random(2).randbytes(64), asyncio.get_running_loop()
    access = LocalObjectAccess(cluster.open_objects(), loop, open_local_objects(cluster), None, True)
    pack = access.open_pack(KEY)
    pack.append(signature)
    assert count_shared_buffers(signature) == 1
    access.cancel_operations()
    assert count_shared_buffers(signature) == 0
    with pytest.raises(CancelledError):
        access.open_pack(KEY)


async def test_cancellation_frees_a_buffer_that_was_reused_during_its_release(
    cluster: StoreCluster, monkeypatch
) -> None:
    signature, local_objects, packs = random.Random(4).randbytes(64), open_local_objects(cluster), []
    access = LocalObjectAccess(cluster.open_objects(), asyncio.get_running_loop(), local_objects, None, True)
    release_buffer = local_objects.release_buffer

    def release_and_reuse_buffer(buffer: SharedBuffer) -> None:
        """The job's thread may take the buffer as soon as it is free."""
        release_buffer(buffer)
        packs.append(access.open_pack(f"{KEY}-next"))

    monkeypatch.setattr(local_objects, "release_buffer", release_and_reuse_buffer)
    first_pack = access.open_pack(KEY)
    first_pack.append(DATA)
    await asyncio.wrap_future(first_pack.finish())
    packs[0].append(signature)
    assert count_shared_buffers(signature) == 1
    access.cancel_operations()
    assert count_shared_buffers(signature) == 0


async def test_nearly_full_pool_is_flushed_without_the_delay(tmp_path) -> None:
    async with run_buffering_cluster(tmp_path) as cluster:
        await put_pack(cluster, data=DATA * (BUFFER_BYTES // len(DATA) - 1))
        await wait_until_async(lambda: cluster.list_holders(KEY) == {0})


async def test_reused_descriptor_is_not_copied(tmp_path, pools) -> None:
    other_buffer = SharedBuffer()
    other_buffer.append(DATA)
    reference = ObjectReference(KEY, len(DATA), b"", "node-0")
    request = CopySharedBuffer(reference, os.getpid(), other_buffer.file.fileno(), SharedBuffer().name)
    async with run_buffering_cluster(tmp_path) as cluster:
        with pytest.raises(InvalidInputError):
            await cluster.pool.call(cluster.nodes[0].host, cluster.nodes[0].get_port("store"), request, 60)
        assert has_only_zeros(pools) and pools[0].get_used_share() == 0


async def put_model(cluster: StoreCluster, node_index: int) -> ObjectReference:
    reference = ObjectReference(MODEL_KEY, len(DATA), compute_digest(DATA))
    await cluster.open_objects(node_index).put_group([(reference, DATA)], IoClass.MODEL)
    await cluster.sweep(last_attempt_id=1, shards=[ShardReferences(0, None, reference)])
    return reference


async def test_fast_model_is_in_two_memories_and_leaves_no_trace_once_replaced(tmp_path, pools) -> None:
    async with run_buffering_cluster(tmp_path, node_count=4) as cluster:
        first_owner, _, third_owner, _ = cluster.rank_indexes(MODEL_KEY)
        reference = await put_model(cluster, third_owner)
        await cluster.sweep()
        assert {index for index, pool in enumerate(pools) if pool._blocks.any()} == {first_owner, third_owner}
        for index in range(4):
            assert bytes(await cluster.open_objects(index).get(reference)) == DATA
        assert not any(poll.missing_copy_count for poll in cluster.last_polls.values())
        await cluster.sweep(shards=[])
        assert has_only_zeros(pools) and cluster.list_holders(MODEL_KEY) == set()


async def test_fast_model_is_written_long_before_a_checkpoint(tmp_path, monkeypatch) -> None:
    async with run_buffering_cluster(tmp_path) as cluster:
        await put_model(cluster, 0)
        await put_pack(cluster, key := "shard-0/2-checkpoints-0")
        clock = SimpleNamespace(monotonic=lambda: time.monotonic() + NEVER_SECONDS / 10)
        monkeypatch.setattr(write_behind, "time", clock)
        await wait_until_async(lambda: len(cluster.list_holders(MODEL_KEY)) == 2)
        assert not cluster.list_holders(key)


async def test_fast_model_that_stays_in_use_reaches_three_disks(tmp_path, pools) -> None:
    async with run_buffering_cluster(tmp_path, write_delay_seconds=0.1, node_count=4) as cluster:
        await put_model(cluster, 0)
        await wait_until_async(lambda: cluster.list_holders(MODEL_KEY) == set(cluster.rank_indexes(MODEL_KEY)[:3]))
        await wait_until_async(lambda: has_only_zeros(pools))


@pytest.mark.parametrize(("age_seconds", "expected_count"), [(30, 0), (50, 1)])
def test_third_copy_of_a_model_is_not_reported_missing_during_its_regular_pull(age_seconds, expected_count) -> None:
    repairer = Repairer(NodeConfig("node-0"), None, None, None, None, StoreOptions(write_delay_seconds=20))
    repairer._missing_keys, repairer._missing_model_times = {MODEL_KEY}, {MODEL_KEY: time.monotonic() - age_seconds}
    assert repairer.get_missing_copy_count() == expected_count


async def test_buffered_model_can_be_mapped(tmp_path) -> None:
    async with run_buffering_cluster(tmp_path) as cluster:
        assert bytes(await cluster.open_objects(0).map(await put_model(cluster, 0))) == DATA


def test_pool_reuses_blocks_before_it_touches_new_ones() -> None:
    pool = BufferPool(4 * BLOCK_BYTES)
    first, second = pool.allocate(BLOCK_BYTES + 1), pool.allocate(1)
    pool.release(first)
    assert pool.allocate(4 * BLOCK_BYTES) is None
    pool.release(pool.allocate(2 * BLOCK_BYTES))
    assert pool.get_resident_bytes() == 3 * BLOCK_BYTES
    third = pool.allocate(3 * BLOCK_BYTES - 9)
    third.copy_bytes(DATA[: third.size])
    second.copy_bytes(b"x")
    assert bytes(third.read_range(BLOCK_BYTES - 1, third.size - BLOCK_BYTES + 1)) == DATA[BLOCK_BYTES - 1 : third.size]
    assert pool.get_used_share() == 1


@pytest.mark.parametrize("is_inline", [False, True])
@pytest.mark.parametrize("damage", ["none", "corrupt", "missing"])
async def test_local_access_reads_a_peer_when_its_own_copy_is_invalid(
    cluster: StoreCluster, damage: str, is_inline: bool
) -> None:
    objects = cluster.open_objects()
    references = [await objects.put(f"shard-0/1-{name}", name.encode()) for name in ("first", "second")]
    await wait_until_async(lambda: len(cluster.list_holders(references[0].key)) == 3)
    if damage == "corrupt":
        cluster.get_path(0, references[0].key).write_bytes(b"wrong")
    elif damage == "missing":
        cluster.get_path(0, references[0].key).unlink()
    with ThreadPoolExecutor(1) as executor:
        access = LocalObjectAccess(
            objects, asyncio.get_running_loop(), open_local_objects(cluster), executor, is_inline
        )
        parts = [ByteRange(1, 2, compute_digest(data)) for data in (b"ir", b"ec")]
        ranges = await asyncio.wrap_future(access.start_get_ranges(list(zip(references, parts, strict=True))))
        assert list(map(bytes, ranges)) == [b"ir", b"ec"]
        assert bytes(await asyncio.to_thread(access.start_get(references[0]).result)) == b"first"


async def test_no_checkpoint_is_written_during_a_burst_but_models_are(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(write_behind, "_BURST_BYTES", len(DATA) // 2)
    monkeypatch.setattr(write_behind, "_BURST_SECONDS", NEVER_SECONDS)
    async with run_buffering_cluster(tmp_path, write_delay_seconds=0) as cluster:
        await put_pack(cluster)
        for key in (MODEL_KEY, "shard-0/2-model"):
            model = ObjectReference(key, len(DATA), compute_digest(DATA))
            await cluster.open_objects().put_group([(model, DATA)], IoClass.MODEL)
            await wait_until_async(lambda key=key: len(cluster.list_holders(key)) >= 2)
        assert cluster.list_holders(KEY) == set()
        monkeypatch.setattr(write_behind, "_BURST_SECONDS", 0)
        await wait_until_async(lambda: cluster.list_holders(KEY) == {0})
