"""The parent's side of a plug-in's process (`child.py`). Nothing that it receives can make it import the plug-in."""

import asyncio
import contextlib
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import msgspec

from expunge.catalog import ModelFingerprint
from expunge.config import TrainingSpecification
from expunge.errors import ExpungeError, InvalidInputError
from expunge.models.check_results import KILLED_STATUSES
from expunge.models.weights import Buffer
from expunge.services.plug_ins.channel import Channel, SharedBuffers
from expunge.services.process_group import ProcessGroup

logger = logging.getLogger(__name__)


class Failure(NamedTuple):
    type_name: str
    # Only that of an ExpungeError.
    message: str | None
    stack: str


class PlugInError(ExpungeError):
    """The plug-in has raised an exception of its own, or its process has ended."""


class ProcessKilledError(PlugInError):
    """A signal from outside has ended the process, which says nothing about the plug-in."""


class LoadTimeoutError(PlugInError):
    pass


class LoadedModel(NamedTuple):
    version: str
    fingerprint: ModelFingerprint


class PlugInProcess:
    """The process and its descendants end with `close`, and with this process. One thread at a time may call it."""

    def __init__(self, module_name: str = "expunge.services.plug_ins.child") -> None:
        connection, child_connection = socket.socketpair()
        self._channel = Channel(connection)
        self._is_killed = False
        group = ProcessGroup()
        try:
            with child_connection:
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-m", module_name],
                    stdin=child_connection.fileno(),
                    env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
                    process_group=group.id,
                )
        except BaseException:
            group.kill_members()
            raise
        # These threads may wait for ever, so they come from no shared pool. They end when this object is collected.
        self._executor = ThreadPoolExecutor(2, "plug-in")
        self._exit = self._executor.submit(_wait_for_exit, self._process, group)

    def is_running(self) -> bool:
        return not self._is_killed and not self._exit.done()

    def close(self) -> None:
        """Kill the process, and return at once."""
        self._is_killed = True
        self._process.kill()

    async def load_model(self, specification: TrainingSpecification, timeout_seconds: float) -> LoadedModel:
        """This must be the first call."""
        try:
            async with asyncio.timeout(timeout_seconds):
                result = await self.call_in_thread("load_model", [msgspec.json.encode(specification)])
        except TimeoutError:
            raise LoadTimeoutError(f"the plug-in did not load within {timeout_seconds:g} s") from None
        return msgspec.convert(result, LoadedModel)

    async def call_in_thread(self, name: str, parts: Sequence[Buffer] = ()) -> Any:
        """A failure or a cancellation kills the process."""
        try:
            result, _ = await asyncio.wrap_future(self._executor.submit(self.call, [name], parts, SharedBuffers()))
        except BaseException:
            self.close()
            raise
        return result

    def call(self, request: list[Any], parts: Sequence[Buffer], buffers: SharedBuffers) -> tuple[Any, memoryview]:
        """Return the result and the payload of the reply. Raises InvalidInputError or PlugInError."""
        with self._close_on_error():
            mapping = self._channel.send_message(request, parts, buffers)
            (failure, result), payload = self._channel.receive_message(buffers)
            del mapping
        if failure is None:
            return result, payload
        type_name, message, stack = failure
        if message is not None:
            raise InvalidInputError(message)
        logger.error("the plug-in raised %s in %s\n%s", type_name, request[0], stack)
        raise PlugInError(f"the plug-in raised {type_name}")

    @contextlib.contextmanager
    def _close_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self.close()  # A part of a message may remain in the socket.
            if isinstance(error, ConnectionError):
                status = self._exit.result()
                error_type = ProcessKilledError if status in KILLED_STATUSES else PlugInError
                raise error_type(f"the plug-in's process ended with status {status}") from None
            raise


def _wait_for_exit(process: subprocess.Popen[bytes], group: ProcessGroup) -> int:
    with group:  # A descendant would keep the socket open.
        return process.wait()
