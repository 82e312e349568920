"""Monitors a trainer's job threads, which Python cannot interrupt.

- A thread that outlives the cancellation of its job ends only with its process, which the supervisor then restarts.
- A plug-in that holds the GIL delays the trainer's polls. The leader must not take that for a lost machine. Only
  the supervisor can end such a call (`heartbeats.py`).
"""

import asyncio
import contextlib
import logging
import math
import signal
import time
from collections.abc import Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

from expunge.catalog import EnsembleDefinition
from expunge.protocol import Job
from expunge.services.trainer.heartbeats import WARM_UP_TIMEOUT_SECONDS, HeartbeatWriter
from expunge.training.context import JobContext

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 0.25
# The thread of a cancelled job may run for this long, or for the second time while it delays another ensemble's job.
CANCELLATION_TIMEOUT_SECONDS = 30
PREEMPTION_TIMEOUT_SECONDS = 5
# A shorter delay of a poll is far from the leader's timeout.
MIN_REPORTED_DELAY_SECONDS = 1.5


def is_plug_in(ensemble: EnsembleDefinition) -> bool:
    return ":" in ensemble.specification.model.name


def calls_plug_in(ensemble: EnsembleDefinition, job: Job) -> bool:
    return is_plug_in(ensemble) and job.kind in ("train", "audit")


@dataclass(slots=True)
class _JobThread:
    future: Future[Any]
    ensemble: EnsembleDefinition
    context: JobContext
    # Counted in checks, so that a pause of the process does not add to it.
    cancelled_seconds: float = 0


class JobWatchdog:
    def __init__(self, trainer_id: str) -> None:
        self._heartbeats = HeartbeatWriter(trainer_id)
        # A finished thread stays until the next poll, whose delay it may have caused.
        self._threads: list[_JobThread] = []
        self._check_time = time.monotonic()
        # How long the event loop has been blocked since the last poll.
        self._blocked_seconds = 0.0
        self._poll_delays: dict[int, float] = {}
        self._warm_up_deadline = -math.inf

    @contextlib.contextmanager
    def protect_warm_up(self, ensemble_id: int) -> Iterator[None]:
        """Defer every restart until the block ends, or for WARM_UP_TIMEOUT_SECONDS."""
        self._warm_up_deadline = time.monotonic() + WARM_UP_TIMEOUT_SECONDS
        self.write_heartbeat(ensemble_id)
        try:
            yield
        finally:
            self._warm_up_deadline = -math.inf
            self.write_heartbeat(ensemble_id)

    def add_thread(self, future: Future[Any], ensemble: EnsembleDefinition, context: JobContext) -> None:
        self._threads.append(_JobThread(future, ensemble, context))

    def write_heartbeat(self, starting_ensemble_id: int | None = None) -> None:
        """Name the ensemble of the oldest plug-in thread, since those of other ensembles wait for it."""
        threads = (item for item in self._list_running_threads() if calls_plug_in(item.ensemble, item.context.job))
        ensemble_id = next((thread.ensemble.id for thread in threads), starting_ensemble_id)
        self._heartbeats.write_heartbeat(ensemble_id, self._is_warming_up())

    def list_conflicting_threads(self, ensemble: EnsembleDefinition, job: Job) -> list[Future[Any]]:
        """Return the threads that must end before `job` starts.

        Plug-ins may share global state, such as a library's random generator. `check-model` shows that one instance
        is safe among threads, but says nothing about the instances of two ensembles.
        """
        if not calls_plug_in(ensemble, job):
            return []
        return [
            thread.future
            for thread in self._list_running_threads()
            if thread.ensemble.id != ensemble.id and calls_plug_in(thread.ensemble, thread.context.job)
        ]

    def measure_poll_delays(self) -> dict[int, float]:
        """Return `PollJobs.poll_delays`. Call this once for each poll."""
        self._add_blocked_time()
        if self._blocked_seconds >= MIN_REPORTED_DELAY_SECONDS:
            for ensemble_id in {thread.ensemble.id for thread in self._threads if is_plug_in(thread.ensemble)}:
                self._poll_delays[ensemble_id] = max(self._poll_delays.get(ensemble_id, 0), self._blocked_seconds)
        self._blocked_seconds = 0
        self._threads = self._list_running_threads()
        return dict(self._poll_delays)

    async def stop_on_stuck_thread(self, stop: asyncio.Event) -> None:
        # The time between SIGSTOP and SIGCONT is not a plug-in's. This handler runs before the event loop continues.
        signal.signal(signal.SIGCONT, self._reset_check_time)
        while not stop.is_set():
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            self._add_blocked_time()
            self.write_heartbeat()
            if self._is_warming_up():
                continue
            for thread in self._list_running_threads():
                thread.cancelled_seconds += CHECK_INTERVAL_SECONDS * thread.context.cancellation.is_set()
                if thread.cancelled_seconds > (timeout_seconds := self._get_timeout_seconds(thread)):
                    message = "restarting, because attempt %d still runs %g s after its cancellation"
                    logger.warning(message, thread.context.job.attempt_id, timeout_seconds)
                    stop.set()

    def _is_warming_up(self) -> bool:
        return time.monotonic() < self._warm_up_deadline

    def _list_running_threads(self) -> list[_JobThread]:
        return [thread for thread in self._threads if not thread.future.done()]

    def _get_timeout_seconds(self, thread: _JobThread) -> float:
        delays_other_ensemble = bool(self.list_conflicting_threads(thread.ensemble, thread.context.job))
        return PREEMPTION_TIMEOUT_SECONDS if delays_other_ensemble else CANCELLATION_TIMEOUT_SECONDS

    def _add_blocked_time(self) -> None:
        self._blocked_seconds += max(0, time.monotonic() - self._check_time - CHECK_INTERVAL_SECONDS)
        self._reset_check_time()

    def _reset_check_time(self, *_: object) -> None:
        self._check_time = time.monotonic()
