import asyncio
import shutil
import threading
from pathlib import Path

import pytest

from expunge.errors import AttemptClosedError, DiskFullError, ForbiddenError, InvalidInputError, UnavailableError
from expunge.formats import LedgerHead, ObjectReference
from expunge.protocol import ShardReferences, UnreadData
from expunge.services.store.options import StoreOptions
from expunge.storage.disk import file_groups
from expunge.storage.objects.protocol import get_whole_range
from tests.support.store_cluster import StoreCluster, put_shard, run_store_cluster
from tests.support.waiting import wait_until_async

ALL_NODES = {0, 1, 2}


async def test_closed_attempt_may_write_only_what_is_referenced(cluster: StoreCluster) -> None:
    objects = cluster.open_objects()
    batch = await objects.put("batches/1-batch", b"records")
    await cluster.sweep(last_attempt_id=1, batches=[batch])
    for is_durable in (True, False):
        with pytest.raises(AttemptClosedError):
            await objects.put("batches/1-late", b"erased", is_durable=is_durable)
    with pytest.raises(UnavailableError, match="another digest"):
        await objects.put(batch.key, b"other")
    with pytest.raises(InvalidInputError, match="another digest"):
        await objects.put(batch.key, b"other", is_durable=False)
    assert await objects.put(batch.key, b"records") == batch
    assert not cluster.list_holders("batches/1-late")


async def test_records_that_a_restore_could_not_read_stay_and_block_the_round(cluster: StoreCluster) -> None:
    keys = ["batches/1-batch", "shard-0/1-segment-0", "shard-0/1-checkpoint-0", "shard-0/11-segment-0"]
    for key in keys:
        await cluster.open_objects().put(key, b"records")
    await wait_until_async(lambda: all(cluster.list_holders(key) == ALL_NODES for key in keys))
    read_disk_ids = frozenset(cluster.last_polls[name].disk_id for name in ("node-0", "node-1"))
    cluster.publish_view(last_attempt_id=11, unread_data=UnreadData(10, read_disk_ids, frozenset(keys[:1])))
    await wait_until_async(lambda: list(map(cluster.list_holders, keys)) == [ALL_NODES, {2}, set(), set()])
    await wait_until_async(lambda: all(poll.has_unread_data for poll in cluster.last_polls.values()))
    assert not any(map(cluster.has_confirmed, ALL_NODES))
    await cluster.sweep(unread_data=None)
    assert not any(map(cluster.list_holders, keys)) and not cluster.last_polls["node-2"].has_unread_data


