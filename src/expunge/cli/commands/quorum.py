"""`expunge quorum`."""

import asyncio
import sys
from pathlib import Path

from cyclopts import App

from expunge.api import QuorumStatus
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import print_result
from expunge.client.description import DEFAULT_DATA_DIRECTORY
from expunge.cluster.quorum_resume import declare_running_disks_current

run_quorum = App(
    name="quorum",
    help="Change the nodes that run the controllers, the ledger and managed etcd. Each command accepts `--json`.",
)


@run_quorum.command(name="add")
def add_member(
    name: str, /, *, wait_seconds: float = 120, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False
) -> None:
    """Make a running node a member of the quorum. It counts once it has copied the ledger and etcd's log.

    If NAME is a member at another address, that member is removed first.

    Parameters
    ----------
    name
        The node's name, as `expunge status` shows it.
    wait_seconds
        How long to wait for the change. It continues afterwards, unless `quorum remove` reverts it.
    json
        Print the result as JSON.
    """
    with open_client(connection) as client:
        _print_members(client.add_quorum_member(name, wait_seconds), json)


@run_quorum.command(name="remove")
def remove_member(
    name: str, /, *, wait_seconds: float = 120, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False
) -> None:
    """Remove a node, running or lost, from the quorum. It keeps its other roles until `remove-node`.

    Parameters
    ----------
    name
        The member's name, as `expunge status` shows it.
    wait_seconds
        How long to wait for the change. It continues afterwards.
    json
        Print the result as JSON.
    """
    with open_client(connection) as client:
        _print_members(client.remove_quorum_member(name, wait_seconds), json)


@run_quorum.command(name="resume")
def resume_members(*, data_directory: Path = DEFAULT_DATA_DIRECTORY, json: bool = False) -> None:
    """Let a majority of the members start without the others. Run it on any one machine of the cluster.

    Use it only if no running member's disk was restored from a snapshot or a copy. Otherwise acknowledged erasures and
    records can be lost. It has no effect on later starts.

    Parameters
    ----------
    data_directory
        The data directory of this machine's `expunge node`.
    json
        Print the result as JSON.
    """

    def report_wait(seconds: float) -> None:
        print(f"Waiting up to {seconds:.0f} s, because a member that is down has witnessed a stop.", file=sys.stderr)

    names = asyncio.run(declare_running_disks_current(data_directory, report_wait))
    print_result({"resumed_nodes": names}, f"Declared the disks of {', '.join(names)} current.", json)


def _print_members(status: QuorumStatus, as_json: bool) -> None:
    text = f"The quorum's members are {', '.join(status.members)}."
    if len(status.members) % 2 == 0:
        text += f" {len(status.members)} tolerate no more failures than {len(status.members) - 1}: aim for 3 or 5."
    print_result(status, text, as_json)
