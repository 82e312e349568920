"""The clients of the object store through which a restore writes.

A restore starts processes with options that only asyncio's own event loop supports. That loop copies every payload
twice, which limited the throughput, so the clients run on uvloop in another thread.
"""

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator, Sequence

import uvloop
from msgspec.structs import replace

from expunge.config import NodeConfig, ProcessSettings
from expunge.services.object_access import BlockingObjectAccess
from expunge.storage.objects.backends import open_object_store
from expunge.transport.secrets_file import create_internal_pool


@contextlib.asynccontextmanager
async def open_destinations(
    settings: ProcessSettings, nodes: Sequence[NodeConfig]
) -> AsyncIterator[dict[str, BlockingObjectAccess]]:
    """Yield a client for each of `nodes`, by name. An object with one copy goes to the node of its client."""
    pool = create_internal_pool(settings)
    clients = {node.name: open_object_store(replace(settings, node=node), pool) for node in nodes}
    for client in clients.values():
        client.set_nodes(nodes)

    async def close_clients() -> None:
        for client in clients.values():
            await client.close()
        await pool.close()

    loop, is_closed = uvloop.new_event_loop(), asyncio.Event()

    def run_loop() -> None:
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(is_closed.wait())
            runner.run(close_clients())

    destinations = {name: BlockingObjectAccess(client, loop) for name, client in clients.items()}
    thread = threading.Thread(target=run_loop, name="restore-writes", daemon=True)
    thread.start()
    try:
        yield destinations
    finally:
        for destination in destinations.values():
            destination.cancel_operations()
        loop.call_soon_threadsafe(is_closed.set)
        await asyncio.to_thread(thread.join)
