"""Tells within seconds that too few stores run for a write, which itself would wait 15 s for a slow disk."""

import time
from collections.abc import Sequence

from expunge.config import NodeConfig
from expunge.control.replicas import REPLICA_COUNT, compute_quorum_size, get_layout
from expunge.errors import UnavailableError
from expunge.transport.peer_table import get_address
from expunge.transport.quorum import gather_quorum
from expunge.transport.rpc import Ping, RpcPool

# deploy/nginx.conf tries three gateways, and the SDK's default timeout is 15 s.
PROBE_STORES_TIMEOUT_SECONDS = 3
HEDGE_SECONDS = 0.05


async def probe_stores(pool: RpcPool, nodes: Sequence[NodeConfig]) -> None:
    """Raise UnavailableError unless the stores that answer a ping could confirm a write. A ping uses no disk."""
    deadline, layout, answered_domains = time.monotonic() + PROBE_STORES_TIMEOUT_SECONDS, get_layout(nodes), set[str]()

    async def ping_store(node: NodeConfig) -> None:
        if (timeout_seconds := deadline - time.monotonic()) <= 0:
            raise UnavailableError(f"the store of {node.name} was not tried in {PROBE_STORES_TIMEOUT_SECONDS} s")
        await pool.call(*get_address(node, "store"), Ping(), timeout_seconds)
        if (domain := layout.get_write_domain(node.name)) in answered_domains:
            raise UnavailableError(f"another store in the zone of {node.name} has answered")
        answered_domains.add(domain)

    try:
        await gather_quorum(
            ping_store,
            pool.peers.sort_nodes(nodes, "store"),
            required_count=compute_quorum_size(len(nodes)),
            initial_count=REPLICA_COUNT,
            hedge_seconds=HEDGE_SECONDS,
        )
    except UnavailableError as error:
        raise UnavailableError(f"too few stores answer for a write: {error}") from None
