"""`expunge remove-node`."""

import sys
import time

from expunge.cli.commands.status import HEALTH_POLL_SECONDS, fetch_problems, format_problems
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import print_result
from expunge.client.sync_client import Client
from expunge.errors import InvalidInputError, UnavailableError

# A new leader has yet to learn which copies are missing.
_COPYING_CODES = ("node_draining", "copies_missing", "objects_lost", "new_leader")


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
    if not wait_seconds >= 0:
        raise InvalidInputError(f"--wait-seconds must be at least 0, not {wait_seconds}")
    with open_client(connection) as client:
        client.remove_node(name)
        print(f"Waiting until the members have the copies of {name}.", file=sys.stderr)
        _wait_for_copies(client, name, wait_seconds)
    effect = "Purges no longer wait for it." if "@" in name else "It can rejoin only with an empty directory."
    print_result({"removed_node": name}, f"Removed {name}. {effect}", json)


def _wait_for_copies(client: Client, name: str, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while True:
        status, problems = fetch_problems(client)
        if not (problems := [problem for problem in problems if status is None or problem.code in _COPYING_CODES]):
            return
        if time.monotonic() >= deadline:
            raise UnavailableError(
                f"the removal of {name} continues, and its copies are not all made after {timeout_seconds:g} s. Delete"
                f" no disk while `expunge status` shows one of these: {format_problems(problems)}"
            )
        time.sleep(HEALTH_POLL_SECONDS)
