"""The parent's side of `serving_child.py`."""

import asyncio
import contextlib
import logging
import math
import socket
import time
import weakref
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import IO, Any, TypeVar

import msgspec

from expunge.catalog import EnsembleDefinition
from expunge.errors import ExpungeError, InvalidInputError, UnavailableError
from expunge.formats import ClusterIdentity
from expunge.services.ensemble_models import check_model_version
from expunge.services.plug_ins.change_monitor import ModelChangedError
from expunge.services.plug_ins.channel import Channel, SharedBuffers
from expunge.services.plug_ins.process import PlugInError, PlugInProcess, ProcessKilledError
from expunge.services.plug_ins.serving_messages import ModelDescription

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

# Of every call but a prediction and a ping.
LOAD_TIMEOUT_SECONDS = 600
# A ping runs no code of the plug-in. It times out if the process is suspended, or if a thread keeps the GIL.
PING_TIMEOUT_SECONDS = 10
MAX_BACKOFF_FACTOR = 64
BACKOFF_RESET_SECONDS = 3600
# Timeouts count these ticks, so that a pause of the machine does not count against the plug-in.
TICK_SECONDS = 0.25
MAX_THREAD_COUNT = 16


class PlugInUnavailableError(UnavailableError):
    """The plug-in has no usable process on this predictor. Another predictor may have one."""


class FatalCallError(PlugInError):
    """The plug-in's process has crashed during this call, or was killed because this call timed out."""


class ConcurrentCrashError(FatalCallError):
    """The process has crashed during this call, but a concurrent prediction may have been the cause."""


class TimeoutBackoff:
    """Doubles the timeouts after each timeout, because a kill discards the progress of a slow, lazy initialization."""

    def __init__(self) -> None:
        self._factor, self._reset_time = 1, -math.inf

    def get_factor(self) -> int:
        return self._factor if time.monotonic() < self._reset_time else 1

    def record_timeout(self) -> None:
        self._factor = min(2 * self.get_factor(), MAX_BACKOFF_FACTOR)
        self._reset_time = time.monotonic() + BACKOFF_RESET_SECONDS


@dataclass(slots=True, eq=False)
class _RunningCall:
    name: str
    remaining_seconds: float
    has_concurrent_prediction: bool = False


