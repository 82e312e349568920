"""A store whose disk is removed while it runs."""

import pytest

from expunge.errors import UnavailableError
from tests.support.store_cluster import put_shard, run_store_cluster
from tests.support.waiting import wait_until_async


async def test_removed_store_deletes_the_last_copy_only_after_a_member_has_it(tmp_path):
    async with run_store_cluster(tmp_path, 2) as cluster:
        objects = cluster.open_objects(1)
        objects.set_nodes(cluster.nodes[1:])
        await cluster.stop_nodes(0)
        segment = await objects.put("shard-0/1-segment", b"records")
        garbage = await objects.put("shard-0/1-garbage", b"erased records")
        checkpoint = await objects.put("shard-0/1-checkpoint", b"state", is_durable=False)
        shard = await put_shard(objects, 1, [segment], [checkpoint])
        cluster.draining_names.add("node-1")
        await cluster.sweep(last_attempt_id=1, shards=[shard], nodes=cluster.nodes[:1])
        await wait_until_async(lambda: not cluster.list_holders(checkpoint.key))
        assert (cluster.list_holders(garbage.key), cluster.list_holders(segment.key)) == (set(), {1})
        with pytest.raises(UnavailableError, match="was removed"):
            await objects.put("shard-0/2-checkpoint", b"state", is_durable=False)

        await cluster.start_nodes(0)
        await wait_until_async(lambda: not cluster.last_polls["node-1"].may_hold_objects)
        assert not list(cluster.get_directory(1).glob("objects/*/*"))
        assert cluster.get_path(0, segment.key).read_bytes() == b"records"
