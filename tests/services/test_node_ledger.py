import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from expunge.config import Quorum
from expunge.control.state.entities import MAX_SMALL_ENTRY_BYTES
from expunge.errors import UnavailableError
from expunge.formats import LedgerEntry, LedgerErasure, LedgerHead
from expunge.services import node_ledger
from expunge.services.gateway.context import GatewayContext
from expunge.services.ledger import entry_reads
from expunge.storage.ledger import client
from expunge.storage.ledger.client import get_entry_head
from expunge.storage.ledger.protocol import SelectTombstones, WriteLargeItem
from expunge.storage.quorum_view import QuorumView
from expunge.transport.rpc import RpcServer
from tests.support.store_cluster import read_entries, run_store_cluster


@pytest.mark.parametrize("has_cache", [True, False])
async def test_processes_of_a_node_fetch_each_entry_once_and_do_not_depend_on_the_cache(
    tmp_path, monkeypatch, has_cache
):
    monkeypatch.setattr(node_ledger, "CACHE_HEDGE_SECONDS", 60)
    async with run_store_cluster(tmp_path) as cluster, contextlib.AsyncExitStack() as stack:
        ledger, node, settings = cluster.open_ledger(), cluster.nodes[0], cluster.create_settings(0)
        heads, entries, fetched_items = [LedgerHead()], [], []
        for sequence in range(1, 6):
            entries.append(LedgerEntry(1, sequence, heads[-1].digest, sequence, b"", []))
            heads.append(await ledger.append_entry(entries[-1]))

        class RecordingLedger:
            async def read_ancestors(self, after_sequence, head):
                fetched_items.extend(items := await ledger.read_ancestors(after_sequence, head))
                return items

        if has_cache:
            handlers = {node_ledger.ReadCachedAncestors: node_ledger.EntryCache(RecordingLedger()).read_ancestors}
            server = RpcServer(settings.secrets.internal_token, None, handlers)
            stack.push_async_callback(server.close)
            await server.start(node.host, node.get_port("reducer"))
        reader = node_ledger.NodeLedger(cluster.pool, QuorumView(settings.get_initial_quorum()), node)
        for after, last in [(2, 4), (0, 5), (1, 3)]:
            results = await asyncio.gather(*(read_entries(reader, after, heads[last]) for _ in range(4)))
            assert results == [entries[after:last]] * 4
        assert len(fetched_items) == (5 if has_cache else 0)


async def test_gateway_does_not_take_a_cached_entry_as_proof_that_the_ledger_has_it(tmp_path, monkeypatch):
    """It would then answer 404 for a finished erasure that the ledger has lost, until the repair."""
    monkeypatch.setattr(node_ledger, "CACHE_HEDGE_SECONDS", 60)
    async with run_store_cluster(tmp_path) as cluster, contextlib.AsyncExitStack() as stack:
        ledger, node, settings = cluster.open_ledger(), cluster.nodes[0], cluster.create_settings(0)
        head = await ledger.append_entry(LedgerEntry(1, 1, LedgerHead().digest, 1, b"", []))
        handlers = {node_ledger.ReadCachedAncestors: node_ledger.EntryCache(ledger).read_ancestors}
        server = RpcServer(settings.secrets.internal_token, None, handlers)
        stack.push_async_callback(server.close)
        await server.start(node.host, node.get_port("reducer"))
        context = GatewayContext(settings)
        stack.push_async_callback(context.close)
        context.leader = SimpleNamespace(call=AsyncMock(return_value=head))
        await context.ledger.read_ancestors(0, head)
        await context.check_ledger()

        await cluster.wipe_nodes(0, 1, 2)
        await cluster.start_nodes(0, 1, 2)
        # The check fails for another reason until the ledger nodes have reached each other.
        async with asyncio.timeout(60):
            while True:
                with pytest.raises(UnavailableError) as error:
                    await context.check_ledger()
                if "lacks the entry with sequence=1" in str(error.value):
                    break
                await asyncio.sleep(0.02)


async def append_entries(ledger, tombstone_counts):
    """Return the heads, from sequence 0 on. A tombstone's shard index is its first byte."""
    heads = [LedgerHead()]
    for sequence, count in enumerate(tombstone_counts, 1):
        tombstones = b"".join(number.to_bytes(32, "little") for number in range(count))
        erasure = LedgerErasure(f"e{sequence}", 0, tombstones, b"".join(bytes([byte, 0]) for byte in tombstones[::32]))
        heads.append(await ledger.append_entry(LedgerEntry(1, sequence, heads[-1].digest, sequence, b"", [erasure])))
    return heads


