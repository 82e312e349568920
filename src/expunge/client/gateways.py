"""Calls to the gateways. Every route is idempotent, so any call may be retried or hedged."""

import functools
import random
from collections.abc import Iterable

from expunge.client.endpoints import EndpointPool
from expunge.client.failover import FailoverCall, RetryPolicy
from expunge.client.session import HttpRequest, HttpSession

HEDGE_DELAY_SECONDS = 0.2
# A quorum of five works with two frozen nodes, and the first two attempts may both go to those.
MAX_CONCURRENT_ATTEMPTS = 3
# The third attempt starts 1 s after the second, so that an ordinary slow call is duplicated only once.
HEDGE_BACKOFF_FACTOR = 5
# A large body extends the hedge delay and the timeout by its size over this rate.
MIN_BODY_BYTES_PER_SECOND = 4 * 1024**2


class Gateways:
    def __init__(self, session: HttpSession, urls: Iterable[str], timeout_seconds: float) -> None:
        self._session = session
        self._pool = EndpointPool("gateway", urls, random.getrandbits(16))
        self.timeout_seconds = timeout_seconds

    @property
    def gateway_count(self) -> int:
        return len(self._pool.endpoints)

    async def call(self, request: HttpRequest, *, wait_seconds: float = 0, waits_for_capacity: bool = False) -> bytes:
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
            waits_for_capacity=waits_for_capacity,
        )
        return await FailoverCall(self._pool, functools.partial(self._session.send, request), policy).run()

    async def call_long_running(self, request: HttpRequest) -> bytes:
        """Send a request that is too expensive to hedge, and wait for as long as its gateway is live."""
        policy = RetryPolicy(self.timeout_seconds, is_long_running=True, waits_for_capacity=True)
        return await FailoverCall(self._pool, functools.partial(self._session.send_monitored, request), policy).run()
