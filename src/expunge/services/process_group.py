"""A process group whose members cannot outlive the process that created it."""

import subprocess
from typing import Self

# The guard blocks until the pipe from its parent closes, which the kernel does even after SIGKILL. It then sends
# SIGKILL to its own group, which also ends members that are stopped or that do not read their standard input.
_GUARD_SCRIPT = 'trap "" HUP INT TERM; read line; kill -s KILL 0'


class ProcessGroup:
    """Start members with `process_group=group.id`. They get no signal from the terminal."""

    def __init__(self) -> None:
        self._guard = subprocess.Popen(
            ["/bin/sh", "-c", _GUARD_SCRIPT, "expunge-guard"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            process_group=0,
        )
        self.id = self._guard.pid

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.kill_members()

    def kill_members(self) -> None:
        if self._guard.returncode is None:
            self._guard.communicate()
