"""Writes and repairs of real stores that have zones."""

import asyncio

import pytest
from msgspec.structs import replace

from expunge.control.replicas import get_layout
from expunge.errors import UnavailableError
from expunge.services.store.directory import ObjectDirectory
from tests.support.store_cluster import FAST_OPTIONS, run_store_cluster
from tests.support.waiting import wait_until_async

KEYS = [f"batches/{attempt_id}-batch" for attempt_id in range(1, 31)]


def assign_zones(nodes, zones):
    return [replace(node, zone=zone) for node, zone in zip(nodes, zones, strict=True)]


async def test_write_is_confirmed_only_by_two_zones(tmp_path):
    async with run_store_cluster(tmp_path, 5) as cluster:
        objects = cluster.open_objects()
        objects.set_nodes(assign_zones(cluster.nodes, "aaabc"))
        await cluster.stop_nodes(4)
        for key in KEYS:
            await objects.put(key, b"records")
            assert 3 in cluster.list_holders(key) and cluster.list_holders(key) & {0, 1, 2}
        await cluster.stop_nodes(3)
        with pytest.raises(UnavailableError):
            await objects.put("batches/100-batch", b"records")


async def test_stores_that_disagree_about_the_zones_keep_three_copies(tmp_path, monkeypatch):
    async with run_store_cluster(tmp_path, 4, FAST_OPTIONS) as cluster:
        # In each layout one of the first two nodes is no owner, and takes the other for one.
        views = [assign_zones(cluster.nodes, "aabc"), [replace(node, zone=None) for node in cluster.nodes]]
        key, dropped_names = find_disputed_key(views)
        reference = await cluster.open_objects().put(key, b"records")
        for index in range(4):
            await cluster.open_objects().put_on_node(cluster.nodes[index].name, key, b"records")

        # Both stores get their confirmations, if any, before either deletes.
        delete_files = ObjectDirectory.delete

        async def delete_late(directory, *arguments, **options):
            await asyncio.sleep(0.5)
            await delete_files(directory, *arguments, **options)

        monkeypatch.setattr(ObjectDirectory, "delete", delete_late)
        cluster.node_views = dict(zip(dropped_names, views, strict=True))
        cluster.publish_view(batches=[reference], last_attempt_id=10_000)
        holder_counts = set()

        def has_dropped_a_copy():
            holder_counts.add(len(cluster.list_holders(key)))
            return min(holder_counts) < 4

        await wait_until_async(has_dropped_a_copy)
        for _ in range(100):
            await asyncio.sleep(0.01)
            has_dropped_a_copy()
        assert min(holder_counts) == 3


def find_disputed_key(views):
    """Return a key for which each view leaves out another node, and those two nodes."""
    for key in (f"batches/{attempt_id}-batch" for attempt_id in range(1, 1000)):
        dropped_names = [get_layout(nodes).rank_nodes(key)[-1] for nodes in views]
        if len(set(dropped_names)) == 2:
            return key, dropped_names
    raise AssertionError("the layouts agree on every key")
