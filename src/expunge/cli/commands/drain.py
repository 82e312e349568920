"""`expunge drain`."""

import sys
import time

from expunge.api import ClusterStatus
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.copy_progress import check_wait_seconds, wait_for_copies
from expunge.cli.output import print_result
from expunge.client.administration import check_unfinalized_drain, list_previous_disk_problems
from expunge.client.sync_client import Client
from expunge.config import NodeConfig
from expunge.control.quorum.changes import MIN_MEMBER_COUNT
from expunge.control.quorum.successors import rank_successors
from expunge.control.replicas import REPLICA_COUNT
from expunge.errors import ConflictError, InvalidInputError


def run_drain(
    name: str, /, *, wait_seconds: float = 3600, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False
) -> None:
    """Move a running node's quorum seat and copies to the other nodes, and wait until its disk can be deleted.

    The progress goes to standard error. Repeat the command to continue after an interruption.

    Parameters
    ----------
    name
        The node's name, as `expunge status` shows it.
    wait_seconds
        How long to wait before failing. Copies keep moving after a failure.
    json
        Print the result as JSON.
    """
    check_wait_seconds(wait_seconds)
    with open_client(connection) as client:
        successor_name, status = drain_node(client, name, time.monotonic() + wait_seconds)
    text = f"Drained {name}. Stop it, and delete its disk."
    for problem in list_previous_disk_problems(status, name):
        text += f"\n{problem.message}"
    print_result({"drained_node": name, "new_quorum_member": successor_name}, text, json)


def drain_node(client: Client, name: str, deadline: float) -> tuple[str | None, ClusterStatus]:
    """Return the node that has taken the seat of `name`, if any, and the status at the end."""
    status = client.get_status()
    check_node_can_leave(status, name)
    successor_name = select_successor_name(status, name)
    if status.quorum and (name in status.quorum.members or status.quorum.change == f"remove {name}"):
        _move_seat(client, name, successor_name, deadline)
    client.remove_node(name, is_drain=True)
    return successor_name, wait_for_copies(client, name, deadline, counts_down_nodes=True)


def check_node_can_leave(status: ClusterStatus, name: str) -> None:
    if "@" in name:
        raise InvalidInputError(f"{name} names a previous disk, not a node: use `expunge remove-node`")
    if (node := next((node for node in status.nodes if node.name == name), None)) is None:
        return  # An earlier command has removed it, or the leader will refuse the name.
    if not node.is_store_up:
        raise InvalidInputError(
            f"the store of {name} is down, so it cannot hand over its copies: start it, or run `expunge remove-node"
            f" {name}` if its disk is destroyed"
        )
    if sum(node.is_store_up for node in status.nodes) <= REPLICA_COUNT:
        raise InvalidInputError(f"without {name}, fewer than {REPLICA_COUNT} running nodes would remain: add one first")
    if status.cluster_version < 2 and not node.has_reported:
        raise ConflictError(f"{name} has not reported to the leader whether it has unread data: repeat the command")
    check_unfinalized_drain(status, name)


def select_successor_name(status: ClusterStatus, name: str) -> str | None:
    """Return the node to add to the quorum before `name` leaves it, if one is needed and available."""
    if status.quorum is None or name not in status.quorum.members:
        return None
    action, _, changing_name = (status.quorum.change or "").partition(" ")
    if action == "add" and changing_name != name:
        return changing_name
    # An even number, which an interrupted command leaves too, tolerates no more failures than one member fewer.
    if len(status.quorum.members) % 2 == 0 or changing_name == name:
        return None
    nodes = {node.name: NodeConfig(node.name, zone=node.zone) for node in status.nodes}
    members = {key: nodes.get(key, NodeConfig(key)) for key in status.quorum.members}
    spares = [nodes[node.name] for node in status.nodes if node.is_store_up and node.name not in members]
    successors = rank_successors(members.values(), members[name], spares)
    if not successors and len(members) <= MIN_MEMBER_COUNT:
        raise InvalidInputError(
            f"no running node can take the quorum seat of {name} without giving a zone the majority: add a node to its"
            " zone, or choose one with `expunge quorum add`"
        )
    return successors[0].name if successors else None


def _move_seat(client: Client, name: str, successor_name: str | None, deadline: float) -> None:
    if successor_name:
        print(f"Adding {successor_name} to the quorum.", file=sys.stderr)
        client.add_quorum_member(successor_name, deadline - time.monotonic())
    print(f"Removing {name} from the quorum.", file=sys.stderr)
    client.remove_quorum_member(name, deadline - time.monotonic())
