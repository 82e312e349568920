"""One supervised process: its command, its log file and its restarts."""

import asyncio
import logging
import os
import shutil
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from expunge.cluster.files import create_private_directory, open_private
from expunge.cluster.ports import has_listening_socket, is_listening, list_services
from expunge.config import ProcessSettings
from expunge.services.trainer.heartbeats import DESCRIPTOR_VARIABLE

logger = logging.getLogger(__name__)

RESTART_DELAY_SECONDS = 1.0
MAX_LOG_BYTES = 8 * 1024**2
TRAINER_NICENESS = 19
# Parallelism comes from processes. Thread pools would oversubscribe the cores, and can change a plug-in's weights.
THREAD_COUNT_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS")
# By default glibc returns each freed object buffer to the kernel, and the next one costs a page fault every 4 KiB.
_ALLOCATOR_VARIABLES = {"MALLOC_MMAP_THRESHOLD_": str(8 * 1024**2), "MALLOC_TRIM_THRESHOLD_": str(32 * 1024**2)}
# A job frees its whole shard at once. One arena lets the next job reuse those pages, whichever thread runs it.
_TRAINER_ALLOCATOR_VARIABLES = {"MALLOC_TRIM_THRESHOLD_": str(160 * 1024**2), "MALLOC_ARENA_MAX": "1"}


class SupervisedProcess:
    """Runs one role. Nothing is kept open in the node's directory, which may be replaced while the process is dead."""

    stop_timeout_seconds = 10.0

    def __init__(
        self,
        settings: ProcessSettings,
        group_id: int,
        on_pid_change: Callable[[], None],
        heartbeat_descriptor: int | None = None,
    ) -> None:
        self.settings = settings
        has_replicas = settings.role in ("trainer", "predictor")
        file_stem = f"{settings.role}-{settings.process_index}" if has_replicas else settings.role
        self.name = f"{settings.node.name}/{file_stem}"
        self.log_path = Path(settings.node_directory) / "logs" / f"{file_stem}.log"
        # Exits with an error status, as opposed to a signal.
        self.failure_count = 0
        self._group_id = group_id
        self._heartbeat_descriptor = heartbeat_descriptor
        self._on_pid_change = on_pid_change
        self._process: asyncio.subprocess.Process | None = None

    def get_pid(self) -> int | None:
        """Return the pid, or None while the process is dead."""
        return self._process.pid if self._process and self._process.returncode is None else None

    async def run_with_restarts(self) -> None:
        """Keep the process running until this task is cancelled, which leaves the process to `stop`."""
        while True:
            try:
                exit_status = await self._run_once()
                self.failure_count += exit_status > 0
                logger.warning(
                    "%s ended with status %d and will restart; see %s", self.name, exit_status, self.log_path
                )
            except OSError as error:
                self.failure_count += 1
                logger.error("cannot start %s: %s", self.name, error)
            self._on_pid_change()
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    async def stop(self) -> None:
        """Let the process drain, and kill it after `stop_timeout_seconds`."""
        if self._process is None:
            return
        self.send_signal(signal.SIGTERM)
        self.send_signal(signal.SIGCONT)
        try:
            await asyncio.wait_for(self._process.wait(), self.stop_timeout_seconds)
        except TimeoutError:
            logger.warning("%s did not stop within %g s and is killed", self.name, self.stop_timeout_seconds)
            self.send_signal(signal.SIGKILL)
            await self._process.wait()

    def send_signal(self, signal_number: int) -> None:
        if pid := self.get_pid():
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    async def is_listening(self) -> bool:
        node, pid = self.settings.node, self.get_pid()
        for service in list_services(self.settings)[:1]:
            if pid is None or not await is_listening(node, service):
                return False
            # Another program may have taken the port since the supervisor found it free.
            if not await asyncio.to_thread(has_listening_socket, pid, node.get_port(service)):
                return False
        return self.get_pid() is not None

    def rotate_log(self) -> None:
        """Move a log over MAX_LOG_BYTES to `*.log.1`. The process appends, so it continues in the truncated file."""
        with suppress(OSError):
            if self.get_pid() and self.log_path.stat().st_size > MAX_LOG_BYTES:
                try:
                    shutil.copy(self.log_path, self.log_path.with_suffix(".log.1"))
                finally:
                    os.truncate(self.log_path, 0)

    def read_log_tail(self, start_offset: int = 0, byte_count: int = 3000) -> str:
        with suppress(OSError), self.log_path.open("rb") as file:
            file.seek(max(start_offset, file.seek(0, os.SEEK_END) - byte_count))
            return file.read().decode(errors="replace")
        return ""

    async def _run_once(self) -> int:
        command = [sys.executable, "-m", "expunge.services.main", self.name]
        environment = os.environ | dict.fromkeys(THREAD_COUNT_VARIABLES, "1")
        if self.settings.role == "trainer":
            environment = _TRAINER_ALLOCATOR_VARIABLES | environment
        if self.settings.role in ("trainer", "store", "ledger", "reducer", "predictor"):
            environment = _ALLOCATOR_VARIABLES | environment
        if self._heartbeat_descriptor is not None:
            environment[DESCRIPTOR_VARIABLE] = str(self._heartbeat_descriptor)
        process = await self._spawn(command, environment)
        if self.settings.role == "trainer":
            # The process starts no thread before it has read its settings, so every thread inherits the priority.
            with suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, process.pid, TRAINER_NICENESS)
                if sys.platform == "linux" and self.settings.config.training.idle_priority:
                    os.sched_setscheduler(process.pid, os.SCHED_IDLE, os.sched_param(0))
        assert process.stdin is not None
        process.stdin.write(msgspec.json.encode(self.settings) + b"\n")
        return await process.wait()

    async def _spawn(self, command: list[str], environment: dict[str, str]) -> asyncio.subprocess.Process:
        create_private_directory(self.log_path.parent)
        with open(self.log_path, "ab", opener=open_private) as log_file:
            self._process = await asyncio.create_subprocess_exec(
                *command,
                env=environment,
                stdin=asyncio.subprocess.PIPE,
                stdout=log_file,
                stderr=log_file,
                process_group=self._group_id,
                pass_fds=() if self._heartbeat_descriptor is None else (self._heartbeat_descriptor,),
                umask=0o077,
            )
        self._on_pid_change()
        return self._process