async def test_sweep_waits_for_a_write_in_flight(cluster: StoreCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    has_started, may_finish = threading.Event(), threading.Event()
    replace_files = file_groups.replace_files

    def replace_files_later(*arguments, **options) -> None:
        has_started.set()
        may_finish.wait(30)
        replace_files(*arguments, **options)

    monkeypatch.setattr(file_groups, "replace_files", replace_files_later)
    write = asyncio.create_task(cluster.open_objects(0).put("shard-0/1-late", b"erased", is_durable=False))
    await wait_until_async(has_started.is_set)
    cluster.publish_view(last_attempt_id=1)
    await wait_until_async(lambda: cluster.has_confirmed(1) and cluster.has_confirmed(2))
    blocked_poll = cluster.last_polls["node-0"]
    await wait_until_async(lambda: cluster.last_polls["node-0"] is not blocked_poll)  # Heartbeats continue.
    assert not cluster.has_confirmed(0)
    may_finish.set()
    await wait_until_async(lambda: cluster.has_confirmed(0))
    assert not cluster.list_holders("shard-0/1-late")
    await write


async def test_unreadable_manifest_blocks_the_round_and_protects_its_group(cluster: StoreCluster) -> None:
    objects = cluster.open_objects()
    keys = ["shard-0/1-segment", "shard-0/1-old", "shard-1/1-old"]
    references = [await objects.put(key, b"records") for key in keys]
    shard = await put_shard(objects, 1, references[:1])
    await wait_until_async(lambda: all(cluster.list_holders(key) == ALL_NODES for key in [*keys, shard.manifest.key]))
    manifest_bytes = cluster.get_path(0, shard.manifest.key).read_bytes()
    for index in ALL_NODES:
        cluster.get_path(index, shard.manifest.key).write_bytes(b"torn")
    cluster.publish_view(last_attempt_id=1, shards=[shard])
    await wait_until_async(lambda: all(poll.lost_keys == (shard.manifest.key,) for poll in cluster.last_polls.values()))
    assert [cluster.list_holders(key) for key in keys] == [ALL_NODES, ALL_NODES, set()]
    assert not any(cluster.has_confirmed(index) for index in ALL_NODES)
    cluster.get_path(2, shard.manifest.key).write_bytes(manifest_bytes)
    await cluster.sweep()
    assert [cluster.list_holders(key) for key in keys] == [ALL_NODES, set(), set()]
    await wait_until_async(
        lambda: not any(poll.lost_keys or poll.missing_copy_count for poll in cluster.last_polls.values())
    )


async def test_disks_that_are_older_than_the_metadata_keep_their_batches(cluster: StoreCluster) -> None:
    objects, keys = cluster.open_objects(), ["batches/2-batch", "shard-0/1-segment"]
    references = [await objects.put(key, b"records") for key in keys]
    shard = await put_shard(objects, 3, references[1:])
    await wait_until_async(lambda: all(cluster.list_holders(key) == ALL_NODES for key in [*keys, shard.manifest.key]))
    manifest_bytes = cluster.get_path(0, shard.manifest.key).read_bytes()
    await cluster.stop_nodes(*ALL_NODES)
    for index in ALL_NODES:
        cluster.get_path(index, shard.manifest.key).write_bytes(b"")
    cluster.publish_view(last_attempt_id=3, shards=[shard])
    await cluster.start_nodes(*ALL_NODES)
    await wait_until_async(lambda: all(poll.lost_keys == (shard.manifest.key,) for poll in cluster.last_polls.values()))
    assert cluster.list_holders(keys[0]) == ALL_NODES
    cluster.get_path(2, shard.manifest.key).write_bytes(manifest_bytes)
    await cluster.sweep()
    assert not cluster.list_holders(keys[0])


async def test_pin_keeps_a_replaced_manifest_and_its_segments(cluster: StoreCluster) -> None:
    objects = cluster.open_objects()
    old_segment, new_segment = [await objects.put(f"shard-0/{attempt}-segment", b"records") for attempt in (1, 2)]
    old_shard, new_shard = await put_shard(objects, 1, [old_segment]), await put_shard(objects, 2, [new_segment])
    await cluster.sweep(last_attempt_id=2, shards=[new_shard, old_shard])
    await objects.get(old_segment)
    await cluster.sweep(shards=[new_shard])
    assert not cluster.list_holders(old_segment.key) | cluster.list_holders(old_shard.manifest.key)
    await objects.get(new_segment)


async def test_object_of_an_open_attempt_is_swept_once_it_closes(cluster: StoreCluster) -> None:
    reference = await cluster.open_objects().put("shard-0/1-segment", b"records")
    await cluster.sweep(last_attempt_id=1, open_attempt_ids=[1])
    assert len(cluster.list_holders(reference.key)) >= 2
    await cluster.sweep(open_attempt_ids=[])
    assert not cluster.list_holders(reference.key)


async def test_view_of_a_deposed_leader_is_ignored(cluster: StoreCluster) -> None:
    await cluster.sweep(leader_term=9, round=1, last_attempt_id=5)
    cluster.publish_view(leader_term=8, round=100, last_attempt_id=0)
    await asyncio.sleep(0.3)
    with pytest.raises(AttemptClosedError):
        await cluster.open_objects().put("shard-0/1-late", b"erased")
    assert {poll.swept_term for poll in cluster.last_polls.values()} == {9}


async def test_returning_node_serves_the_ledger_at_once_and_objects_after_a_sweep(cluster: StoreCluster) -> None:
    reference = await cluster.open_objects(0).put("shard-0/1-old", b"erased", is_durable=False)
    await cluster.stop_nodes(0)
    temporary_path = cluster.get_path(0, "shard-0/.1-torn")
    temporary_path.write_bytes(b"erased")
    await cluster.sweep(last_attempt_id=1)
    cluster.is_leader_up = False
    await cluster.start_nodes(0)
    assert await cluster.open_ledger(0).read_watermark() == (0, LedgerHead())
    node = cluster.nodes[0]
    with pytest.raises(UnavailableError, match="first sweep"):
        await cluster.pool.call(node.host, node.get_port("store"), get_whole_range(reference), 30)
    cluster.is_leader_up = True
    await cluster.sweep()
    assert not list(temporary_path.parent.iterdir())


async def test_removed_disk_rejoins_only_empty(cluster: StoreCluster) -> None:
    disk_id = cluster.last_polls["node-2"].disk_id
    await cluster.stop_nodes(2)
    cluster.removed_disk_ids.add(disk_id)
    await cluster.start_nodes(2)
    with pytest.raises(ForbiddenError, match="delete the contents of"):
        await cluster.tasks.pop(2)
    shutil.rmtree(cluster.get_directory(2))
    await cluster.start_nodes(2)
    await cluster.sweep()


async def test_full_disk_refuses_ingest_first(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    usage = shutil.disk_usage(tmp_path)._replace(total=10**9, free=1_000_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    async with run_store_cluster(tmp_path, options=StoreOptions(reserve_bytes=1_600_000)) as cluster:
        objects = cluster.open_objects()
        with pytest.raises(DiskFullError):
            await objects.put("batches/1-batch", b"records")
        with pytest.raises(DiskFullError):
            await objects.put("shard-0/1-checkpoint", b"state", is_durable=False)
        await objects.put("shard-0/1-segment", b"records")
        usage = usage._replace(free=90_000)
        with pytest.raises(DiskFullError):
            await objects.put("shard-0/1-model", b"weights")
        await cluster.open_ledger().write_watermark(1, LedgerHead())
        await cluster.sweep(last_attempt_id=1)
        assert {poll.free_bytes for poll in cluster.last_polls.values()} == {90_000}
        usage = usage._replace(free=10**8)
        await objects.put("batches/2-batch", b"records")


async def test_files_are_private(cluster: StoreCluster) -> None:
    await cluster.open_objects().put("shard-0/1-checkpoint", b"state", is_durable=False)
    await cluster.open_ledger(0).write_watermark(1, LedgerHead())
    assert not [path for path in cluster.get_directory(0).rglob("*") if path.stat().st_mode & 0o077]


async def test_round_is_confirmed_once_each_group_has_been_swept_in_it_or_later(cluster: StoreCluster) -> None:
    objects = cluster.open_objects()
    keys = ["shard-0/1-old", "shard-1/1-old", "shard-2/1-model"]
    for key in keys:
        await objects.put(key, b"records")
    await wait_until_async(lambda: all(cluster.list_holders(key) == ALL_NODES for key in keys))
    unreadable = [ShardReferences(i, ObjectReference(f"shard-{i}/1-manifest", 1, b""), None) for i in range(3)]
    # No single round is complete. Shard 2 has only a cached model, for which no manifest is needed.
    cluster.publish_view(last_attempt_id=1, shards=[unreadable[0], unreadable[2]])
    first_round = cluster.view.round
    await wait_until_async(lambda: [cluster.list_holders(key) for key in keys] == [ALL_NODES, set(), set()])
    assert all(poll.swept_round < first_round for poll in cluster.last_polls.values())
    await objects.put("shard-1/2-old", b"records")
    await wait_until_async(lambda: cluster.list_holders("shard-1/2-old") == ALL_NODES)
    cluster.publish_view(last_attempt_id=2, shards=unreadable[1:])
    await wait_until_async(lambda: all(poll.swept_round == first_round for poll in cluster.last_polls.values()))
    assert (cluster.list_holders(keys[0]), cluster.list_holders("shard-1/2-old")) == (set(), ALL_NODES)
