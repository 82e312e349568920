"""Calls to the gateways. Every route is idempotent, so any call may be retried or hedged."""

import asyncio
import functools
import math
import random
import time
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from expunge.client.endpoints import EndpointPool
from expunge.client.failover import FailoverCall, RetryableError, RetryPolicy
from expunge.client.session import UPLOAD_CHUNK_BYTES, HttpRequest, HttpSession
from expunge.errors import ExpungeError, OverloadedError, UnavailableError

HEDGE_DELAY_SECONDS = 0.2
# A quorum of five works with two frozen nodes, and the first two attempts may both go to those.
MAX_CONCURRENT_ATTEMPTS = 3
# The third attempt starts 1 s after the second, so that an ordinary slow call is duplicated only once.
HEDGE_BACKOFF_FACTOR = 5
# A single URL gets a second attempt after this share of the timeout.
REPEAT_TIMEOUT_SHARE = 1 / 3
# A large body extends the hedge delay and the timeout by its size over this rate.
MIN_BODY_BYTES_PER_SECOND = 4 * 1024**2
# For each route, and for all long polls. Further calls queue, or their connections would starve the event loop.
MAX_CONCURRENT_CALLS = 128


class GatewayReply(NamedTuple):
    body: bytes
    base_url: str


class Gateways:
    def __init__(self, session: HttpSession, urls: Iterable[str], timeout_seconds: float) -> None:
        self._session = session
        self._pool = EndpointPool("gateway", urls, random.getrandbits(16))
        self.timeout_seconds = timeout_seconds
        self._long_poll_semaphore = asyncio.Semaphore(MAX_CONCURRENT_CALLS)
        # By method, by the path's segment after /v1, and by whether the call is long-running.
        self._route_semaphores: defaultdict[tuple[str, str, bool], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_CONCURRENT_CALLS)
        )
        # The time of the last final reply or 429 to a call that held each semaphore.
        self._progress_times: defaultdict[asyncio.Semaphore, float] = defaultdict(lambda: -math.inf)

    @property
    def can_start_long_poll(self) -> bool:
        """Whether a call with `wait_seconds` would start without queueing behind other long polls."""
        return not self._long_poll_semaphore.locked()

    @property
    def gateway_count(self) -> int:
        return len(self._pool.endpoints)

    async def call(self, request: HttpRequest, *, wait_seconds: float = 0, waits_for_capacity: bool = False) -> bytes:
        """Return the body of the reply of `call_hedged`."""
        return (await self.call_hedged(request, wait_seconds=wait_seconds, waits_for_capacity=waits_for_capacity)).body

    async def call_hedged(self, request: HttpRequest, *, wait_seconds: float, waits_for_capacity: bool) -> GatewayReply:
        """Send `request`, and duplicates to other gateways while none has answered.

        `wait_seconds` is how long the route may block. A long poll is hedged too, so that one frozen gateway cannot
        delay its reply.
        """
        body_seconds = len(request.body or b"") / MIN_BODY_BYTES_PER_SECOND
        policy = RetryPolicy(
            timeout_seconds=self.timeout_seconds + wait_seconds + body_seconds,
            hedge_delay_seconds=HEDGE_DELAY_SECONDS + body_seconds,
            max_concurrent_attempts=MAX_CONCURRENT_ATTEMPTS,
            hedge_backoff_factor=HEDGE_BACKOFF_FACTOR,
            repeat_delay_seconds=REPEAT_TIMEOUT_SHARE * self.timeout_seconds + wait_seconds + body_seconds,
            waits_for_capacity=waits_for_capacity,
        )
        return await self._run_call(request, policy, is_long_poll=wait_seconds > 0)

    async def call_long_running(self, request: HttpRequest, *, first_url: str | None = None) -> bytes:
        """Send a request that is too expensive to hedge, and wait for as long as its gateway is live.

        It does not queue with the hedged calls of its route. The first attempt goes to `first_url`, if it is given.
        """
        policy = RetryPolicy(self.timeout_seconds, is_long_running=True, waits_for_capacity=True)
        return (await self._run_call(request, policy, is_long_poll=False, first_url=first_url)).body

    async def _run_call(
        self, request: HttpRequest, policy: RetryPolicy, *, is_long_poll: bool, first_url: str | None = None
    ) -> GatewayReply:
        """Time in the queue counts towards the timeout only while no other call of that queue makes progress."""
        route = request.method, request.path.partition("?")[0].split("/")[2], policy.is_long_running
        start_time = time.monotonic()
        semaphore = self._long_poll_semaphore if is_long_poll else self._route_semaphores[route]
        async with semaphore:
            if time.monotonic() > max(start_time, self._progress_times[semaphore]) + policy.timeout_seconds:
                raise UnavailableError(f"no gateway answered the preceding calls within {policy.timeout_seconds:.3g} s")
            if len(request.body or b"") >= UPLOAD_CHUNK_BYTES:
                request = request._replace(report_upload=lambda byte_count: call.record_upload(byte_count))
            send = functools.partial(self._send_attempt, semaphore, request, policy.is_long_running)
            call: FailoverCall[GatewayReply] = FailoverCall(self._pool, send, policy, first_url)
            return await call.run()

    async def _send_attempt(
        self, semaphore: asyncio.Semaphore, request: HttpRequest, is_long_running: bool, base_url: str
    ) -> GatewayReply:
        try:
            reply = await (self._session.send_monitored if is_long_running else self._session.send)(request, base_url)
        except (ExpungeError, RetryableError) as error:
            if isinstance(error, ExpungeError) or isinstance(error.reply_error, OverloadedError):
                self._progress_times[semaphore] = time.monotonic()
            raise
        self._progress_times[semaphore] = time.monotonic()
        return GatewayReply(reply, base_url)
