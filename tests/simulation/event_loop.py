"""An asyncio event loop in simulated time, so that a simulated process can run the product's coroutines unchanged."""

import asyncio
import contextvars
from collections import deque

from expunge.errors import ExpungeError
from tests.simulation.kernel import Future


class Handle:
    __slots__ = ("arguments", "callback", "context")

    def __init__(self, callback, arguments, context):
        self.callback, self.arguments, self.context = callback, arguments, context or contextvars.copy_context()

    def cancel(self):
        self.callback = None


class SimulatedLoop(asyncio.AbstractEventLoop):
    """Its callbacks are events of `process`, so they stop when that crashes and wait while it is paused."""

    def __init__(self, process):
        self._process = process
        self._ready_handles = deque()
        # An ordered set.
        self._tasks = {}
        process.world.cleanups.append(self._cancel_tasks)

    async def run_coroutine(self, coroutine):
        """Run `coroutine` on this loop, and return its result to the calling task of the simulation's kernel."""
        process, done = self._process, Future()

        def start_task():
            task = self.create_task(coroutine)
            task.add_done_callback(lambda task: process.world.schedule_event(0, process, done.resolve, task))

        self.run_callback(start_task)
        return (await done).result()

    async def call_process(self, handler, request, timeout_seconds):
        """`Process.call` for a coroutine on this loop. It raises the reply if that is an error."""
        future = self.create_future()

        def deliver_reply(reply):
            if not future.done():
                self.run_callback(future.set_result, reply)

        self._process.send_request(handler, request, timeout_seconds, deliver_reply)
        if isinstance(reply := await future, ExpungeError):
            raise type(reply)(str(reply))
        return reply

    def run_callback(self, callback, *arguments):
        """Run `callback`, and everything that becomes ready as a result."""
        self._run_handle(Handle(callback, arguments, None))

    def _run_handle(self, handle):
        self._ready_handles.append(handle)
        outer_loop = asyncio.events._get_running_loop()
        asyncio.events._set_running_loop(self)
        try:
            while self._ready_handles:
                handle = self._ready_handles.popleft()
                if handle.callback is not None:
                    handle.context.run(handle.callback, *handle.arguments)
        finally:
            asyncio.events._set_running_loop(outer_loop)

    def _cancel_tasks(self):
        for task in list(self._tasks):
            self.run_callback(task.cancel)

    # The part of AbstractEventLoop that tasks, futures, sleeps and timeouts use.

    def time(self):
        return self._process.world.time

    def call_soon(self, callback, *arguments, context=None):
        self._ready_handles.append(handle := Handle(callback, arguments, context))
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        handle = Handle(callback, arguments, context)
        self._process.world.schedule_event(max(0, delay), self._process, self._run_handle, handle)
        return handle

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(when - self.time(), callback, *arguments, context=context)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        task = asyncio.Task(coroutine, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def get_debug(self):
        return False

    def call_exception_handler(self, context):
        """asyncio reports here the errors that nobody has retrieved. Those of a crashed process are expected."""
