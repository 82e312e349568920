"""Asks every node for evidence, and tolerates those that are gone."""

import asyncio
import contextlib
import time
from collections.abc import Sequence

from expunge.config import NodeConfig, Service
from expunge.errors import UnavailableError
from expunge.protocol import Reply, Request
from expunge.transport.rpc import RpcPool

NODE_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 0.1


async def call_available_nodes(
    pool: RpcPool, nodes: Sequence[NodeConfig], service: Service, request: Request[Reply]
) -> dict[NodeConfig, Reply]:
    """Return the replies of the nodes that answer within NODE_TIMEOUT_SECONDS. A node may still be starting."""
    replies = {}

    async def call_node(node: NodeConfig) -> None:
        deadline = time.monotonic() + NODE_TIMEOUT_SECONDS
        while (timeout_seconds := deadline - time.monotonic()) > 0:
            with contextlib.suppress(UnavailableError):
                replies[node] = await pool.call(node.host, node.get_port(service), request, timeout_seconds)
                return
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    await asyncio.gather(*map(call_node, nodes))
    return replies
