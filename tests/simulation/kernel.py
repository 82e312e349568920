"""A deterministic event loop with processes, drifting clocks and an unreliable network.

All randomness comes from `World.random`, and nothing that draws from it may iterate over a set of strings.
"""

import heapq
import itertools
import random
from typing import NamedTuple

from expunge.errors import UnavailableError

# Two clocks differ by 4.9% at most, just within grantor.MAX_CLOCK_DRIFT.
CLOCK_RATES = (1 / 1.024, 1.0, 1.024)
MAX_UNIX_OFFSET_SECONDS = 0.1
UNIX_START_SECONDS = 1e9
TIMEOUT = UnavailableError("the call timed out")


class LinkFault(NamedTuple):
    """The behavior of one direction between two processes. A duplicate has its own delay."""

    loss_probability: float = 0
    duplicate_probability: float = 0
    min_delay_seconds: float = 0
    max_delay_seconds: float = 0


class World:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.time = 0.0
        self.event_count = 0
        self.max_latency_seconds = self.random.choice([0.002, 0.01, 0.04])
        # By the names of the source and the destination.
        self.link_faults = {}
        # The latest incarnation of each process, by name.
        self.processes = {}
        self.current_process = None
        self._events = []
        self._event_numbers = itertools.count()
        self._tasks = []
        # Called in reverse order at the end of the run.
        self.cleanups = []

    def run_task(self, coroutine):
        self._tasks.append(coroutine)
        resume_coroutine(coroutine)

    def close_tasks(self):
        """Close every suspended task from its outermost coroutine.

        A task and the Future that it awaits form a reference cycle. If the garbage collector closes an inner coroutine
        first, that frees the outer one, which closes the inner one again: "coroutine already executing".
        """
        while self._tasks:
            self._tasks.pop().close()
        while self.cleanups:
            self.cleanups.pop()()

    def drop_events(self):
        """Stop every process at once, as a power loss does."""
        self._events.clear()
        self.processes.clear()
        self.link_faults.clear()

    def schedule_event(self, delay_seconds, process, callback, *arguments):
        heapq.heappush(
            self._events, (self.time + delay_seconds, next(self._event_numbers), process, callback, arguments)
        )

    def send_message(self, source, destination, callback, *arguments):
        latency_seconds = self.random.random() * self.max_latency_seconds
        fault = self.link_faults.get((source.name, destination.name))
        if fault is None:
            self.schedule_event(latency_seconds, destination, callback, *arguments)
        elif self.random.random() >= fault.loss_probability:
            for _ in range(1 + (self.random.random() < fault.duplicate_probability)):
                delay_seconds = self.random.uniform(fault.min_delay_seconds, fault.max_delay_seconds)
                self.schedule_event(latency_seconds + delay_seconds, destination, callback, *arguments)

    def run_until(self, end_time, check_invariants):
        events = self._events
        while events and events[0][0] <= end_time:
            self.time, _, process, callback, arguments = heapq.heappop(events)
            if not process.is_alive:
                continue
            if process.resume_time > self.time:
                # The waiting events of a paused process run in a random order.
                delay_seconds = process.resume_time - self.time + self.random.random() * 0.001
                self.schedule_event(delay_seconds, process, callback, *arguments)
                continue
            self.current_process = process
            self.event_count += 1
            callback(*arguments)
            check_invariants()
        self.time = end_time


class Future:
    """Resumes the coroutine that awaits it with the first value that it is given."""

    __slots__ = ("coroutine",)

    def __init__(self):
        self.coroutine = None

    def __await__(self):
        return (yield self)

    def resolve(self, value=None):
        if (coroutine := self.coroutine) is not None:
            self.coroutine = None
            resume_coroutine(coroutine, value)


def resume_coroutine(coroutine, value=None):
    try:
        future = coroutine.send(value)
    except StopIteration:
        return
    future.coroutine = coroutine


class Process:
    """One incarnation of a process. A restart creates a new instance with the same `name`."""

    def __init__(self, world, name):
        self.world = world
        self.random = world.random
        self.name = name
        self.is_alive = True
        self.resume_time = 0.0
        self.clock_rate = self.random.choice(CLOCK_RATES)
        self._clock_offset = self.random.uniform(0, 1000)
        self._unix_offset = UNIX_START_SECONDS + self.random.uniform(-1, 1) * MAX_UNIX_OFFSET_SECONDS
        world.processes[name] = self

    def read_clock(self):
        return self.world.time * self.clock_rate + self._clock_offset

    def read_unix_time(self):
        return self.world.time + self._unix_offset

    def create_id(self):
        return f"{self.name}/{self.random.getrandbits(48):x}"

    def start_task(self, function, *arguments):
        self.world.schedule_event(0, self, lambda: self.world.run_task(function(*arguments)))

    def sleep(self, seconds):
        future = Future()
        self.world.schedule_event(seconds, self, future.resolve)
        return future

    def call(self, handler, request, timeout_seconds):
        """Run `handler(request, send_reply)` in its process. An error, or TIMEOUT, is returned and not raised."""
        future = Future()
        self.send_request(handler, request, timeout_seconds, future.resolve)
        return future

    def send_request(self, handler, request, timeout_seconds, handle_reply):
        """`handle_reply` gets every copy of the reply, and TIMEOUT."""
        world, server = self.world, handler.__self__
        world.send_message(
            self, server, handler, request, lambda reply: world.send_message(server, self, handle_reply, reply)
        )
        world.schedule_event(timeout_seconds, self, handle_reply, TIMEOUT)
