"""Measures the round trip to each predictor, so that the pool can prefer the near ones."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable

from expunge.client.endpoints import NEAR_MARGIN_SECONDS, Endpoint, EndpointPool

PROBE_TIMEOUT_SECONDS = 2
# One slow probe may be due to load, so a predictor that seems far is probed again, after delays that grow to the last.
PROBE_DELAYS_SECONDS = (0, 0.1, 1, 5, 60)


class RoundTripMeter:
    """A fast reply is its own measurement. After a slow one, liveness probes tell distance from scoring time."""

    def __init__(self, pool: EndpointPool, send_probe: Callable[[str], Awaitable[bool]]) -> None:
        self._pool = pool
        self._is_closed = False
        self._send_probe = send_probe
        self._tasks: dict[Endpoint, asyncio.Task[None]] = {}

    def record_attempt(self, url: str, seconds: float, has_reply: bool) -> None:
        """An attempt without a reply counts too, because one at a far predictor loses to its duplicate."""
        if (endpoint := self._pool.find_endpoint(url)) is None or len(self._pool.endpoints) == 1 or self._is_closed:
            return
        if has_reply and seconds <= NEAR_MARGIN_SECONDS:
            endpoint.record_round_trip(seconds)
        elif endpoint.round_trip_seconds is None and endpoint not in self._tasks:
            task = self._tasks[endpoint] = asyncio.create_task(self._probe_endpoint(endpoint))
            task.add_done_callback(lambda _: self._tasks.pop(endpoint))

    async def _probe_endpoint(self, endpoint: Endpoint) -> None:
        for delay_seconds in itertools.chain(PROBE_DELAYS_SECONDS, itertools.repeat(PROBE_DELAYS_SECONDS[-1])):
            await asyncio.sleep(delay_seconds)
            is_near = endpoint.round_trip_seconds is not None and endpoint.round_trip_seconds <= NEAR_MARGIN_SECONDS
            if is_near or self._pool.find_endpoint(endpoint.url) is not endpoint:
                return
            start_time = time.monotonic()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                    if await self._send_probe(endpoint.url):
                        endpoint.record_round_trip(time.monotonic() - start_time)

    async def close(self) -> None:
        self._is_closed = True
        if tasks := list(self._tasks.values()):
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
