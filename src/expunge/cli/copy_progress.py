"""Waits until the members have the copies of a removed node, and shows the progress."""

import sys
import time

from expunge.api import ClusterStatus, Problem
from expunge.cli.commands.status import HEALTH_POLL_SECONDS, fetch_problems, format_problems
from expunge.client.sync_client import Client
from expunge.errors import InvalidInputError, UnavailableError

PROGRESS_INTERVAL_SECONDS = 2
# A new leader has yet to learn which copies are missing.
_COPYING_CODES = ("node_draining", "copies_missing", "objects_lost", "new_leader")


def check_wait_seconds(wait_seconds: float) -> None:
    if not wait_seconds >= 0:
        raise InvalidInputError(f"--wait-seconds must be at least 0, not {wait_seconds}")


def wait_for_copies(
    client: Client, name: str, deadline: float, *, counts_down_nodes: bool, awaits_quorum: bool = False
) -> ClusterStatus:
    """With `counts_down_nodes`, also wait until the running nodes have the copies of those that are down."""
    print(f"Waiting until the members have the copies of {name}.", file=sys.stderr)
    last_line, last_line_time = "", time.monotonic()
    while True:
        status, problems = fetch_problems(client)
        changes = [problem for problem in problems if awaits_quorum and problem.code == "quorum_changing"]
        if not (problems := select_copying_problems(status, problems, counts_down_nodes) + changes) and status:
            return status
        if time.monotonic() >= deadline:
            raise UnavailableError(
                f"the removal of {name} continues, and its copies are not all made within --wait-seconds. Delete no"
                f" disk while `expunge status` shows one of these: {format_problems(problems)}"
            )
        line = _format_progress(status, problems)
        if line != last_line and (not last_line or time.monotonic() >= last_line_time + PROGRESS_INTERVAL_SECONDS):
            print(line, file=sys.stderr)
            last_line, last_line_time = line, time.monotonic()
        time.sleep(HEALTH_POLL_SECONDS)


def select_copying_problems(
    status: ClusterStatus | None, problems: list[Problem], counts_down_nodes: bool
) -> list[Problem]:
    if status is None:
        return problems
    has_unrepaired_node = any(node.missing_copy_count and not node.is_store_up for node in status.nodes)
    codes = (*_COPYING_CODES, "store_down") if counts_down_nodes and has_unrepaired_node else _COPYING_CODES
    return [problem for problem in problems if problem.code in codes]


def _format_progress(status: ClusterStatus | None, problems: list[Problem]) -> str:
    missing_count = sum(node.missing_copy_count for node in status.nodes) if status else 0
    sentences = [f"At least {missing_count:,} copies remain to be made."] if missing_count else []
    return " ".join(sentences + [problem.message for problem in problems if problem.code != "copies_missing"])
