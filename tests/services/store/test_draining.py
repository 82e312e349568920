"""A store whose disk is removed while it runs."""

import asyncio

import pytest

from expunge.catalog import create_default_catalog
from expunge.config import Config, ModelConfig
from expunge.errors import UnavailableError
from expunge.models.bases import get_base_store
from expunge.services.bases.downloader import BaseDownloader
from expunge.storage.base_files import import_base
from expunge.storage.objects.protocol import GetCatchUpWaitReason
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


async def test_removed_store_is_not_empty_until_the_member_has_its_base(tmp_path, monkeypatch):
    may_download, read_part = asyncio.Event(), BaseDownloader._read_part

    async def read_delayed_part(downloader, node, digest, number):
        if number:
            await may_download.wait()
        return await read_part(downloader, node, digest, number)

    monkeypatch.setattr(BaseDownloader, "_read_part", read_delayed_part)
    (source := tmp_path / "source").mkdir()
    (source / "weights").write_bytes(b"pretrained")
    async with run_store_cluster(tmp_path, 2) as cluster:
        member, removed_node = cluster.nodes
        await cluster.stop_nodes(0, 1)
        digest = import_base(get_base_store(cluster.get_directory(1)), ModelConfig(options={"base": str(source)}))
        catalog = create_default_catalog(Config(model=ModelConfig(base_digest=digest)).get_specification())
        cluster.draining_names.add(removed_node.name)
        cluster.publish_view(nodes=[member], draining_nodes=(removed_node,), catalog=catalog)
        await cluster.start_nodes(1, 0)
        await wait_until_async(lambda: list(get_base_store(cluster.get_directory(0)).glob("*")))
        for _ in range(3):
            await cluster.sweep()

        async def fetch_wait_reason():
            return await cluster.pool.call(member.host, member.get_port("store"), GetCatchUpWaitReason(), 30)

        await wait_until_async(lambda: cluster.last_polls[member.name].counted_node_names)
        assert cluster.last_polls[removed_node.name].may_hold_objects
        assert cluster.last_polls[member.name].missing_copy_count == 1
        assert await fetch_wait_reason() is not None

        may_download.set()
        await wait_until_async(lambda: not cluster.last_polls[removed_node.name].may_hold_objects)
        assert (get_base_store(cluster.get_directory(0)) / digest / "weights").read_bytes() == b"pretrained"
        await wait_until_async(lambda: not cluster.last_polls[member.name].missing_copy_count)
        assert await fetch_wait_reason() is None
