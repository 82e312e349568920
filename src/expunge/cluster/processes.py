"""One supervised process: its command, its log file and its restarts."""

import asyncio
import logging
import os
import shutil
import signal
import sys
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from expunge.catalog import create_built_in_specification, is_plug_in
from expunge.cluster.deployment import Deployment
from expunge.cluster.files import create_private_directory, open_private
from expunge.cluster.fork_server import Launch, Preload
from expunge.cluster.launcher import ForkedProcess, Launcher
from expunge.cluster.ports import list_services
from expunge.config import Config, ProcessSettings, TrainingSpecification
from expunge.models.memory_files import create_memory_descriptor
from expunge.transport.secrets_file import get_secrets
from expunge.transport.tls_identity import list_credentials

logger = logging.getLogger(__name__)

RESTART_DELAY_SECONDS = 1.0
MAX_LOG_BYTES = 8 * 1024**2


def create_launcher(deployment: Deployment) -> Launcher:
    """Return a launcher that preloads the modules and the kernels that the processes of `deployment` need."""
    roles, config = {settings.role for settings in deployment.list_processes()} - {"etcd"}, deployment.config
    module_names = ["expunge.cluster.role_process", *(f"expunge.services.{role}.server" for role in sorted(roles))]
    module_names.append("encodings.idna")  # Each process would import it for its first socket.
    if "controller" in roles and config.cluster.metadata == "etcd":
        module_names.append("expunge.storage.metadata.etcd_metadata")
    needs_kernels = not roles.isdisjoint({"gateway", "predictor", "trainer"})
    return Launcher(Preload(tuple(module_names), get_kernel_specification(config) if needs_kernels else None))


def get_kernel_specification(config: Config) -> TrainingSpecification:
    """Return the specification whose kernels a process loads before it forks, which is never that of a plug-in."""
    specification = config.get_specification()
    return create_built_in_specification(specification) if is_plug_in(specification) else specification


class SupervisedProcess(ABC):
    """Nothing is kept open in the node's directory, which may be replaced while the process is dead."""

    stop_timeout_seconds = 10.0

    def __init__(self, settings: ProcessSettings, group_id: int, on_pid_change: Callable[[], None]) -> None:
        self.settings = settings
        has_replicas = settings.role in ("trainer", "predictor")
        file_stem = f"{settings.role}-{settings.process_index}" if has_replicas else settings.role
        self.name = f"{settings.node.name}/{file_stem}"
        self.log_path = Path(settings.node_directory) / "logs" / f"{file_stem}.log"
        # Exits with an error status, as opposed to a signal.
        self.failure_count = 0
        self._group_id = group_id
        self._on_pid_change = on_pid_change
        self._process: asyncio.subprocess.Process | ForkedProcess | None = None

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

    @abstractmethod
    async def is_listening(self) -> bool:
        """Return whether this process, and not another program, listens on the port of its role."""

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

    @abstractmethod
    async def _run_once(self) -> int:
        """Start the process, and return its exit status."""

    def _open_log(self) -> BinaryIO:
        create_private_directory(self.log_path.parent)
        return open(self.log_path, "ab", opener=open_private)


class SupervisedRole(SupervisedProcess):
    """Runs one of Expunge's own roles."""

    def __init__(
        self,
        settings: ProcessSettings,
        group_id: int,
        on_pid_change: Callable[[], None],
        launcher: Launcher,
    ) -> None:
        super().__init__(settings, group_id, on_pid_change)
        self._launcher = launcher
        self._port_reports: set[bytes] = set()
        # Only the processes of this object share it, so they all have the same settings (`supervisor_memory.py`).
        self._memory_descriptor: int | None = None
        if settings.role == "grantor" and sys.platform == "linux":
            self._memory_descriptor = create_memory_descriptor("expunge-grantor")
            weakref.finalize(self, os.close, self._memory_descriptor)

    async def is_listening(self) -> bool:
        reports = {b"%d\n" % self.settings.node.get_port(service) for service in list_services(self.settings)[:1]}
        return self.get_pid() is not None and reports <= self._port_reports

    async def _run_once(self) -> int:
        entry_point = "expunge.cluster.role_process:run_supervised_role"
        launch = Launch(entry_point, self.name, self._group_id)
        self._port_reports.clear()
        # The files may be invalid by now, and the new process then needs their last valid content.
        credentials = list_credentials(self.settings.config.cluster)
        settings = msgspec.structs.replace(self.settings, secrets=get_secrets(self.settings), credentials=credentials)
        with self._open_log() as log_file:
            self._process = process = await self._launcher.start_process(
                launch, msgspec.json.encode(settings), log_file.fileno(), self._memory_descriptor
            )
        self._on_pid_change()
        # The channel is reset if the process was killed before it had read its settings.
        with suppress(ConnectionError):
            async for line in process.channel:
                self._port_reports.add(line)
        return await process.wait()
