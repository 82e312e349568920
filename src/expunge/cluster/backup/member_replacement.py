"""Replaces lost members of the quorum for a restore, while no leader can run `expunge quorum remove`.

A node is lost if it neither answers nor is in the restore's configuration. The metadata store may not run, so the new
record is sent to the supervisors without a commit, as the one that founds a cluster is.
"""

import logging
from collections.abc import Awaitable, Callable, Collection

from expunge.cluster.etcd.start_counters import GetMemberState
from expunge.cluster.quorum_synchronizer import select_newest_quorum
from expunge.config import ClusterConfig, NodeConfig, Quorum
from expunge.control.quorum.changes import MIN_MEMBER_COUNT, has_majority
from expunge.errors import InvalidInputError
from expunge.recovery.nodes import call_available_nodes
from expunge.storage.quorum_view import ExchangeQuorum
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)


def plan_replacement(quorum: Quorum, cluster: ClusterConfig, survivors: Collection[NodeConfig]) -> Quorum:
    """Return the next record: the members among `survivors`, and configured nodes in place of the others."""
    members = {node.name: node for node in quorum.members if node in survivors}
    for node in (*cluster.list_initial_members(), *cluster.nodes):
        if len(members) < max(len(quorum.members), MIN_MEMBER_COUNT):
            members.setdefault(node.name, node)
    if len(members) < MIN_MEMBER_COUNT:
        raise InvalidInputError(f"list at least {MIN_MEMBER_COUNT} machines in `nodes`, to replace the lost members")
    return quorum.create_next_generation(tuple(members.values()), None)


async def replace_lost_members(
    pool: RpcPool,
    cluster: ClusterConfig,
    quorum: Quorum,
    accepts_lost_ledger: bool,
    check_replacement: Callable[[Quorum], Awaitable[None]],
) -> Quorum:
    """Return the record under which to restore. It is `quorum` if the nodes can start with that.

    `check_replacement` may refuse a new record. Once sent, that also stops the members which were only cut off.
    """
    if set(quorum.list_nodes()) <= set(cluster.nodes):
        return quorum
    # Any configured node may have the only disk with a later record.
    reports = await call_available_nodes(pool, cluster.nodes, "supervisor", ExchangeQuorum(quorum))
    quorum = select_newest_quorum(quorum, [report.quorum for report in reports.values()])
    unlisted_nodes = set(quorum.list_nodes()) - set(cluster.nodes)
    reports |= await call_available_nodes(pool, list(unlisted_nodes), "supervisor", ExchangeQuorum(quorum))
    running_nodes = {node for node, report in reports.items() if report.node_name == node.name}
    lost_names = sorted(node.name for node in unlisted_nodes - running_nodes)
    survivors = [node for node in quorum.members if node in running_nodes]
    is_majority_lost = not has_majority((node.name for node in survivors), {node.name for node in quorum.members})
    if not lost_names or not (
        await _is_etcd_empty(pool, survivors) if cluster.has_managed_etcd() else is_majority_lost
    ):
        return quorum
    if absent_names := [node.name for node in cluster.nodes if node not in running_nodes]:
        raise InvalidInputError(
            f"to replace {lost_names} in the quorum, start `expunge node --restore` on {absent_names}"
        )
    if is_majority_lost and not accepts_lost_ledger:
        raise InvalidInputError(
            f"the members {lost_names} do not answer, and are not in `nodes`: start `expunge node --restore` there, or"
            " pass --allow-lost-ledger if the machines are lost"
        )
    quorum = plan_replacement(quorum, cluster, survivors)
    await check_replacement(quorum)
    logger.warning("without %s, the quorum's members are %s", lost_names, [node.name for node in quorum.members])
    await call_available_nodes(pool, list(running_nodes), "supervisor", ExchangeQuorum(quorum))
    return quorum


async def _is_etcd_empty(pool: RpcPool, members: Collection[NodeConfig]) -> bool:
    """Return whether `members` would found managed etcd anew, for which they need every node of the record."""
    states = await call_available_nodes(pool, list(members), "supervisor", GetMemberState())
    return len(states) == len(members) and all(state.position.term == 0 for state in states.values())
