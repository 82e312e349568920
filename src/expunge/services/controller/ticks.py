"""Decides when the leader gets a Tick (journal/decisions/leader-thread.md).

Every node causes iterations, and each has a fixed cost, mostly that of its commit. So each kind of work has a token
bucket, whose interval grows with the nodes. Its burst covers one acknowledgment, so a quiet cluster waits for nothing.
"""

import asyncio
import math
import time
from collections.abc import Callable

from expunge.control.leader.term import Leader
from expunge.services.pacing import Pacer

# The longest time between two iterations, unless the leader is idle or the routine interval is longer.
TICK_SECONDS = 0.02
# A leader is idle once it has issued only replies for IDLE_SECONDS, and no erasure awaits its acknowledgment. A request
# still starts an iteration at once, so the longer interval delays only timeouts (journal/decisions/ci-duration.md).
IDLE_SECONDS = 0.5
IDLE_TICK_SECONDS = 0.1
BURST_COUNT = 32
# For each node, the interval of the iterations that an acknowledgment waits for, and that of all others in a wave
# and outside one. Most iterations write to etcd, the ledger and the archive.
URGENT_INTERVAL_SECONDS_PER_NODE = 50e-6
WAVE_INTERVAL_SECONDS_PER_NODE = 250e-6
ROUTINE_INTERVAL_SECONDS_PER_NODE = 600e-6
MAX_ROUTINE_INTERVAL_SECONDS = 0.05
# The polls of predictors and grantors need no iteration. They have the urgent interval, up to this limit.
MAX_SERVING_INTERVAL_SECONDS = 0.003


class TickScheduler:
    def __init__(self, leader: Leader, send_tick: Callable[[bool], None]) -> None:
        """The argument of `send_tick` is `Tick.starts_iteration`."""
        self._leader = leader
        self._send_tick = send_tick
        self._loop = asyncio.get_running_loop()
        self._urgent_pacer, self._routine_pacer, self._serving_pacer = (Pacer(BURST_COUNT) for _ in range(3))
        # Whether the next iteration has a token of each kind.
        self._is_urgent = self._is_requested = False
        self._iteration_time = math.inf
        self._activity_time = time.monotonic()
        self._iteration_timer: asyncio.Handle | None = None
        self._serving_timer: asyncio.Handle | None = None

    def start_ticks(self) -> None:
        self._set_iteration_timer(0)

    def stop_ticks(self) -> None:
        for timer in filter(None, (self._iteration_timer, self._serving_timer)):
            timer.cancel()

    def record_activity(self) -> None:
        """Call this for each command that is not a reply."""
        self._activity_time = time.monotonic()
        self._set_iteration_timer(self._get_tick_seconds())

    def schedule_ticks(self) -> None:
        """Call this after each event."""
        leader = self._leader
        if leader.has_unanswered_poll and self._serving_timer is None:
            seconds = self._reserve_start(
                self._serving_pacer, URGENT_INTERVAL_SECONDS_PER_NODE, MAX_SERVING_INTERVAL_SECONDS
            )
            self._serving_timer = self._create_timer(seconds, self._answer_serving_polls)
        if self._is_urgent or (self._is_requested and not leader.has_urgent_input):
            return
        if not leader.is_committing and leader.needs_iteration:
            self._is_urgent, self._is_requested = leader.has_urgent_input, True
            self._set_iteration_timer(
                self._reserve_start(self._urgent_pacer, URGENT_INTERVAL_SECONDS_PER_NODE, TICK_SECONDS)
                if self._is_urgent
                else self._routine_pacer.reserve_bounded_start(self._get_routine_seconds(), time.monotonic())
            )

    def _get_routine_seconds(self) -> float:
        machine = self._leader.machine
        if machine.dispatcher.conditions.is_wave_running:
            return min(len(machine.membership.members) * WAVE_INTERVAL_SECONDS_PER_NODE, TICK_SECONDS)
        return min(len(machine.membership.members) * ROUTINE_INTERVAL_SECONDS_PER_NODE, MAX_ROUTINE_INTERVAL_SECONDS)

    def _get_tick_seconds(self) -> float:
        return max(TICK_SECONDS, self._get_routine_seconds())

    def _reserve_start(self, pacer: Pacer, seconds_per_node: float, max_seconds: float) -> float:
        """A timer that is due sooner may start the iteration, so the delay never exceeds one interval."""
        interval_seconds = min(len(self._leader.machine.membership.members) * seconds_per_node, max_seconds)
        return pacer.reserve_bounded_start(interval_seconds, time.monotonic())

    def _create_timer(self, delay_seconds: float, callback: Callable[[], None]) -> asyncio.Handle:
        return self._loop.call_later(delay_seconds, callback) if delay_seconds else self._loop.call_soon(callback)

    def _set_iteration_timer(self, delay_seconds: float) -> None:
        if (due_time := time.monotonic() + delay_seconds) < self._iteration_time:
            if self._iteration_timer is not None:
                self._iteration_timer.cancel()
            self._iteration_time = due_time
            self._iteration_timer = self._create_timer(
                delay_seconds, self._queue_iteration if delay_seconds else self._start_iteration
            )

    def _queue_iteration(self) -> None:
        """uvloop runs an expired timer before the ready callbacks, which send the replies of the last commit."""
        self._iteration_timer = self._loop.call_soon(self._start_iteration)

    def _start_iteration(self) -> None:
        self._is_urgent = self._is_requested = False
        self._iteration_time, self._iteration_timer = math.inf, None
        self._set_iteration_timer(IDLE_TICK_SECONDS if self._is_idle() else self._get_tick_seconds())
        self._send_tick(True)

    def _is_idle(self) -> bool:
        is_recently_active = time.monotonic() < self._activity_time + IDLE_SECONDS
        return not (is_recently_active or self._leader.is_committing or self._leader.machine.erasures.unacknowledged)

    def _answer_serving_polls(self) -> None:
        self._serving_timer = None
        if self._leader.has_unanswered_poll:
            self._send_tick(False)
