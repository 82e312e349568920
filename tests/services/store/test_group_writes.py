"""Several objects in one call."""

import asyncio
import dataclasses
import random
import threading

import pytest

from expunge.errors import AttemptClosedError, UnavailableError
from expunge.formats import ObjectReference
from expunge.storage.disk import file_groups
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import ObjectGroup
from faults.disk_search import read_assembled_file
from tests.support.in_memory_shard import InMemoryShard, create_record
from tests.support.store_cluster import FAST_OPTIONS, StoreCluster, run_store_cluster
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


async def test_rewritten_segment_is_sent_as_a_patch_to_the_owners_with_a_valid_base(
    cluster: StoreCluster, monkeypatch
) -> None:
    shard, objects, requests = InMemoryShard(), cluster.open_objects(), []
    shard.ingest([create_record(f"u{index}", 0) for index in range(3000)])
    shard.train()
    (base,) = shard.read_manifest().list_segments()
    shard.erase(erasure=["u1", "u2"])
    shard.train()
    shard.rewrite()
    (reference,) = shard.read_manifest().list_segments()
    data, patch = shard.objects.get(reference), shard.objects.patches[reference.key]
    assert len(patch.ranges) < 100

    await objects.put(base.key, shard.objects.get(base))
    await wait_until_async(lambda: len(cluster.list_holders(base.key)) == 3)
    cluster.get_path(1, base.key).unlink()
    cluster.get_path(2, base.key).write_bytes(bytes(base.size))
    call = objects._call

    def record_call(node, request, *arguments):
        requests.append((node.name, bool(request.patches)))
        return call(node, request, *arguments)

    monkeypatch.setattr(objects, "_call", record_call)
    await objects.put_group([(reference, data)], patches={reference.key: patch})
    await wait_until_async(lambda: len(cluster.list_holders(reference.key)) == 3)
    assert [read_assembled_file(cluster.get_path(index, reference.key)) for index in range(3)] == [data] * 3
    assert sorted(name for name, is_patch in requests if not is_patch) == ["node-1", "node-2"]


async def test_stalled_writes_of_a_build_delay_neither_a_model_nor_ingest(cluster: StoreCluster, monkeypatch) -> None:
    may_finish, stalled_paths, replace_files = threading.Event(), [], file_groups.replace_files

    def stall_build_files(files, **options) -> None:
        if "-copy-" in (path := next(iter(files))) or "shard-4096" in path:
            stalled_paths.append(path)
            may_finish.wait(60)
        replace_files(files, **options)

    monkeypatch.setattr(file_groups, "replace_files", stall_build_files)
    objects = cluster.open_objects()
    keys = [f"{prefix}-{index}" for prefix in ("batches/1-copy", "shard-4096/2-segment") for index in range(8)]
    build_writes = asyncio.gather(*(objects.put_group(create_group(key), IoClass.BACKGROUND) for key in keys))
    try:
        await wait_until_async(lambda: len(stalled_paths) >= 12)
        for key in ("shard-0/3-model", "batches/4-batch"):
            await objects.put(key, b"data")
        assert not build_writes.done()
    finally:
        may_finish.set()
        await build_writes


async def test_store_refuses_bulk_writes_that_its_disk_cannot_keep_up_with(tmp_path, monkeypatch) -> None:
    is_writing, may_continue, write_files = threading.Event(), threading.Event(), file_groups.FileGroups.write_files

    def stall_write(*arguments) -> None:
        is_writing.set()
        may_continue.wait(60)
        write_files(*arguments)

    async with run_store_cluster(tmp_path, 1, dataclasses.replace(FAST_OPTIONS, queued_write_bytes=1)) as cluster:
        monkeypatch.setattr(file_groups.FileGroups, "write_files", stall_write)
        objects, second_group = cluster.open_objects(), create_group("shard-0/1-c", "shard-0/1-d")
        first_write = asyncio.create_task(objects.put_group(create_group("shard-0/1-a", "shard-0/1-b"), IoClass.PURGE))
        await wait_until_async(is_writing.is_set)
        with pytest.raises(UnavailableError, match="is behind"):
            await objects.put_group(second_group, IoClass.PURGE)
        may_continue.set()
        await first_write
        await objects.put_group(second_group, IoClass.PURGE)
