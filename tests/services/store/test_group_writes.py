"""Several objects in one call, and packs that a trainer appends to a reserved file."""

import asyncio
import os
import random
import threading

import pytest

from expunge.catalog import Catalog
from expunge.errors import AttemptClosedError, UnavailableError
from expunge.formats import ObjectReference
from expunge.services.object_access import LocalObjectAccess
from expunge.services.store import directory
from expunge.services.trainer.segment_patches import SegmentPatcher
from expunge.storage.local_objects import LocalObjects
from expunge.storage.object_protocol import ObjectGroup
from expunge.storage.objects import compute_digest
from tests.support.in_memory_shard import InMemoryShard, create_record
from tests.support.store_cluster import StoreCluster
from tests.support.waiting import wait_until_async


def create_group(*keys: str) -> ObjectGroup:
    contents = [random.Random(key).randbytes(100_000 * index) for index, key in enumerate(keys)]
    return [
        (ObjectReference(key, len(data), compute_digest(data)), data) for key, data in zip(keys, contents, strict=True)
    ]


async def test_group_is_replicated_and_swept_like_single_objects(cluster: StoreCluster) -> None:
    group = create_group("shard-0/1-segment-0", "shard-0/1-model", "shard-0/1-manifest")
    await cluster.open_objects().put_group(group)
    await wait_until_async(lambda: all(len(cluster.list_holders(reference.key)) == 3 for reference, _ in group))
    assert [(reference, bytes(await cluster.open_objects(2).get(reference))) for reference, _ in group] == group
    await cluster.sweep(last_attempt_id=1)
    with pytest.raises(AttemptClosedError):
        await cluster.open_objects().put_group([*create_group("shard-0/2-open"), *group])
    assert not any(cluster.list_holders(reference.key) for reference, _ in group)


@pytest.mark.parametrize("last_key", ["shard-0/1-truncated", "shard-0/1-first", "shard-1/1-other"])
async def test_invalid_group_writes_no_file(cluster: StoreCluster, last_key: str) -> None:
    first, (reference, data) = create_group("shard-0/1-first", last_key)
    with pytest.raises(UnavailableError):
        await cluster.open_objects().put_group([first, (reference, data[:-1] if "truncated" in last_key else data)])
    assert not cluster.list_holders("shard-0/1-first") and not cluster.list_holders(last_key)


async def test_pack_holds_its_parts_in_order_and_fails_once_its_attempt_is_closed(cluster: StoreCluster) -> None:
    local_objects = LocalObjects(cluster.pool, cluster.nodes[0], str(cluster.get_directory(0)))
    access = LocalObjectAccess(cluster.open_objects(), asyncio.get_running_loop(), local_objects, None, True)
    parts = [random.Random(size).randbytes(size) for size in (700_000, 5, 2**20 - 700_005, 1_500_000, 9)]
    pack = access.open_pack("shard-0/1-checkpoints-0")
    for part in parts:
        pack.append(part)
        await asyncio.sleep(0.05)
    reference = (await asyncio.to_thread(pack.finish)).result()
    assert cluster.get_path(0, reference.key).read_bytes() == b"".join(parts)
    assert reference.size == sum(map(len, parts))
    await cluster.sweep(last_attempt_id=1)
    pack = access.open_pack("shard-0/1-checkpoints-1")
    pack.append(parts[0])
    assert isinstance((await asyncio.to_thread(pack.finish)).exception(), AttemptClosedError)
    assert list(cluster.get_path(0, "shard-0").iterdir()) == []


async def test_rewritten_segment_is_sent_as_a_patch_to_the_owners_with_a_valid_base(
    cluster: StoreCluster, monkeypatch
) -> None:
    shard, patcher, objects, requests = InMemoryShard(), SegmentPatcher(), cluster.open_objects(), []
    shard.ingest([create_record(f"u{index}", 0) for index in range(3000)])
    shard.train()
    (base,) = shard.read_manifest().list_segments()
    shard.erase(erasure=["u1", "u2"])
    shard.train()
    shard.rewrite()
    (reference,) = shard.read_manifest().list_segments()
    patcher.add_base(base, shard.objects.get(base))
    patch = patcher.create_patch(reference, data := shard.objects.get(reference))
    assert len(patch.literals) < len(data) / 4

    await objects.put(base.key, shard.objects.get(base))
    await wait_until_async(lambda: len(cluster.list_holders(base.key)) == 3)
    cluster.get_path(1, base.key).unlink()
    cluster.get_path(2, base.key).write_bytes(bytes(base.size))
    call = objects._call

    def record_call(node, request, *arguments):
        requests.append((node.name, type(request).__name__))
        return call(node, request, *arguments)

    monkeypatch.setattr(objects, "_call", record_call)
    await objects.put_group([(reference, data)], [patch])
    await wait_until_async(lambda: len(cluster.list_holders(reference.key)) == 3)
    assert [cluster.get_path(index, reference.key).read_bytes() for index in range(3)] == [data] * 3
    assert sorted(name for name, request in requests if request == "WriteObjects") == ["node-1", "node-2"]


@pytest.mark.parametrize(("should_sync_packs", "expected_mebibytes"), [(False, []), (True, [4, 8, 9])])
async def test_pack_of_a_build_is_flushed_in_steps(
    cluster: StoreCluster, monkeypatch, should_sync_packs: bool, expected_mebibytes: list[int]
) -> None:
    sizes = []
    monkeypatch.setattr(
        "expunge.storage.local_objects.sync_descriptor", lambda descriptor: sizes.append(os.fstat(descriptor).st_size)
    )
    local_objects = LocalObjects(cluster.pool, cluster.nodes[0], str(cluster.get_directory(0)))
    objects, loop = cluster.open_objects(), asyncio.get_running_loop()
    access = LocalObjectAccess(objects, loop, local_objects, None, True, should_sync_packs=should_sync_packs)
    pack = access.open_pack("shard-0/1-checkpoints-0")
    await asyncio.wrap_future(pack._reservation)
    for _ in range(9):
        pack.append(bytes(2**20))
    pack.finish().result()
    assert [size / 2**20 for size in sizes] == expected_mebibytes


async def test_stalled_writes_of_a_build_delay_neither_a_model_nor_ingest(cluster: StoreCluster, monkeypatch) -> None:
    may_finish, stalled_paths, replace_files = threading.Event(), [], directory.replace_files

    def stall_build_files(files, **options) -> None:
        if "-copy-" in (path := next(iter(files))) or "shard-4096" in path:
            stalled_paths.append(path)
            may_finish.wait(60)
        replace_files(files, **options)

    monkeypatch.setattr(directory, "replace_files", stall_build_files)
    await cluster.sweep(last_attempt_id=0, catalog=Catalog(1, 1, 0, ()))
    objects = cluster.open_objects()
    keys = [f"{prefix}-{index}" for prefix in ("batches/1-copy", "shard-4096/2-segment") for index in range(8)]
    build_writes = asyncio.gather(*(objects.put(key, b"records") for key in keys))
    try:
        await wait_until_async(lambda: len(stalled_paths) >= 12)
        for key in ("shard-0/3-model", "batches/4-batch"):
            await objects.put(key, b"data")
        assert not build_writes.done()
    finally:
        may_finish.set()
        await build_writes
