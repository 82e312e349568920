"""Finds out whether the ledger fails on the other controllers too. If so, a leader whose commands time out stays.

No controller can take over without the ledger, so a resignation would only stop the jobs and the fences as well
(journal/bugs/leader-resigns-for-a-slow-ledger.md).
"""

import asyncio
import math
import time
from collections.abc import Callable, Iterator

from expunge.api import Problem
from expunge.control.leader.term import LEDGER_TIMEOUT_SECONDS
from expunge.control.status.health import create_problem
from expunge.errors import UnavailableError
from expunge.protocol import Request
from expunge.storage.ledger.client import WATERMARK_KEY, Ledger
from expunge.storage.quorum_view import QuorumView
from expunge.transport.rpc import RpcPool

# The probes start once a command has waited for one interval.
PROBE_INTERVAL_SECONDS = 0.5
WRITE_TIMEOUT_SECONDS = 1
PROBE_TIMEOUT_SECONDS = 2


class ProbeLedgerWrite(Request[bool], frozen=True):
    """Return whether the controller could write to the ledger within WRITE_TIMEOUT_SECONDS."""


async def probe_ledger_write(ledger: Ledger) -> bool:
    """It writes the watermark that it has read, which changes nothing."""
    try:
        async with asyncio.timeout(WRITE_TIMEOUT_SECONDS):
            await ledger.merge_items(await ledger.read_items([WATERMARK_KEY]))
    except (UnavailableError, TimeoutError):
        return False
    return True


def list_ledger_problems(wait_seconds: float) -> Iterator[Problem]:
    """`wait_seconds` is the age of the leader's oldest unconfirmed ledger command."""
    if wait_seconds > LEDGER_TIMEOUT_SECONDS:
        yield create_problem(
            "ledger_failing",
            f"No majority of the ledger's nodes has confirmed a command for {wait_seconds:.0f} s, so erasures and"
            " ingest fail. Read ledger.log on the members of the quorum.",
        )


class LedgerOutageMonitor:
    def __init__(self, pool: RpcPool, view: QuorumView, node_name: str) -> None:
        self._pool = pool
        self._view = view
        self._node_name = node_name
        self._shared_failure_time = -math.inf

    def is_outage_shared(self) -> bool:
        """A command that was sent just before the end of an outage can still time out after it."""
        return time.monotonic() < self._shared_failure_time + LEDGER_TIMEOUT_SECONDS + PROBE_TIMEOUT_SECONDS

    async def run_probes(self, get_wait_seconds: Callable[[float], float]) -> None:
        """If no other controller answers, the leader may be cut off, so the outage counts as its own."""
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            if get_wait_seconds(time.monotonic()) >= PROBE_INTERVAL_SECONDS:
                peers = [node for node in self._view.get_quorum().members if node.name != self._node_name]
                results = await self._pool.call_nodes(peers, "controller", ProbeLedgerWrite(), PROBE_TIMEOUT_SECONDS)
                if (results or not peers) and not any(results.values()):
                    self._shared_failure_time = time.monotonic()
