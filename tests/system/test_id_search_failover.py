"""The search for damaged ids does not make an erasure wait for a frozen gateway."""

import asyncio
import signal
from contextlib import AsyncExitStack

from expunge import AsyncClient
from tests.support.system import create_config

# Each client starts at a random gateway.
CLIENT_COUNT = 30


async def test_erasure_returns_before_a_frozen_gateway_fails_its_liveness_probes(start_cluster, monkeypatch):
    cluster = start_cluster(create_config(), 3)
    description = cluster.read_description()
    monkeypatch.setattr("expunge.client.session.LIVENESS_TIMEOUT_SECONDS", 3600)
    async with AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(AsyncClient(description.gateway_urls, description.token))
            for _ in range(CLIENT_COUNT)
        ]
        # Beside a number with a +, the erasure of one without it needs a search.
        await clients[0].ingest([{"user_id": "+15035550143", "text": "hello", "label": 0}])
        cluster.signal_processes(signal.SIGSTOP, "node-2", "gateway")
        try:
            calls = [asyncio.create_task(client.erase(["15035550177"], wait="queued")) for client in clients]
            _, pending_calls = await asyncio.wait(calls, timeout=25)
        finally:
            cluster.signal_processes(signal.SIGCONT, "node-2", "gateway")
        await asyncio.gather(*calls)
    assert not pending_calls