LARGE_COUNT = MAX_SMALL_ENTRY_BYTES // 32


async def test_slow_cache_sends_only_the_reads_of_small_entries_to_the_ledger(tmp_path, monkeypatch):
    """All processes would otherwise read a wave from the ledger nodes at once."""
    monkeypatch.setattr(node_ledger, "CACHE_HEDGE_SECONDS", 0)
    async with run_store_cluster(tmp_path) as cluster, contextlib.AsyncExitStack() as stack:
        ledger, node, settings = cluster.open_ledger(), cluster.nodes[0], cluster.create_settings(0)
        heads, may_answer = await append_entries(cluster.open_ledger(0), [1, LARGE_COUNT, 1, 1]), asyncio.Event()

        async def read_cache(request):
            await may_answer.wait()
            return []  # The ledger never answers with an empty page.

        server = RpcServer(settings.secrets.internal_token, None, {node_ledger.ReadCachedAncestors: read_cache})
        stack.push_async_callback(server.close)
        await server.start(node.host, node.get_port("reducer"))
        reader = node_ledger.NodeLedger(cluster.pool, QuorumView(Quorum(0, (node,))), node)
        assert list(map(get_entry_head, await reader.read_ancestors(0, heads[4]))) == [heads[4], heads[3]]

        async def read_small_ancestors(after_sequence, head):
            items = await ledger.read_small_ancestors(after_sequence, head)
            may_answer.set()
            return items

        monkeypatch.setattr(reader, "read_small_ancestors", read_small_ancestors)
        assert await reader.read_ancestors(0, heads[2]) == []


async def test_queued_reads_of_large_entries_delay_no_write_and_no_read_of_a_shard(tmp_path, monkeypatch):
    monkeypatch.setattr(entry_reads, "MAX_LARGE_BYTES_PER_SECOND", 1)
    async with run_store_cluster(tmp_path) as cluster:
        ledger = cluster.open_ledger(0)
        heads = await append_entries(ledger, [1, LARGE_COUNT, 2])
        assert list(map(get_entry_head, await ledger.read_ancestors(0, heads[2]))) == [heads[2], heads[1]]
        queued_read = asyncio.create_task(ledger.read_ancestors(0, heads[2]))
        await ledger.write_watermark(1, heads[3])
        reply = await ledger.select_tombstones(SelectTombstones(0, heads[3], 1))
        assert (reply.parent, [entry.sequence for entry in reply.entries]) == (heads[0], [2, 3])
        expected = b"".join(number.to_bytes(32, "little") for number in range(1, LARGE_COUNT, 256))
        assert reply.entries[0].erasures[0].tombstones == expected
        assert not queued_read.done()
        queued_read.cancel()


async def test_shard_is_read_from_a_node_that_has_the_chain(tmp_path):
    async with run_store_cluster(tmp_path) as cluster:
        heads = await append_entries(cluster.open_ledger(), [2, 2])
        assert (await cluster.open_ledger().select_tombstones(SelectTombstones(1, heads[2], 0))).parent == heads[1]
        with pytest.raises(UnavailableError, match="lacks the ledger entry with sequence=2"):
            await cluster.open_ledger().select_tombstones(SelectTombstones(0, LedgerHead(2, bytes(32)), 0))


@pytest.mark.parametrize("loses_disk", [False, True])
async def test_slow_write_of_a_large_entry_is_sent_again_only_to_a_node_that_lacks_it(
    tmp_path, monkeypatch, loses_disk
):
    monkeypatch.setattr(client, "MIN_RECOVERY_SECONDS", 0)
    async with run_store_cluster(tmp_path) as cluster:
        sizes = []

        async def call(host, port, request, timeout_seconds):
            if isinstance(request, WriteLargeItem):
                sizes.append(len(request.compressed_value))
                if loses_disk and len(sizes) == 1:
                    return None
            return await cluster.pool.call(host, port, request, timeout_seconds)

        heads = await append_entries(client.Ledger(SimpleNamespace(call=call), cluster.nodes[:1]), [LARGE_COUNT])
        assert len(sizes) == 1 + loses_disk
        assert sizes[0] < MAX_SMALL_ENTRY_BYTES / 2
        assert await cluster.open_ledger(0).verify_ancestors(0, heads[1]) == heads[0]
