"""Runs the control state machine in turns, and releases each turn's replies after its commit."""

import asyncio
import statistics
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

from expunge.control.leader_lease import LeaderLease
from expunge.control.machine import ControlMachine
from expunge.control.polls import answer_poll
from expunge.errors import ExpungeError, InvariantError, NotLeaderError, OverloadedError, UnavailableError
from expunge.protocol import OpenIngest, Request, SubmitErasures
from expunge.services.clock import read_clock
from expunge.storage.commit_log import CommitLog

# The leader commits at least this often, which is how the standbys know that it is alive.
HEARTBEAT_SECONDS = 0.25
TICK_SECONDS = 0.02
POLL_SECONDS = 0.5
MAX_QUEUED_EVENTS = 20_000

Result = TypeVar("Result")


@dataclass(slots=True)
class _Event:
    apply: Callable[[], Any]
    reply: asyncio.Future[Any]
    # The turn must commit even without changes, so that the reply is known to come from the current leader.
    is_linearizable: bool = False
    poll: Request[Any] | None = None
    expiry_time: float = 0
    result: Any = None


class TurnLoop:
    def __init__(self, machine: ControlMachine, log: CommitLog) -> None:
        self._machine = machine
        self._log = log
        self._queue: list[_Event] = []
        self._applied: list[_Event] = []
        self._polls: list[_Event] = []
        self._wakeup = asyncio.Event()
        self._commit_durations: deque[float] = deque([0.0], maxlen=201)
        self.commit_time = time.monotonic()
        self.lease = LeaderLease(machine.versions)
        self.mark_required = asyncio.Event()

    def submit_event(self, apply: Callable[[], Result], *, is_linearizable: bool = False) -> asyncio.Future[Result]:
        """Call `apply` in the next turn, and deliver its result after that turn's commit."""
        event = _Event(apply, asyncio.get_running_loop().create_future(), is_linearizable)
        self._queue.append(event)
        self._wakeup.set()
        return event.reply

    def submit_poll(self, request: Request[Any]) -> asyncio.Future[Any]:
        reply = self.submit_event(lambda: self._machine.handle_request(request))
        self._queue[-1].poll = request
        self._queue[-1].expiry_time = time.monotonic() + POLL_SECONDS
        return reply

    def request_turn(self) -> None:
        self._wakeup.set()

    def check_capacity(self, request: Request[Any]) -> None:
        """Raise OverloadedError for new work, and UnavailableError, which LeaderClient retries, for other requests."""
        if len(self._queue) + len(self._polls) >= MAX_QUEUED_EVENTS:
            error_type = OverloadedError if isinstance(request, SubmitErasures | OpenIngest) else UnavailableError
            raise error_type(f"the leader has {MAX_QUEUED_EVENTS} unanswered requests")

    def get_median_commit_seconds(self) -> float:
        return statistics.median(self._commit_durations)

    def fail_requests(self) -> None:
        for event in self._queue + self._applied + self._polls:
            if not event.reply.done():
                event.reply.set_exception(NotLeaderError("this controller has stopped leading"))

    async def run_turns(self) -> None:
        while True:
            timer = asyncio.get_running_loop().call_later(TICK_SECONDS, self._wakeup.set)
            await self._wakeup.wait()
            self._wakeup.clear()
            timer.cancel()
            await self._run_turn()

    async def _run_turn(self) -> None:
        machine = self._machine
        machine.start_turn(time.monotonic(), time.time())
        self._applied, self._queue = self._queue, []
        for event in self._applied:
            try:
                event.result = event.apply()
            except InvariantError:
                raise
            except ExpungeError as error:
                event.result = error
        changes = machine.finish_turn()
        is_linearizable = any(event.is_linearizable for event in self._applied)
        if changes or is_linearizable or machine.now >= self.commit_time + HEARTBEAT_SECONDS:
            start_time, lease_start_time = time.monotonic(), read_clock()
            await self._log.commit(changes)
            self.lease.renew_lease(lease_start_time)
            self.commit_time = start_time
            self._commit_durations.append(time.monotonic() - start_time)
        machine.handle_commit(self._log.position.commit_number, time.monotonic())
        if machine.required_mark[0] > machine.marked_commit_number:
            self.mark_required.set()
        self._release_replies()

    def _release_replies(self) -> None:
        now = time.monotonic()
        for event in self._applied:
            if event.reply.done():
                continue
            if isinstance(event.result, ExpungeError):
                event.reply.set_exception(event.result)
            elif event.poll is None:
                event.reply.set_result(event.result)
            else:
                self._polls.append(event)
        self._polls = [event for event in self._polls if not self._answer_poll(event, now)]

    def _answer_poll(self, event: _Event, now: float) -> bool:
        if event.poll is None or event.reply.done():
            return True
        is_expired = now >= event.expiry_time
        try:
            reply = answer_poll(self._machine, event.poll, is_expired, now)
        except UnavailableError as error:
            event.reply.set_exception(error)
        else:
            if reply is not None or is_expired:
                event.reply.set_result(reply)
        return event.reply.done()
