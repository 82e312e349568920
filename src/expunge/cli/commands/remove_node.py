"""`expunge remove-node`."""

import time

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.copy_progress import check_wait_seconds, wait_for_copies
from expunge.cli.output import print_result


def run_remove_node(
    name: str, /, *, wait_seconds: float = 600, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False
) -> None:
    """Declare a node's disk destroyed, and wait until the other nodes have its copies.

    Purges stop waiting for the node, its copies are repaired on other nodes, and it can rejoin only with an empty disk.
    If it still runs, it first moves its objects to the other nodes, and sweeps until it has none.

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
        client.remove_node(name)
        wait_for_copies(client, name, time.monotonic() + wait_seconds, counts_down_nodes=False)
    effect = "Purges no longer wait for it." if "@" in name else "It can rejoin only with an empty directory."
    print_result({"removed_node": name}, f"Removed {name}. {effect}", json)
