"""Finds out which machine a node's address leads to. A replaced machine may run under its successor's DNS name."""

from expunge.config import ProcessSettings, Quorum
from expunge.storage.quorum_view import FindStartId
from expunge.transport.rpc import RpcPool

# Twice the timeout of the call that each peer makes.
TIMEOUT_SECONDS = 2


async def find_start_ids(settings: ProcessSettings, quorum: Quorum, pool: RpcPool) -> set[str]:
    """Return the `start_id` of each supervisor that a member reaches at the address of `settings.node`.

    Only a peer's lookup counts, as hosts files differ. The only member of a quorum has no peer, and gets its own id.
    """
    if not (peers := [node for node in quorum.members if node != settings.node]):
        return {settings.start_id}
    start_ids = await pool.call_nodes(peers, "supervisor", FindStartId(settings.node), TIMEOUT_SECONDS)
    return set(start_ids.values()) - {""}
