"""Files that the store reserves and another process of its node fills."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from expunge.errors import AttemptClosedError, InvalidInputError
from expunge.formats import ByteRange, ObjectReference
from expunge.services.object_access import LocalObjectAccess
from expunge.storage.local_objects import LocalObjects
from expunge.storage.objects import compute_digest
from tests.support.store_cluster import StoreCluster, put_shard
from tests.support.waiting import wait_until_async

KEYS = [f"shard-0/1-checkpoint-{index}" for index in range(3)]


def open_local_objects(cluster: StoreCluster) -> LocalObjects:
    return LocalObjects(cluster.pool, cluster.nodes[0], str(cluster.get_directory(0)))


@pytest.mark.parametrize("should_restart", [False, True])
async def test_sweep_keeps_only_the_referenced_reservation(cluster: StoreCluster, should_restart: bool) -> None:
    local_objects = open_local_objects(cluster)
    await local_objects.reserve_keys(KEYS)
    if should_restart:
        await cluster.stop_nodes(0)
        await cluster.start_nodes(0)
    for part in (b"ke", b"pt"):
        local_objects.append_reserved(KEYS[0], part)
    kept = ObjectReference(KEYS[0], 4, compute_digest(b"kept"), local_objects.node_name)
    local_objects.append_reserved(KEYS[1], b"tainted")
    shard = await put_shard(cluster.open_objects(1), 1, [], [kept])
    await cluster.sweep(last_attempt_id=1, shards=[shard])
    assert [cluster.list_holders(key) for key in KEYS] == [{0}, set(), set()]
    assert bytes(await cluster.open_objects(1).get(kept)) == b"kept"


async def test_late_writer_creates_no_file_after_the_sweep(cluster: StoreCluster) -> None:
    local_objects = open_local_objects(cluster)
    await local_objects.reserve_keys(KEYS)
    with cluster.get_path(0, KEYS[0]).open("r+b", buffering=0) as open_file:
        await cluster.sweep(last_attempt_id=1)
        open_file.write(b"tainted")
    with pytest.raises(AttemptClosedError):
        local_objects.append_reserved(KEYS[1], b"tainted")
    with pytest.raises(AttemptClosedError):
        await local_objects.reserve_keys(KEYS)
    assert list(cluster.get_path(0, "shard-0").iterdir()) == []


@pytest.mark.parametrize("keys", [[], ["../1-a"], ["shard-0/1-a", "shard-1/1-a"]])
async def test_malformed_reservation_is_refused(cluster: StoreCluster, keys: list[str]) -> None:
    with pytest.raises(InvalidInputError):
        await open_local_objects(cluster).reserve_keys(keys)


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
