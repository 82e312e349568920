"""Lets a supervisor end a trainer whose plug-in holds the GIL, and so blocks the trainer's own watchdog.

A trainer writes heartbeats to a pipe while it calls a plug-in. If they stop, the leader decides whether it restarts.
"""

import logging
import os
import signal
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

import msgspec
import psutil

from expunge.errors import ExpungeError
from expunge.formats import Message
from expunge.protocol import ReportBlockedTrainer
from expunge.services.leader_client import LeaderCaller

logger = logging.getLogger(__name__)

# A supervisor passes the pipe's descriptor to its trainers in this environment variable.
DESCRIPTOR_VARIABLE = "_EXPUNGE_HEARTBEAT_DESCRIPTOR"
MONITOR_INTERVAL_SECONDS = 1
MIN_BLOCKED_SECONDS = 5
# A restart would only repeat a plug-in's warm-up, so none interrupts it for this long.
WARM_UP_TIMEOUT_SECONDS = 120
LEADER_TIMEOUT_SECONDS = 2


class _Heartbeat(Message, frozen=True):
    pid: int
    trainer_id: str
    # None once the trainer calls no plug-in.
    ensemble_id: int | None
    min_blocked_seconds: float


class HeartbeatWriter:
    def __init__(self, trainer_id: str) -> None:
        self._trainer_id = trainer_id
        self._descriptor = os.environ.pop(DESCRIPTOR_VARIABLE, None)
        self._was_idle = True

    def write_heartbeat(self, ensemble_id: int | None, is_warming_up: bool) -> None:
        """The write is atomic, because it is shorter than PIPE_BUF. It is skipped if the pipe is full."""
        if self._descriptor is not None and not (ensemble_id is None and self._was_idle):
            with suppress(OSError):
                seconds = WARM_UP_TIMEOUT_SECONDS if is_warming_up else MIN_BLOCKED_SECONDS
                heartbeat = _Heartbeat(os.getpid(), self._trainer_id, ensemble_id, seconds)
                os.write(int(self._descriptor), msgspec.json.encode(heartbeat) + b"\n")
                self._was_idle = ensemble_id is None


class HeartbeatMonitor:
    def __init__(self, is_running_child: Callable[[int], bool]) -> None:
        self._is_running_child = is_running_child
        read_descriptor, self.write_descriptor = os.pipe()
        for descriptor in (read_descriptor, self.write_descriptor):
            os.set_blocking(descriptor, False)
        self._pipe = os.fdopen(read_descriptor, "rb", buffering=0)
        # By pid. The time is counted in calls of `read_heartbeats`, so that a pause of the machine does not add to it.
        self._heartbeats: dict[int, _Heartbeat] = {}
        self._blocked_seconds: Counter[int] = Counter()

    def close(self) -> None:
        self._pipe.close()
        os.close(self.write_descriptor)

    def read_heartbeats(self) -> dict[int, ReportBlockedTrainer]:
        """Return a report for the pid of each blocked trainer. Call this every MONITOR_INTERVAL_SECONDS."""
        self._blocked_seconds.update({pid: MONITOR_INTERVAL_SECONDS for pid in self._heartbeats if not _is_paused(pid)})
        self._drain_pipe()
        return {
            pid: ReportBlockedTrainer(heartbeat.trainer_id, heartbeat.ensemble_id, self._blocked_seconds[pid])
            for pid, heartbeat in self._heartbeats.items()
            if heartbeat.ensemble_id is not None and self._blocked_seconds[pid] >= heartbeat.min_blocked_seconds
        }

    async def restart_blocked_trainers(self, leader: LeaderCaller, reports: dict[int, ReportBlockedTrainer]) -> None:
        with suppress(ExpungeError, ProcessLookupError):
            for pid, report in reports.items():
                should_restart = await leader.call(report, LEADER_TIMEOUT_SECONDS)
                self._drain_pipe()
                if should_restart and self._blocked_seconds[pid]:
                    logger.warning("restarting %s, whose cancelled job still holds the GIL", report.trainer_id)
                    os.kill(pid, signal.SIGKILL)

    def _drain_pipe(self) -> None:
        for line in (self._pipe.read() or b"").splitlines():
            heartbeat = msgspec.json.decode(line, type=_Heartbeat)
            self._heartbeats[heartbeat.pid], self._blocked_seconds[heartbeat.pid] = heartbeat, 0
        for pid, heartbeat in list(self._heartbeats.items()):
            if heartbeat.ensemble_id is None or not self._is_running_child(pid):
                del self._heartbeats[pid], self._blocked_seconds[pid]


def _is_paused(pid: int) -> bool:
    with suppress(psutil.Error):
        return psutil.Process(pid).status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
    return False
