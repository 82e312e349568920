"""Whether the cluster can spare one node now, judged by its status."""

from expunge.api import ClusterStatus
from expunge.config import NodeConfig
from expunge.control.quorum.changes import MIN_MEMBER_COUNT
from expunge.control.replicas import REPLICA_COUNT

# While one of these lasts, the status does not show which nodes and copies are needed.
_TRANSITION_REASONS = {
    "new_leader": "a new leader awaits the nodes' reports",
    "node_draining": "a removed node still holds objects",
    "quorum_changing": "the quorum is changing",
}


def find_stop_blocker(status: ClusterStatus, node: NodeConfig) -> str | None:
    """Return why `node` must keep running, or None.

    Its own faults are no reason, because a restart may be their remedy. No reason names a node, since the probe that
    returns it needs no token.
    """
    if reasons := [_TRANSITION_REASONS[item.code] for item in status.problems if item.code in _TRANSITION_REASONS]:
        return reasons[0]
    member_names = status.quorum.members if status.quorum else []
    if node.name in member_names:
        if len(member_names) < MIN_MEMBER_COUNT:
            return f"the quorum has fewer than {MIN_MEMBER_COUNT} members"
        etcd_port = node.get_port("etcd")
        own_suffixes = (f" on {node.name}", f"//{node.host}:{etcd_port}", f"//[{node.host}]:{etcd_port}")
        if not all(service.endswith(own_suffixes) for service in status.unreachable_services):
            return "another member of the quorum does not answer"
    other_nodes = [item for item in status.nodes if item.name != node.name]
    if len(other_nodes) == len(status.nodes):
        return None  # It was removed, and holds no object.
    if len(status.nodes) < REPLICA_COUNT:
        return f"the cluster has fewer than {REPLICA_COUNT} nodes"
    if not all(item.is_store_up and item.has_reported for item in other_nodes):
        return "the store of another node is down"
    if any(name != node.name for item in other_nodes for name in item.unreachable_nodes):
        return "two other nodes cannot reach each other"
    if any(item.is_gateway_down for item in other_nodes):
        return "the gateway of another node is down"
    if any(item.is_disk_failing for item in other_nodes):
        return "the store of another node cannot write"
    if any(item.missing_copy_count for item in other_nodes):
        return "another node lacks copies"
    has_other_predictors = any(item.predictor_count for item in other_nodes)
    has_other_predictors |= any(worker.predictor_count for worker in status.workers)
    if not has_other_predictors and any(item.predictor_count for item in status.nodes):
        return "no other node has a predictor"
    return None
