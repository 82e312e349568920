"""An operator replaces the served ensemble under the workload, and a crash races with each step."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial

from expunge.errors import EnsembleBusyError, NotFoundError, UnavailableError
from faults.cluster import signal_processes
from faults.injection import FaultKind, Target
from faults.layouts import LAYOUT_PREFIXES, create_ensemble_config

_RETRY_DELAY_SECONDS = 0.2


async def _run_with_crash(target: Target, step: Callable[[], Awaitable[object]], max_delay_seconds: float) -> str:
    """Repeat `step` until it succeeds, kill the leader or another process meanwhile, and return the role of that."""
    role = target.generator.choice(["controller", "controller", "trainer", "predictor", "gateway", "store"])
    leader_node = target.get_leader_node()

    async def repeat_step() -> None:
        while True:
            with contextlib.suppress(UnavailableError, EnsembleBusyError):
                await step()
                return
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def kill_processes() -> None:
        await asyncio.sleep(target.generator.uniform(0, max_delay_seconds))
        signal_processes((leader_node if role == "controller" else target.node).list_processes(role), signal.SIGKILL)

    await target.workload.wait_for("a change of the ensembles", asyncio.gather(repeat_step(), kill_processes()))
    return role


@asynccontextmanager
async def replace_ensemble(target: Target) -> AsyncIterator[str]:
    """The previous ensemble stays until the next such fault, so that the faults in between meet two ensembles."""
    sdk, details = target.workload.clients.sdk, []
    status = await sdk.get_status()
    prefix = next(prefix for prefix in LAYOUT_PREFIXES if not status.ensemble.startswith(prefix))
    name = f"{prefix}-{status.version}"

    async def delete_ensemble(old_name: str) -> None:
        with contextlib.suppress(NotFoundError):  # A crash took the reply to an earlier attempt.
            await sdk.delete_ensemble(old_name)

    for ensemble in status.ensembles:
        if ensemble.state != "promoted":
            details.append(
                f"{await _run_with_crash(target, partial(delete_ensemble, ensemble.name), 0.05)} in a deletion"
            )
    for description, step, max_delay_seconds in (
        ("the creation", partial(sdk.create_ensemble, name, create_ensemble_config(target.cluster.config, name)), 3),
        ("the build", partial(sdk.wait_until_built, name), 1),
        ("the promotion", partial(sdk.promote_ensemble, name), 0.05),
    ):
        details.append(f"{await _run_with_crash(target, step, max_delay_seconds)} in {description}")
    yield f"{name}, killing {', '.join(details)}"


ENSEMBLE_KINDS = {"replace_ensemble": FaultKind(replace_ensemble, 15, (1, 2), is_exclusive=True)}
