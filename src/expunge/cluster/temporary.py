"""A real cluster on free ports of this machine, for the demo, tests and benchmarks."""

import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Literal, Self

from expunge.client.description import DESCRIPTION_FILE_NAME, ClusterDescription, read_description
from expunge.cluster.archive_location import TEMPORARY_ARCHIVE_NAME
from expunge.cluster.files import create_private_directory, open_private, write_private_file
from expunge.cluster.ports import reserve_ports
from expunge.config import Role
from expunge.errors import ExpungeError
from expunge.services.process_group import ProcessGroup

if TYPE_CHECKING:
    from expunge import Client

EXPUNGE_COMMAND = (sys.executable, "-m", "expunge")
START_TIMEOUT_SECONDS = 400.0
STOP_TIMEOUT_SECONDS = 60.0


class TemporaryCluster:
    """Runs `expunge up` as a subprocess, which ends with this process at the latest.

    `start` after `stop` resumes the cluster on the same ports. `config_text` may change in between, and `node_count`
    may grow by two.
    """

    def __init__(
        self,
        data_directory: Path,
        config_text: str = "",
        node_count: int = 3,
        metadata: Literal["sqlite", "etcd"] = "sqlite",
        zone_count: int | None = None,
    ) -> None:
        self.data_directory = data_directory
        self.config_text = config_text
        self.node_count = node_count
        self.metadata = metadata
        self.zone_count = zone_count
        self.log_path = data_directory / "supervisor.log"
        self.supervisor: subprocess.Popen[bytes] | None = None
        self._reservations = ExitStack()
        self.base_port = reserve_ports(node_count + 2, self._reservations)
        self._group: ProcessGroup | None = None

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def start(self, *flags: str) -> None:
        """Run `up` with `flags`. Return when every process is listening, or raise ExpungeError with its output."""
        self.stop()
        create_private_directory(self.data_directory / TEMPORARY_ARCHIVE_NAME)
        config_path = self.data_directory / "config.toml"
        write_private_file(config_path, self.config_text.encode(), is_durable=False)
        description_path = self.data_directory / DESCRIPTION_FILE_NAME
        description_path.unlink(missing_ok=True)
        command = [*EXPUNGE_COMMAND, "up", "--data-directory", str(self.data_directory), "--config", str(config_path)]
        command += ["--nodes", str(self.node_count), "--metadata", self.metadata, "--base-port", str(self.base_port)]
        command += ["--zones", str(self.zone_count), *flags] if self.zone_count else flags
        self._group = ProcessGroup()
        with open(self.log_path, "ab", opener=open_private) as log_file:
            self.supervisor = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, process_group=self._group.id
            )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not description_path.exists():
            if self.supervisor.poll() is not None or time.monotonic() > deadline:
                self.stop()
                raise ExpungeError(f"the cluster did not start:\n{self.log_path.read_text(errors='replace')[-5000:]}")
            time.sleep(0.02)

    def stop(self) -> None:
        """Stop the processes in order, and keep the data and the ports."""
        if self.supervisor is None or self._group is None:
            return
        try:
            self.supervisor.terminate()
            self.supervisor.wait(STOP_TIMEOUT_SECONDS)
        finally:
            self._group.kill_members()
            self.supervisor.wait()

    def close(self) -> None:
        """Stop the processes and release the ports. The caller owns `data_directory`."""
        with self._reservations:
            self.stop()

    def read_description(self) -> ClusterDescription:
        return read_description(self.data_directory)

    def create_client(self) -> "Client":
        from expunge import Client

        description = self.read_description()
        return Client(description.gateway_urls, token=description.token, ca_file=description.ca_file)

    def signal_processes(
        self, signal_number: int | signal.Signals, node: str | None = None, role: Role | None = None
    ) -> list[int]:
        """Signal the processes of `node` ("node-0") and `role`, where None means any, and return their pids."""
        description = self.read_description()
        pids = [
            process.pid
            for process in (
                *description.processes,
                *((*description.grantors, *description.agents) if role is None else ()),
            )
            if node in (None, process.node) and role in (None, process.role)
        ]
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        return pids