class ServingProcess(PlugInProcess):
    """Create it on the event loop. Any number of other threads may call it at once."""

    def __init__(self, backoff: TimeoutBackoff | None = None) -> None:
        """`backoff` is shared with the earlier processes of the ensemble."""
        super().__init__("expunge.services.plug_ins.serving_child")
        self.backoff = backoff or TimeoutBackoff()
        # Set this after the load, whose imports may keep the GIL.
        self.is_ping_enabled = False
        self._ping: Future[None] | None = None
        # Why the process has ended.
        self.end_reason = "the plug-in's process has ended"
        # The voters and the ensembles that the process holds, and those of them that nothing here refers to any more.
        self.object_ids: set[int] = set()
        self._unused_ids: deque[int] = deque()
        self._idle_channels: list[Channel] = []
        self._calls: set[_RunningCall] = set()
        self._buffers = SharedBuffers()
        # These threads may wait for a plug-in that hangs, so they come from no shared pool.
        self._call_executor = ThreadPoolExecutor(MAX_THREAD_COUNT, "plug-in-call")
        self._run_tick()

    async def describe_model(self, ensemble: EnsembleDefinition, identity: ClusterIdentity) -> ModelDescription:
        """This must be the first call. Raises ExpungeError unless the plug-in has the version of `ensemble`."""
        result = await self.run_in_thread(self.call_plug_in, "load_model", msgspec.json.encode(ensemble.specification))
        description = msgspec.convert(result, ModelDescription)
        check_model_version(ensemble, identity, description.version)
        return description

    async def run_in_thread(self, function: Callable[..., Result], *arguments: object) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._call_executor, function, *arguments)

    def add_object(self, owner: object, name: str, object_id: int, *arguments: object, file: IO[bytes] | None) -> None:
        """Create an object in the process with the request `name`. It is released once `owner` is garbage (P8)."""
        self.call_plug_in(name, object_id, *arguments, file=file)
        self.object_ids.add(object_id)
        weakref.finalize(owner, self._unused_ids.append, object_id)

    def call_plug_in(
        self,
        name: str,
        *arguments: object,
        file: IO[bytes] | None = None,
        timeout_seconds: float = LOAD_TIMEOUT_SECONDS,
    ) -> Any:
        """Raise PlugInUnavailableError if the process is gone or has changed, and another ExpungeError if it fails."""
        if not self.is_running():
            raise PlugInUnavailableError(self.end_reason)
        self._calls.add(call := _RunningCall(name, timeout_seconds))
        if len(scoring_calls := [item for item in list(self._calls) if item.name == "compute_scores"]) > 1:
            for item in scoring_calls:
                item.has_concurrent_prediction = True
        try:
            with self._close_on_error():
                channel = self._take_channel()
                channel.send_message([name, file is not None, *arguments], [], self._buffers)
                if file is not None:
                    channel.send_descriptor(file.fileno())
                (failure, result), _ = channel.receive_message(self._buffers)
        except ProcessKilledError:
            if call.remaining_seconds < 0:
                raise FatalCallError(f"the plug-in did not answer within {timeout_seconds:.0f} s") from None
            raise PlugInUnavailableError(self.end_reason) from None
        except PlugInError as error:
            self.end_reason = str(error)
            error_type = ConcurrentCrashError if call.has_concurrent_prediction else FatalCallError
            raise error_type(self.end_reason) from None
        finally:
            self._calls.remove(call)
        self._idle_channels.append(channel)
        if failure is None:
            return result
        type_name, message, stack = failure
        if type_name == ModelChangedError.__name__ and message:
            self._end_process(message)
            raise PlugInUnavailableError(message)
        if message is not None:
            raise InvalidInputError(message)
        logger.error("the model raised %s in %s%s", type_name, name, stack and f"\n{stack}")
        raise PlugInError(f"the model raised {type_name}")

    def _take_channel(self) -> Channel:
        with contextlib.suppress(IndexError):
            return self._idle_channels.pop()
        connection, child_connection = socket.socketpair()
        with child_connection:
            channel = Channel(connection)
            self._channel.send_descriptor(child_connection.fileno())
        return channel

    def _end_process(self, reason: str) -> None:
        self.end_reason = reason
        self.close()

    def _run_tick(self) -> None:
        calls = list(self._calls)
        # A prediction may keep the GIL until its own timeout.
        is_scoring = any(call.name == "compute_scores" for call in calls)
        for call in calls:
            if not (is_scoring and call.name == "ping"):
                call.remaining_seconds -= TICK_SECONDS
        if self.is_running() and any(call.remaining_seconds < 0 for call in calls):
            self.backoff.record_timeout()
            self._end_process("the plug-in's process was killed, because a call exceeded its timeout")
        if not self.is_running():
            return
        if self.is_ping_enabled and (self._ping is None or self._ping.done()):
            # Blocked loads may occupy every thread of `_call_executor`.
            self._ping = self._executor.submit(self._send_ping)
        if self._unused_ids:
            object_ids = [self._unused_ids.popleft() for _ in range(len(self._unused_ids))]
            self.object_ids.difference_update(object_ids)
            self._call_executor.submit(self._release_objects, object_ids)
        asyncio.get_running_loop().call_later(TICK_SECONDS, self._run_tick)

    def _send_ping(self) -> None:
        with contextlib.suppress(ExpungeError):  # The process has ended, which `is_running` reports.
            self.call_plug_in("ping", timeout_seconds=PING_TIMEOUT_SECONDS * self.backoff.get_factor())

    def _release_objects(self, object_ids: list[int]) -> None:
        with contextlib.suppress(ExpungeError):  # The process has ended, which releases everything.
            self.call_plug_in("release_objects", object_ids)
