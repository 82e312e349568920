"""Starts processes as forks of one preloaded server (`fork_server.py`), in milliseconds and with shared memory.

The processes do not depend on the server once they run. If it is killed, the next start replaces it.
"""

import asyncio
import os
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from typing import Self

import msgspec
import psutil

from expunge.cluster.fork_server import Launch, Preload
from expunge.services.process_group import ProcessGroup

POLL_SECONDS = 0.5
# Parallelism comes from processes. Thread pools would oversubscribe the cores, and can change a plug-in's weights.
THREAD_COUNT_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS")
_SERVER_VARIABLES = {
    **dict.fromkeys(THREAD_COUNT_VARIABLES, "1"),
    # Importing Arrow would start a thread for jemalloc, which is not the allocator of its default pool.
    "JE_ARROW_MALLOC_CONF": "background_thread:false",
    # setproctitle would overwrite the environment that /proc shows.
    "SPT_NOENV": "1",
}


class ForkedProcess:
    """Has the `pid`, `returncode` and `wait` of `asyncio.subprocess.Process`."""

    def __init__(self, pid: int, status: asyncio.StreamReader, channel: asyncio.StreamReader, writers: ExitStack):
        self.pid = pid
        self.returncode: int | None = None
        # What the process writes to its standard input, which is a socket.
        self.channel = channel
        self._process: psutil.Process | None = None
        with suppress(psutil.NoSuchProcess):
            self._process = psutil.Process(pid)
        self._exit = asyncio.create_task(self._watch_exit(status, writers))

    async def wait(self) -> int:
        return await asyncio.shield(self._exit)

    async def _watch_exit(self, status: asyncio.StreamReader, writers: ExitStack) -> int:
        """A server that is dead or frozen reports no status, and an exit then counts as a kill."""
        with writers:
            await self._wait_for_exit_notification()
            while self.returncode is None:
                has_exited = self._has_exited()
                with suppress(TimeoutError):
                    async with asyncio.timeout(POLL_SECONDS):
                        if line := await status.readline():
                            self.returncode = int(line)
                        elif not has_exited:
                            await asyncio.Future()
                if self.returncode is None and has_exited:
                    self.returncode = -signal.SIGKILL
        return self.returncode

    async def _wait_for_exit_notification(self) -> None:
        """Return at once on a system without process descriptors, where the caller polls."""
        if sys.platform == "linux" and hasattr(os, "pidfd_open"):
            with suppress(OSError), ExitStack() as resources:
                descriptor, loop, has_exited = os.pidfd_open(self.pid), asyncio.get_running_loop(), asyncio.Event()
                resources.callback(os.close, descriptor)
                loop.add_reader(descriptor, has_exited.set)
                resources.callback(loop.remove_reader, descriptor)
                await has_exited.wait()

    def _has_exited(self) -> bool:
        with suppress(psutil.NoSuchProcess):
            if self._process is not None and self._process.is_running():
                return bool(self._process.status() == psutil.STATUS_ZOMBIE and self._process.num_threads() <= 1)
        return True


class Launcher:
    """The server starts at the first use, with the environment of that time. Any event loop may use one launcher."""

    def __init__(self, preload: Preload) -> None:
        self._preload = preload
        self._server: subprocess.Popen[bytes] | None = None
        self._resources = ExitStack()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """End the server. Its children have joined other process groups, and keep running."""
        self._resources.close()
        if self._server is not None:
            self._server.wait()
            self._server = None

    async def start_process(
        self, launch: Launch, input_line: bytes, output_descriptor: int, memory_descriptor: int | None = None
    ) -> ForkedProcess:
        """Run `launch` with `input_line` on its standard input, which stays open until it exits, or raise OSError."""
        if self._server is None or self._server.poll() is not None:
            self._start_server()
        with ExitStack() as writers:
            with ExitStack() as remote_ends:
                status, _, remote_status = await _open_channel(writers, remote_ends)
                channel, channel_writer, remote_channel = await _open_channel(writers, remote_ends)
                request = [remote_status, remote_channel, output_descriptor]
                request += [] if memory_descriptor is None else [memory_descriptor]
                socket.send_fds(self._requests, [b"\n"], request)
            if not (pid_line := await self._read_pid_line(status)):
                raise ChildProcessError(f"the fork server ended before it started {launch.label}")
            # A child whose start is cancelled before this line finds its input closed, and exits.
            channel_writer.write(msgspec.json.encode(launch) + b"\n" + input_line + b"\n")
            return ForkedProcess(int(pid_line), status, channel, writers.pop_all())

    async def _read_pid_line(self, status: asyncio.StreamReader) -> bytes:
        """A timeout cannot tell a frozen server from one that compiles the kernels, so this resumes it instead."""
        while True:
            if self._server is not None:
                self._server.send_signal(signal.SIGCONT)
            with suppress(TimeoutError):
                async with asyncio.timeout(POLL_SECONDS):
                    return await status.readline()

    def _start_server(self) -> None:
        self.close()
        group = self._resources.enter_context(ProcessGroup())
        self._requests, remote_end = socket.socketpair()
        self._resources.enter_context(self._requests)
        with remote_end:
            self._server = subprocess.Popen(
                [sys.executable, "-m", "expunge.cluster.fork_server", msgspec.json.encode(self._preload).decode()],
                env=os.environ | _SERVER_VARIABLES,
                stdin=remote_end.fileno(),
                stdout=subprocess.DEVNULL,
                process_group=group.id,
            )


async def _open_channel(
    writers: ExitStack, remote_ends: ExitStack
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter, int]:
    """Return the streams of one end of a new socket pair, and the descriptor of the other end."""
    local_end, remote_end = socket.socketpair()
    remote_ends.enter_context(remote_end)
    reader, writer = await asyncio.open_connection(sock=local_end)
    writers.callback(writer.close)
    return reader, writer, remote_end.fileno()
