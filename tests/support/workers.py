"""Runs `expunge worker`, or a program that starts it, in its own process group and directory."""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from expunge.cluster.temporary import EXPUNGE_COMMAND
from expunge.services.process_group import ProcessGroup


class WorkerProcess(subprocess.Popen):
    def read_announcement(self) -> dict[str, Any]:
        return json.loads(self.stdout.readline())

    def signal_group(self, signal_number: int) -> None:
        os.killpg(os.getpgid(self.pid), signal_number)


@contextlib.contextmanager
def run_worker(
    directory: Path, variables: dict[str, str], *flags: str, command=(*EXPUNGE_COMMAND, "worker", "--json")
) -> Iterator[WorkerProcess]:
    directory.mkdir(exist_ok=True)
    environment = os.environ | variables | {"HOME": str(directory), "TMPDIR": str(directory)}
    group = ProcessGroup()
    with WorkerProcess(
        [*command, *flags], env=environment, cwd=directory, stdout=subprocess.PIPE, process_group=group.id
    ) as process:
        try:
            yield process
        finally:
            os.killpg(group.id, signal.SIGKILL)
            group.kill_members()
