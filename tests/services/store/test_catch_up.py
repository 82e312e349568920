"""A store that has started reports that it has caught up only once it has what its reachable peers can supply."""

import asyncio

import pytest

from expunge.errors import ObjectUnavailableError
from expunge.services.store.catch_up import CatchUpTracker
from expunge.storage.objects.client import ObjectClient
from expunge.storage.objects.protocol import GetCatchUpWaitReason
from tests.services.store.test_replication import KEY, commit_segment, wait_for_holders
from tests.support.waiting import WAIT_SECONDS, wait_until_async


async def fetch_wait_reason(cluster, index):
    node = cluster.nodes[index]
    return await cluster.pool.call(node.host, node.get_port("store"), GetCatchUpWaitReason(), WAIT_SECONDS)


async def wait_for_reason(cluster, index, expected_text):
    """With an `expected_text` of None, wait until the store has caught up."""
    async with asyncio.timeout(WAIT_SECONDS):
        while True:
            reason = await fetch_wait_reason(cluster, index)
            if reason is None if expected_text is None else expected_text in (reason or ""):
                return
            await asyncio.sleep(0.005)


@pytest.fixture
def failing_reads(monkeypatch):
    """By key, how often its read from the peers has timed out. Only the keys that a test adds are affected."""
    failure_counts, read_from_peers = {}, ObjectClient._read_from_peers

    async def read_or_time_out(self, object_range, only_node_name):
        if object_range.key in failure_counts:
            failure_counts[object_range.key] += 1
            raise ObjectUnavailableError("the read has timed out")
        return await read_from_peers(self, object_range, only_node_name)

    monkeypatch.setattr(ObjectClient, "_read_from_peers", read_or_time_out)
    return failure_counts


async def empty_first_disk(cluster):
    await commit_segment(cluster)
    await wait_for_holders(cluster, [0, 1, 2])
    await cluster.wipe_nodes(0)


@pytest.mark.parametrize("slow_key", [KEY, "shard-0/1-manifest"])
async def test_empty_store_waits_for_a_copy_whose_pulls_time_out(cluster, failing_reads, slow_key):
    await empty_first_disk(cluster)
    failing_reads[slow_key] = 0
    await cluster.start_nodes(0)
    await wait_until_async(lambda: failing_reads[slow_key] > 20)
    assert await fetch_wait_reason(cluster, 0) == "lacks at least 1 of its copies"
    failing_reads.clear()
    await wait_for_reason(cluster, 0, None)
    assert 0 in cluster.list_holders(KEY)


async def test_store_waits_for_no_stopped_peer_until_that_returns(cluster, failing_reads):
    await empty_first_disk(cluster)
    await cluster.stop_nodes(1, 2)
    await cluster.start_nodes(0)
    await wait_for_reason(cluster, 0, None)
    failing_reads[KEY] = 0
    await cluster.start_nodes(1)
    await wait_for_reason(cluster, 0, "lacks")
    failing_reads.clear()
    await wait_for_reason(cluster, 0, None)
    assert 0 in cluster.list_holders(KEY)


async def test_store_does_not_wait_for_a_lost_object(cluster):
    await empty_first_disk(cluster)
    for index in (1, 2):
        cluster.get_path(index, KEY).unlink()
    await cluster.start_nodes(0)
    await wait_for_reason(cluster, 0, None)
    assert cluster.list_holders(KEY) == set()


async def test_store_that_is_no_member_has_not_caught_up(cluster):
    await cluster.stop_nodes(0)
    cluster.is_leader_up = False
    await cluster.start_nodes(0)
    assert await fetch_wait_reason(cluster, 0) == "has not joined the cluster"
    cluster.is_leader_up = True
    await wait_for_reason(cluster, 0, None)
    cluster.draining_names.add("node-0")
    await wait_for_reason(cluster, 0, "was removed")


def test_manifests_that_are_replaced_before_they_are_read_never_count_as_unavailable():
    tracker = CatchUpTracker()
    for index in range(10):
        keys = {f"shard-0/{index}-manifest"}
        tracker.record_pass({"shard-0": keys}, keys, (10 * index, 10 * index + 5))
        assert tracker.wait_reason


def test_groups_need_not_be_complete_in_the_same_pass():
    tracker, groups = CatchUpTracker(), ["shard-0", "shard-1"]
    tracker.record_pass({"shard-0": set(), "shard-1": {"shard-1/1-segment"}}, set(), (1, 1))
    assert tracker.wait_reason and tracker.select_incomplete_groups(groups) == {"shard-1"}
    tracker.record_pass({"shard-1": set()}, set(), (2, 2))
    assert tracker.wait_reason is None and not tracker.select_incomplete_groups([*groups, "shard-2"])
