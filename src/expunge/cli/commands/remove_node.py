"""`expunge remove-node`."""

import time

from expunge.api import ClusterStatus
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.copy_progress import check_wait_seconds, wait_for_copies
from expunge.cli.output import print_result


def run_remove_node(
    name: str, /, *, wait_seconds: float = 600, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False
) -> None:
    """Declare a node's disk destroyed, and wait until the other nodes have its copies.

    Purges stop waiting for the node, its copies are repaired on other nodes, and it can rejoin only with an empty disk.
    If it still runs, it first moves its objects to the other nodes, and sweeps until it has none. A running
    node takes its seat in the quorum, if one can.

    Parameters
    ----------
    name
        The node's name, as `expunge status` shows it, or the NAME@ID of a disk or directory that the node has left.
    wait_seconds
        How long to wait for the copies before failing. The removal continues after a failure.
    json
        Print the result as JSON.
    """
    check_wait_seconds(wait_seconds)
    with open_client(connection) as client:
        had_seat = _has_seat(client.get_status(), name)
        client.remove_node(name)
        deadline = time.monotonic() + wait_seconds
        status = wait_for_copies(client, name, deadline, counts_down_nodes=False, awaits_quorum=had_seat)
    effect = "Purges no longer wait for it." if "@" in name else "It can rejoin only with an empty directory."
    if _has_seat(status, name):
        effect += " It keeps its seat in the quorum until another node takes it: stop no other member before that."
    print_result({"removed_node": name}, f"Removed {name}. {effect}", json)


def _has_seat(status: ClusterStatus, name: str) -> bool:
    return status.quorum is not None and name in status.quorum.members
