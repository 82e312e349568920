"""Crashes between the steps of a purge in place. Only segments of a run with `--padding-bytes` are purged that way."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from faults.history import RECOVERY_TIMEOUT_SECONDS
from faults.injection import FaultKind, Target, crash_at_point, discard_unsynced_writes

# The steps of one tuple are armed together, because a store replays the page log right after its crash.
KILLED_STEPS = (
    ("base_link-after",),
    ("overlay_write-after",),
    ("page_log_write-before",),
    ("base_clearing-before",),
    ("page_log_replay-after", "base_clearing-after"),
)
POWER_LOSS_STEPS = ("overlay_write-after", "page_log_write-after", "base_clearing-after")


@asynccontextmanager
async def kill_in_purge(target: Target) -> AsyncIterator[str]:
    """Kill the first store that reaches each step."""

    async def kill_store(step: str) -> str:
        async with crash_at_point(step, "kill", target, RECOVERY_TIMEOUT_SECONDS) as detail:
            return detail

    yield ", ".join([detail for steps in KILLED_STEPS for detail in await asyncio.gather(*map(kill_store, steps))])


@asynccontextmanager
async def cut_power_in_purge(step: str, target: Target) -> AsyncIterator[str]:
    """All nodes lose their unsynced writes while one store is frozen at `step`."""
    async with crash_at_point(step, "freeze", target, RECOVERY_TIMEOUT_SECONDS) as detail:
        await asyncio.gather(*(node.kill() for node in target.cluster.nodes))
    await discard_unsynced_writes(target.cluster.nodes)
    yield detail
    target.cluster.start_nodes(target.cluster.nodes)


_define_kind = partial(FaultKind, weight=1, lease_counts=(0, 0), is_exclusive=True)

PURGE_KINDS = {
    "kill_in_purge": _define_kind(kill_in_purge, reports_impairment=True),
    **{
        f"cut_power_after_{step.removesuffix('-after')}": _define_kind(
            partial(cut_power_in_purge, step), needs_namespaces=True
        )
        for step in POWER_LOSS_STEPS
    },
}
