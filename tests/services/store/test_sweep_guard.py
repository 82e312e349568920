"""Which unreferenced records a store keeps."""

import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

from expunge.formats import ObjectReference
from expunge.protocol import ShardReferences, SkippedAttempts, UnreadData
from expunge.services.store import sweep_guard
from expunge.services.store.repairer import Repairer
from expunge.storage.objects.client import ObjectClient
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import create_write_request
from tests.support.store_cluster import put_shard
from tests.support.waiting import wait_until_async

ALL_NODES = {0, 1, 2}


async def put_objects(cluster, keys):
    """`ObjectStore.put` guarantees only two copies, and no repair adds the third of an unreferenced object."""
    data = memoryview(b"records")
    for key, node in itertools.product(keys, cluster.nodes):
        request = create_write_request([(ObjectReference(key, len(data), compute_digest(data)), data)], IoClass.INGEST)
        await cluster.pool.call(node.host, node.get_port("store"), request, timeout_seconds=30)
    assert all(cluster.list_holders(key) == ALL_NODES for key in keys)


async def test_records_from_before_the_start_stay_while_a_manifest_of_any_group_is_unreadable(cluster):
    old_key, new_key = "shard-0/1-segment-0", "shard-0/6-segment-0"
    await put_objects(cluster, [old_key])
    await cluster.stop_nodes(*ALL_NODES)
    shard = ShardReferences(4096, ObjectReference("shard-4096/5-manifest", 1, b""), None)
    cluster.publish_view(last_attempt_id=5, shards=[shard])
    await cluster.start_nodes(*ALL_NODES)
    await put_objects(cluster, [new_key])
    cluster.publish_view(last_attempt_id=6)
    await wait_until_async(lambda: not cluster.list_holders(new_key))
    assert cluster.list_holders(old_key) == ALL_NODES
    await wait_until_async(lambda: all(poll.awaits_manifests for poll in cluster.last_polls.values()))
    assert not any(map(cluster.has_confirmed, ALL_NODES))
    await cluster.sweep(shards=[])
    assert not cluster.list_holders(old_key) and not cluster.last_polls["node-0"].awaits_manifests


async def test_records_of_skipped_attempts_stay_on_the_disks_that_no_restore_has_read(cluster):
    kept_keys = ["batches/2-batch", "partial-batches/2-batch", "shard-0/3-segment-0", "shard-0/3-manifest"]
    other_keys = ["shard-0/1-segment-0", "shard-0/3-checkpoint-0", "shard-0/4-segment-0"]
    await put_objects(cluster, kept_keys + other_keys)
    skipped = SkippedAttempts(2, 3, frozenset([cluster.last_polls["node-0"].disk_id]))
    cluster.publish_view(last_attempt_id=4, unread_data=UnreadData(0, frozenset(), frozenset(), (skipped,)))
    await wait_until_async(lambda: cluster.has_confirmed(0))
    await wait_until_async(lambda: all(cluster.last_polls[name].has_unread_data for name in ("node-1", "node-2")))
    assert list(map(cluster.list_holders, kept_keys + other_keys)) == [{1, 2}] * 4 + [set()] * 3


async def test_started_store_verifies_the_manifests_of_other_nodes_at_a_limited_rate(cluster, monkeypatch):
    old_key, group_count, objects = "shard-0/1-segment-0", 150, cluster.open_objects(1)
    await put_objects(cluster, [old_key])
    await cluster.stop_nodes(0)
    manifest = await objects.get((await put_shard(objects, 2, [])).manifest)
    read_keys, clock = set(), SimpleNamespace(monotonic=lambda: 0)

    async def read_manifest(client, reference):
        read_keys.add(reference.key)
        return manifest

    await cluster.stop_nodes(1, 2)
    monkeypatch.setattr(ObjectClient, "get", read_manifest)
    monkeypatch.setattr(sweep_guard, "time", clock, raising=False)
    # Only the reads of the sweep count.
    monkeypatch.setattr(Repairer, "run", AsyncMock())
    references = (ObjectReference(f"shard-{index}/5-manifest", 1, b"") for index in range(1, group_count + 1))
    shards = [ShardReferences(index, reference, None) for index, reference in enumerate(references, 1)]
    cluster.publish_view(last_attempt_id=5, shards=shards)
    await cluster.start_nodes(0)
    for _ in range(15):
        cluster.publish_view()
        await wait_until_async(lambda: cluster.last_polls["node-0"].known_round == cluster.view.round)
        assert not cluster.last_polls["node-0"].awaits_manifests
    assert 0 < len(read_keys) <= 100 and cluster.get_path(0, old_key).exists()
    clock.monotonic = lambda: 2
    await cluster.sweep()
    assert len(read_keys) == group_count and not cluster.get_path(0, old_key).exists()
