import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from expunge.errors import UnavailableError
from expunge.formats import LedgerEntry, LedgerHead
from expunge.services import node_ledger
from expunge.services.gateway.context import GatewayContext
from expunge.storage.quorum_view import QuorumView
from expunge.transport.rpc import RpcServer
from tests.support.store_cluster import read_entries, run_store_cluster


@pytest.mark.parametrize("has_cache", [True, False])
async def test_processes_of_a_node_fetch_each_entry_once_and_do_not_depend_on_the_cache(
    tmp_path, monkeypatch, has_cache
):
    monkeypatch.setattr(node_ledger, "CACHE_TIMEOUT_SECONDS", 60)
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
    monkeypatch.setattr(node_ledger, "CACHE_TIMEOUT_SECONDS", 60)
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
