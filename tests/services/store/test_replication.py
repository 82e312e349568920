import asyncio
import dataclasses
from pathlib import Path

import pytest

from expunge.errors import ObjectUnavailableError, UnavailableError
from expunge.formats import ObjectReference
from expunge.storage.objects.protocol import ConfirmCopies
from tests.support.store_cluster import FAST_OPTIONS, StoreCluster, put_shard, run_store_cluster
from tests.support.waiting import WAIT_SECONDS, wait_until_async

KEY = "shard-0/1-segment"
DATA = b"records" * 1000


async def commit_segment(cluster: StoreCluster, model: ObjectReference | None = None) -> ObjectReference:
    objects = cluster.open_objects(min(cluster.tasks))
    segment = await objects.put(KEY, DATA)
    await cluster.sweep(last_attempt_id=1, shards=[await put_shard(objects, 1, [segment], model=model)])
    return segment


async def wait_for_holders(cluster: StoreCluster, indexes: list[int]) -> None:
    await wait_until_async(lambda: cluster.list_holders(KEY) == set(indexes))


async def wait_for_confirmed_copy(cluster: StoreCluster, index: int, reference: ObjectReference) -> None:
    """A file is visible before its write has finished, and a store ignores reports of damage until then."""
    node, request = cluster.nodes[index], ConfirmCopies([reference], cluster.nodes[index].name)
    async with asyncio.timeout(WAIT_SECONDS):
        while not await cluster.pool.call(node.host, node.get_port("store"), request, WAIT_SECONDS):
            await asyncio.sleep(0.005)


async def test_write_needs_two_nodes(cluster: StoreCluster) -> None:
    objects = cluster.open_objects()
    await cluster.stop_nodes(2)
    await objects.put(KEY, DATA)
    assert cluster.list_holders(KEY) == {0, 1}
    await cluster.stop_nodes(1)
    with pytest.raises(UnavailableError):
        await objects.put("shard-0/1-other", DATA)


async def test_frozen_owners_are_bypassed(tmp_path: Path) -> None:
    async with run_store_cluster(tmp_path, 5) as cluster:
        ranked = cluster.rank_indexes(KEY)
        await cluster.freeze_node(ranked[0])
        await cluster.freeze_node(ranked[1])
        reference = await cluster.open_objects(ranked[4]).put(KEY, DATA)
        assert cluster.list_holders(KEY) >= set(ranked[2:4])
        assert bytes(await cluster.open_objects(ranked[4]).get(reference)) == DATA


async def test_single_copy_on_a_frozen_node_is_unavailable(cluster: StoreCluster) -> None:
    reference = await cluster.open_objects(1).put(KEY, DATA, is_durable=False)
    assert (reference.node, cluster.list_holders(KEY)) == ("node-1", {1})
    await cluster.freeze_node(1)
    with pytest.raises(ObjectUnavailableError):
        await cluster.open_objects(0).get(reference)


async def test_each_wiped_node_is_refilled(cluster: StoreCluster) -> None:
    segment = await commit_segment(cluster)
    manifest_key = cluster.view.shards[0].manifest.key
    for index in range(3):
        await wait_until_async(lambda: cluster.list_holders(KEY) == cluster.list_holders(manifest_key) == {0, 1, 2})
        await cluster.wipe_nodes(index)
        await cluster.start_nodes(index)
    await wait_for_holders(cluster, [0, 1, 2])
    assert bytes(await cluster.open_objects().get(segment)) == DATA


@pytest.mark.parametrize("damaged_data", [b"", DATA[:-1], DATA[::-1]], ids=["empty", "truncated", "swapped"])
@pytest.mark.parametrize("method_name", ["get", "map"])
async def test_corrupt_copy_is_bypassed_and_replaced(
    cluster: StoreCluster, damaged_data: bytes, method_name: str
) -> None:
    segment = await commit_segment(cluster)
    await wait_for_holders(cluster, [0, 1, 2])
    await wait_for_confirmed_copy(cluster, 0, segment)
    cluster.get_path(0, KEY).write_bytes(damaged_data)
    assert bytes(await getattr(cluster.open_objects(0), method_name)(segment)) == DATA
    await wait_until_async(lambda: cluster.get_path(0, KEY).read_bytes() == DATA)


