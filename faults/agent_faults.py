"""Faults of the nodes' agents. Their callers do without them, so none excuses a failed prediction."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from signal import SIGCONT, SIGKILL, SIGSTOP, Signals

from faults.cluster import signal_processes
from faults.injection import FaultKind, FaultMissedError, Target


@asynccontextmanager
async def signal_agents(signal_number: Signals, target: Target) -> AsyncIterator[str]:
    """Signal the agent of the target's node or, one time in three, those of all nodes, and start a wave."""
    is_all = target.generator.random() < 1 / 3
    if not (processes := (target.cluster if is_all else target.node).list_processes("agent")):
        raise FaultMissedError
    signal_processes(processes, signal_number)
    target.workload.start_wave()
    try:
        yield "and every other" if is_all else ""
    finally:
        signal_processes(processes, SIGCONT)


AGENT_KINDS = {
    "kill_agent": FaultKind(partial(signal_agents, SIGKILL), 10, (0, 1), reports_impairment=True),
    "freeze_agent": FaultKind(partial(signal_agents, SIGSTOP), 10, reports_impairment=True),
}
