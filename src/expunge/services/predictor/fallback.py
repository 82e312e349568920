"""Starts a costly computation beside a cheap one that is late, and returns the result that is ready first."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from typing import Any, Generic, TypeVar

from expunge.errors import UnreadableModelsError

Result = TypeVar("Result")

# After a failure of the fallback, a late attempt gets this much more time, since a retry would only repeat it.
FAILURE_GRACE_SECONDS = 2
# The attempt may not need an unreadable model, whose report would make the leader drop its shard.
UNREADABLE_GRACE_SECONDS = 10


class Fallback(Generic[Result]):
    """Serves one call of `run_attempt`. The attempt runs in the caller's task, which saves iterations of the loop."""

    def __init__(
        self,
        compute_result: Callable[[], Coroutine[Any, Any, Result]],
        report_delay: Callable[[], None],
        may_overlap: bool,
    ) -> None:
        """Without `may_overlap`, a late attempt is cancelled before `compute_result` is called."""
        self._compute_result = compute_result
        self._report_delay = report_delay
        self._may_overlap = may_overlap
        # None unless the attempt is running.
        self._timeout: asyncio.Timeout | None = None
        self._task: asyncio.Task[Result] | None = None

    async def run_attempt(self, attempt: Awaitable[Result | None]) -> Result:
        """Return the result of `attempt`, or that of the fallback if `attempt` returns None or is overtaken."""
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as self._timeout:
                    if (result := await attempt) is not None:
                        return result
            self._timeout = None
            return await (self._task or self._compute_result())
        finally:
            self._timeout = None
            if self._task is not None:
                self._task.cancel()

    @contextlib.contextmanager
    def start_after(self, delay_seconds: float) -> Iterator[None]:
        """The attempt is late if it stays in this block for `delay_seconds`."""
        timer = asyncio.get_running_loop().call_later(delay_seconds, self._handle_delay)
        try:
            yield
        finally:
            timer.cancel()

    def _handle_delay(self) -> None:
        if self._task is None:
            self._report_delay()
            if self._may_overlap:
                self._task = asyncio.create_task(self._compute_result())
                self._task.add_done_callback(self._handle_result)
            else:
                self._end_attempt(0)

    def _handle_result(self, task: asyncio.Task[Result]) -> None:
        if task.cancelled() or (error := task.exception()) is None:
            self._end_attempt(0)
        else:
            self._end_attempt(
                UNREADABLE_GRACE_SECONDS if isinstance(error, UnreadableModelsError) else FAILURE_GRACE_SECONDS
            )

    def _end_attempt(self, delay_seconds: float) -> None:
        if self._timeout is not None:
            self._timeout.reschedule(asyncio.get_running_loop().time() + delay_seconds)
