"""`expunge remove-node`."""

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import print_result


def run_remove_node(name: str, /, *, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False) -> None:
    """Declare a node's disk destroyed.

    Purges stop waiting for the node, its copies are repaired on other nodes, and it can rejoin only with an empty disk.
    If it still runs, it first moves its objects to the other nodes, and sweeps until it has none.

    Parameters
    ----------
    name
        The node's name, as `expunge status` shows it, or the NAME@ID of a disk or directory that the node has left.
    json
        Print the result as JSON.
    """
    with open_client(connection) as client:
        client.remove_node(name)
    effect = "Purges no longer wait for it." if "@" in name else "It can rejoin only with an empty directory."
    print_result({"removed_node": name}, f"Removed {name}. {effect}", json)