async def test_scrub_repairs_copies_that_are_never_read(tmp_path: Path) -> None:
    async with run_store_cluster(tmp_path, 3, dataclasses.replace(FAST_OPTIONS, scrub_pause_seconds=0.01)) as cluster:
        await commit_segment(cluster)
        await wait_for_holders(cluster, [0, 1, 2])
        cluster.get_path(0, KEY).write_bytes(DATA[::-1])
        cluster.get_path(1, KEY).unlink()
        await wait_for_holders(cluster, [0, 1, 2])
        await wait_until_async(lambda: cluster.get_path(0, KEY).read_bytes() == DATA)


async def test_object_is_lost_only_when_every_member_reports_no_valid_copy(cluster: StoreCluster) -> None:
    await commit_segment(cluster)
    await wait_for_holders(cluster, [0, 1, 2])
    await cluster.stop_nodes(0, 1, 2)
    for index in range(3):
        cluster.get_path(index, KEY).unlink()
    await cluster.start_nodes(0, 1)
    await wait_until_async(lambda: cluster.last_polls["node-0"].missing_copy_count)
    await asyncio.sleep(0.3)
    assert not cluster.last_polls["node-0"].lost_keys
    await cluster.start_nodes(2)
    await wait_until_async(lambda: cluster.last_polls["node-0"].lost_keys == (KEY,))
    await cluster.sweep(shards=[])
    await wait_until_async(lambda: not cluster.last_polls["node-0"].lost_keys)


async def test_next_node_holds_the_copies_of_a_timed_out_owner_until_it_returns(tmp_path: Path) -> None:
    async with run_store_cluster(tmp_path, 5, dataclasses.replace(FAST_OPTIONS, owner_timeout_seconds=1)) as cluster:
        ranked = cluster.rank_indexes(KEY)
        model = await cluster.open_objects().put("shard-0/1-model", b"weights")
        await commit_segment(cluster, model)
        await cluster.open_objects(ranked[4]).map(model)
        await wait_for_holders(cluster, ranked[:3])
        await cluster.wipe_nodes(ranked[0])
        await wait_for_holders(cluster, ranked[1:4])
        await cluster.start_nodes(ranked[0])
        await wait_for_holders(cluster, ranked[:3])
        assert ranked[4] in cluster.list_holders(model.key)


async def test_surplus_copy_stays_until_the_owners_hold_valid_ones(tmp_path: Path) -> None:
    async with run_store_cluster(tmp_path, 4) as cluster:
        *owners, spare = cluster.rank_indexes(KEY)
        await commit_segment(cluster)
        await wait_for_holders(cluster, owners)
        await cluster.stop_nodes(spare)
        for index in owners:
            cluster.get_path(index, KEY).write_bytes(DATA[::-1])
        cluster.get_path(spare, KEY).parent.mkdir(exist_ok=True)
        cluster.get_path(spare, KEY).write_bytes(DATA)
        await cluster.start_nodes(spare)
        await wait_for_holders(cluster, owners)
        assert all(cluster.get_path(index, KEY).read_bytes() == DATA for index in owners)


async def test_copies_of_a_removed_node_are_replaced(tmp_path: Path) -> None:
    async with run_store_cluster(tmp_path, 4) as cluster:
        ranked = cluster.rank_indexes(KEY)
        await commit_segment(cluster)
        await cluster.wipe_nodes(ranked[0])
        await cluster.sweep(nodes=[cluster.nodes[index] for index in ranked[1:]])
        await wait_for_holders(cluster, ranked[1:])
