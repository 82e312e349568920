"""Checks that the members in the archive's claim run no quorum of their own.

Empty or rolled-back disks found a quorum of other nodes than the last members. `judge_claim` accepts that if those are
configured too. But they may be merely unreachable, and still be the cluster.
"""

from msgspec.structs import replace

from expunge.config import ProcessSettings
from expunge.control.quorum.changes import compute_majority_size
from expunge.identity.claims import Claim, Incarnation, judge_claim
from expunge.storage.archive.location import create_claim, create_quorum_location
from expunge.storage.quorum_view import ExchangeQuorum, open_quorum_view
from expunge.transport.rpc import RpcPool

PEER_TIMEOUT_SECONDS = 2


async def list_unconfirmed_members(
    settings: ProcessSettings, pool: RpcPool, incarnation: Incarnation, stored: Claim | None
) -> list[str]:
    """Return the members of `stored` that have not joined this node's quorum, or none if a majority has."""
    local = create_claim(settings, incarnation)
    members_only = replace(local, location=replace(local.location, other_nodes=()))
    if not stored or judge_claim(members_only, stored).permits_writes or not judge_claim(local, stored).permits_writes:
        return []
    quorum = open_quorum_view(settings).get_quorum()
    other_nodes = set(settings.config.cluster.nodes) - set(quorum.members)
    reports = await pool.call_nodes(other_nodes, "supervisor", ExchangeQuorum(quorum), PEER_TIMEOUT_SECONDS)
    joined_nodes = [node for node, report in reports.items() if report.quorum.members == quorum.members]
    location = create_quorum_location(quorum, joined_nodes)
    addresses = sorted(set(stored.location.members).difference(location.members, location.other_nodes))
    member_count = len(stored.location.members)
    return addresses if member_count - len(addresses) < compute_majority_size(member_count) else []
