"""`expunge prepare-rollout`, which the Helm chart's hooks run."""

import re
import sys
import time

from msgspec.structs import replace

from expunge.api import ClusterStatus, NodeStatus
from expunge.cli.commands.drain import drain_node
from expunge.cli.commands.status import HEALTH_POLL_SECONDS, fetch_problems, format_problems
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.copy_progress import check_wait_seconds, wait_for_copies
from expunge.cli.output import print_result
from expunge.client.sync_client import Client
from expunge.config import NodeConfig
from expunge.control.replicas import REPLICA_COUNT
from expunge.control.status.stop_check import find_stop_blocker
from expunge.errors import InvalidInputError, UnavailableError


def run_prepare_rollout(
    stateful_set: str,
    /,
    *,
    node_count: int,
    no_restarts: bool = False,
    wait_seconds: float = 3600,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Drain the nodes that a StatefulSet is about to delete, and wait until it may restart the others.

    The Helm chart runs this before an upgrade and before a rollback.

    Parameters
    ----------
    stateful_set
        The nodes are named STATEFUL_SET-0, STATEFUL_SET-1 and so on.
    node_count
        The number of pods that will remain.
    no_restarts
        No remaining pod will restart, so some may be down.
    wait_seconds
        How long to wait before failing.
    json
        Print the result as JSON.
    """
    check_wait_seconds(wait_seconds)
    if node_count < REPLICA_COUNT:
        raise InvalidInputError(f"--node-count must be at least {REPLICA_COUNT}, not {node_count}")
    deadline, drained_names = time.monotonic() + wait_seconds, []
    with open_client(connection) as client:
        # A pod that has never run is not listed. One that has joined again on an empty volume is.
        while (last := find_last_node(client.get_status(), stateful_set))[0] >= node_count:
            drain_node(client, last[1].name, deadline)
            drained_names.append(last[1].name)
        if no_restarts:  # An earlier attempt may have removed a node that still holds objects.
            wait_for_copies(client, "the drained nodes", deadline, counts_down_nodes=True)
        else:
            _wait_until_restartable(client, stateful_set, deadline)
    print_result({"drained_nodes": drained_names}, f"{stateful_set} may change to {node_count} pods.", json)


def find_last_node(status: ClusterStatus, stateful_set: str) -> tuple[int, NodeStatus]:
    """Return the node with the highest ordinal, and that ordinal."""
    pattern = re.compile(rf"{re.escape(stateful_set)}-(\d+)")
    nodes = {int(match[1]): node for node in status.nodes if (match := pattern.fullmatch(node.name))}
    if not nodes:
        raise InvalidInputError(f"no node is named {stateful_set}-N: {[node.name for node in status.nodes]}")
    return max(nodes), nodes[max(nodes)]


def find_rollout_blocker(status: ClusterStatus, stateful_set: str) -> str | None:
    """Kubernetes replaces the last pod first and waits for it, but does not check the lower ones before each stop."""
    _, last_node = find_last_node(status, stateful_set)
    if last_node.is_store_up and status.unreachable_services:
        return f"no answer from {', '.join(status.unreachable_services)}"
    return find_stop_blocker(replace(status, quorum=None), NodeConfig(last_node.name))


def _wait_until_restartable(client: Client, stateful_set: str, deadline: float) -> None:
    last_blocker = None
    while True:
        status, problems = fetch_problems(client)
        if (blocker := find_rollout_blocker(status, stateful_set) if status else format_problems(problems)) is None:
            return
        if time.monotonic() >= deadline:
            raise UnavailableError(f"no pod of {stateful_set} may restart: {blocker}")
        if blocker != last_blocker:
            print(f"No pod may restart yet: {blocker}", file=sys.stderr)
            last_blocker = blocker
        time.sleep(HEALTH_POLL_SECONDS)
