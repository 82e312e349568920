"""The read with which repair pulls a segment, on a link that is slow but never stalls."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from expunge.config import NodeConfig
from expunge.errors import UnavailableError
from expunge.storage.objects import client
from expunge.storage.objects.replicated import ReplicatedObjectStore
from tests.support.store_cluster import run_store_cluster

CHUNK_BYTES = 8192
CHUNK_SECONDS = 0.05
# It takes at least 2 s on the link.
SEGMENT_DATA = bytes(40 * CHUNK_BYTES)


async def forward_slowly(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while chunk := await reader.read(CHUNK_BYTES):
            writer.write(chunk)
            await asyncio.sleep(CHUNK_SECONDS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/store-slow-link-starves-repair.md")
async def test_segment_arrives_while_its_transfer_makes_progress(tmp_path, monkeypatch):
    async def forward_connection(client_reader, client_writer):
        store_reader, store_writer = await asyncio.open_connection(node.host, node.get_port("store"))
        tasks.append(asyncio.create_task(forward_slowly(client_reader, store_writer)))
        tasks.append(asyncio.create_task(forward_slowly(store_reader, client_writer)))

    async with run_store_cluster(tmp_path, 1) as cluster:
        (node,), tasks, data = cluster.nodes, [], None
        reference = await cluster.open_objects().put("shard-0/1-segment", SEGMENT_DATA)
        monkeypatch.setattr(client, "_TIMEOUT_SECONDS", 1)
        proxy = await asyncio.start_server(forward_connection, node.host, 0)
        port_offset = proxy.sockets[0].getsockname()[1] - node.get_port("store")
        nodes = [replace(node, base_port=node.base_port + port_offset)]
        objects = ReplicatedObjectStore(cluster.pool, NodeConfig("replaced"), str(tmp_path / "replaced"), nodes)
        with contextlib.closing(proxy), contextlib.suppress(UnavailableError):
            data = await objects.get(reference)
        await objects.close()
    await asyncio.gather(*tasks)
    assert data == SEGMENT_DATA
