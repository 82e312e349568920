"""The timeout of a recorded call, which must not expire while the harness can neither send nor read."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from expunge.services.clock import RunningClock

CHECK_INTERVAL_SECONDS = 0.1
RESOLUTION_SECONDS = 1e-6
# A longer gap between two checks is a stall of the harness's event loop, and counts as this long.
MAX_GAP_SECONDS = 0.25


@contextlib.asynccontextmanager
async def limit_running_time(timeout_seconds: float) -> AsyncIterator[None]:
    """Like `asyncio.timeout`, which it equals unless the event loop stalls."""
    loop = asyncio.get_running_loop()
    clock = RunningClock(MAX_GAP_SECONDS, loop.time())

    def check_time() -> None:
        nonlocal timer
        if (remaining_seconds := timeout_seconds - clock.read_time(loop.time())) > RESOLUTION_SECONDS:
            timer = loop.call_later(min(remaining_seconds, CHECK_INTERVAL_SECONDS), check_time)
        else:
            timeout.reschedule(loop.time())

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(min(timeout_seconds, CHECK_INTERVAL_SECONDS), check_time)
        try:
            yield
        finally:
            timer.cancel()
