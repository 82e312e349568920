"""Retries and hedging of one idempotent request over a pool of endpoints."""

import asyncio
import contextlib
import math
import random
import time
from collections import Counter
from collections.abc import Callable, Coroutine
from typing import Any, Generic, NamedTuple, TypeVar

from expunge.client.endpoints import Endpoint, EndpointPool
from expunge.errors import ExpungeError, InvalidInputError, OverloadedError, UnavailableError

MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 1.0
# At `max_concurrent_attempts`, the newest attempt is replaced after this multiple of the hedge delay.
REPLACEMENT_DELAY_FACTOR = 5
# Each replacement multiplies that delay by this, so that a slow server eventually has the time to answer.
REPLACEMENT_BACKOFF_FACTOR = 1.5

# Longer than a predictor holds a request that it cannot admit, so a live one is scoring an attempt of this age.
SLOW_ATTEMPT_SECONDS = 2.5
PROBE_INTERVAL_SECONDS = 0.1
# Also the time for which an answered probe suspends hedging.
PROBE_TIMEOUT_SECONDS = 0.5

Result = TypeVar("Result")


class RetryableError(Exception):
    """An attempt failed, and another may succeed. `reply_error` is None if the server sent no reply."""

    def __init__(self, message: str, reply_error: ExpungeError | None = None, retry_after_seconds: float = 0) -> None:
        super().__init__(message)
        self.reply_error = reply_error
        self.retry_after_seconds = retry_after_seconds


class CertificateError(RetryableError):
    """The server's certificate failed verification, so the request was not sent."""


class RetryPolicy(NamedTuple):
    timeout_seconds: float
    # While no attempt has answered, another one starts after this delay, up to `max_concurrent_attempts`.
    hedge_delay_seconds: float = 0
    max_concurrent_attempts: int = 1
    # Each further unanswered attempt multiplies `hedge_delay_seconds` by this.
    hedge_backoff_factor: float = 1
    # The only endpoint may be a proxy, so it gets another attempt after this silence.
    repeat_delay_seconds: float = math.inf
    # The timeout counts from the first failure and never cancels an attempt. The attempt must detect a dead server.
    is_long_running: bool = False
    # An attempt gets no duplicate within this time while its server answers probes.
    grace_seconds: float = 0
    # A 429 restarts the timeout, because back-pressure shows that the cluster works.
    waits_for_capacity: bool = False


class FailoverCall(Generic[Result]):
    """One request. `send` makes one attempt at a base URL and raises RetryableError if another attempt may succeed.

    `send_probe` returns whether a server is live. With it, a slow attempt on a live server cancels its duplicates.
    """

    def __init__(
        self,
        pool: EndpointPool,
        send: Callable[[str], Coroutine[Any, Any, Result]],
        policy: RetryPolicy,
        first_url: str | None = None,
        send_probe: Callable[[str], Coroutine[Any, Any, bool]] | None = None,
    ) -> None:
        self._send_probe = send_probe
        self._probe_task: asyncio.Task[None] | None = None
        self._pool = pool
        self._send = send
        self._policy = policy
        # The first attempt goes there, and does not advance the rotation of `pool`.
        self._first_endpoint = next((item for item in pool.endpoints if item.url == first_url), None)
        self._deadline = math.inf if policy.is_long_running else time.monotonic() + policy.timeout_seconds
        self._next_attempt_time = 0.0
        self._repeat_time = math.inf
        # In the order of their start.
        self._attempts: dict[asyncio.Task[Result], Endpoint] = {}
        self._start_times: dict[Endpoint, float] = {}
        self._attempt_counts: Counter[Endpoint] = Counter()
        self._replacement_delay_seconds = REPLACEMENT_DELAY_FACTOR * policy.hedge_delay_seconds
        self._retry_times: dict[Endpoint, float] = {}
        self._unverified_endpoints: set[Endpoint] = set()
        self._max_uploaded_bytes = 0
        self._failure_count = 0
        self._failure: RetryableError | None = None

    async def run(self, queued_seconds: float = 0) -> Result:
        """Return the first reply, or raise the first error that a retry cannot resolve.

        `queued_seconds` of the timeout have already elapsed.
        """
        self._deadline -= queued_seconds
        try:
            while True:
                now = time.monotonic()
                if now >= self._deadline and not (self._policy.is_long_running and self._attempts):
                    raise self._create_timeout_error()
                await self._wait_for_attempt(self._start_due_attempt(now) - now)
                for task in [task for task in self._attempts if task.done()]:
                    error = task.exception()
                    if not isinstance(error, RetryableError):
                        self._record_reply(task)
                        return task.result()
                    self._record_failure(self._attempts.pop(task), error)
        finally:
            if self._probe_task is not None:
                self._probe_task.cancel()
            for task in self._attempts:
                if not task.cancel() and not task.cancelled():
                    task.exception()  # Marks the exception of a redundant attempt as retrieved.

    def record_upload(self, byte_count: int) -> None:
        """Restart the timeout if an attempt has sent `byte_count` bytes, and none has sent as many before.

        Each new attempt fills the buffers of a frozen server again, which therefore does not count as progress.
        """
        if byte_count > self._max_uploaded_bytes:
            self._max_uploaded_bytes, now = byte_count, time.monotonic()
            self._deadline = max(self._deadline, now + self._policy.timeout_seconds)
            self._repeat_time = now + self._policy.repeat_delay_seconds
            # One duplicate avoids a slow server. If the link is slow, more would only share it.
            if len(self._attempts) > 1:
                self._next_attempt_time = max(self._next_attempt_time, now + self._policy.hedge_delay_seconds)

    def _start_due_attempt(self, now: float) -> float:
        """Start an attempt if one is due, and return the time of the next decision."""
        policy = self._policy
        is_at_limit = len(self._attempts) >= policy.max_concurrent_attempts
        if now >= self._next_attempt_time and not (is_at_limit and policy.is_long_running):
            retry_times = {endpoint: due for endpoint, due in self._retry_times.items() if due > now}
            may_repeat = len(self._pool.endpoints) == 1 and now >= self._repeat_time
            excluded = {*(() if may_repeat else self._attempts.values()), *retry_times}
            endpoint, self._first_endpoint = self._first_endpoint, None
            if is_at_limit:
                endpoint = self._select_replacement(excluded)
            elif endpoint is None:
                endpoint = self._pool.select_endpoint(excluded, now)
            if endpoint is None:
                # The upper bound lets the call use an endpoint that discovery adds meanwhile.
                self._next_attempt_time = min([now + MAX_BACKOFF_SECONDS, *retry_times.values()])
            else:
                if is_at_limit:
                    self._cancel_newest_attempt(now)
                self._attempts[asyncio.create_task(self._send(endpoint.url))] = endpoint
                self._attempt_counts[endpoint] += 1
                self._start_times[endpoint] = now
                needs_probes = len(self._attempts) > 1 or policy.grace_seconds > policy.hedge_delay_seconds
                if self._send_probe and self._probe_task is None and needs_probes:
                    self._probe_task = asyncio.create_task(self._probe_slow_attempts(self._send_probe))
                self._repeat_time = now + policy.repeat_delay_seconds
                delay_seconds = policy.hedge_delay_seconds * policy.hedge_backoff_factor ** (len(self._attempts) - 1)
                if len(self._attempts) >= policy.max_concurrent_attempts:
                    delay_seconds = self._replacement_delay_seconds
                self._next_attempt_time = now + delay_seconds
        return math.inf if policy.is_long_running and self._attempts else min(self._next_attempt_time, self._deadline)

    async def _probe_slow_attempts(self, send_probe: Callable[[str], Coroutine[Any, Any, bool]]) -> None:
        """Keep the oldest attempt on a live server that is slow or within its grace time, and cancel its duplicates.

        An older attempt is cancelled only if its own probe fails, so a request that is slow on every server finishes.
        Hedging resumes once no probe is answered. The first probe precedes the first duplicate.
        """
        delay_seconds = min(PROBE_INTERVAL_SECONDS, self._policy.hedge_delay_seconds / 2)
        while True:
            await asyncio.sleep(delay_seconds)
            delay_seconds = PROBE_INTERVAL_SECONDS
            unprobed_tasks = []
            for task, endpoint in list(self._attempts.items()):
                age_seconds = time.monotonic() - self._start_times[endpoint]
                if self._policy.grace_seconds <= age_seconds < SLOW_ATTEMPT_SECONDS:
                    unprobed_tasks.append(task)
                    continue
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                        is_live = await send_probe(endpoint.url)
                    if is_live and not task.done():
                        self._cancel_other_attempts([*unprobed_tasks, task], age_seconds)
                        break

    def _cancel_other_attempts(self, kept_tasks: list[asyncio.Task[Result]], age_seconds: float) -> None:
        for task in list(self._attempts):
            if task not in kept_tasks and task.cancel():
                del self._attempts[task]
        grace_seconds, delay_seconds = self._policy.grace_seconds, PROBE_TIMEOUT_SECONDS
        if age_seconds < grace_seconds < SLOW_ATTEMPT_SECONDS:
            delay_seconds = min(delay_seconds, grace_seconds - age_seconds)
        self._next_attempt_time = time.monotonic() + delay_seconds

    def _select_replacement(self, excluded: set[Endpoint]) -> Endpoint | None:
        """Ties are broken at random, because adjacent endpoints often share a failure domain."""
        return min(
            (endpoint for endpoint in self._pool.endpoints if endpoint not in excluded),
            key=lambda endpoint: (self._attempt_counts[endpoint], endpoint.suspect_until is not None, random.random()),
            default=None,
        )

    def _cancel_newest_attempt(self, now: float) -> None:
        """The older attempts continue, so a request that is slow on every server still finishes."""
        task, endpoint = self._attempts.popitem()
        task.cancel()
        endpoint.mark_suspect(now)
        self._replacement_delay_seconds *= REPLACEMENT_BACKOFF_FACTOR

    async def _wait_for_attempt(self, timeout_seconds: float) -> None:
        if self._attempts:
            timeout = None if timeout_seconds == math.inf else timeout_seconds
            await asyncio.wait(self._attempts, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        else:
            await asyncio.sleep(timeout_seconds)

    def _record_reply(self, answered_task: asyncio.Task[Result]) -> None:
        """Clear the endpoint that answered, and suspect those that started earlier and have not answered."""
        for task, endpoint in self._attempts.items():
            if task is answered_task:
                endpoint.suspect_until = None
                return
            endpoint.mark_suspect(time.monotonic())

    def _record_failure(self, endpoint: Endpoint, failure: RetryableError) -> None:
        if isinstance(failure, CertificateError):
            # One invalid certificate is a fault of its server. If all are invalid, a retry cannot succeed.
            self._unverified_endpoints.add(endpoint)
            if self._unverified_endpoints.issuperset(self._pool.endpoints):
                raise InvalidInputError(str(failure)) from failure
        now = time.monotonic()
        endpoint.mark_suspect(now)
        round_index = min(self._failure_count // len(self._pool.endpoints), 16)
        backoff_seconds = min(MIN_BACKOFF_SECONDS * 2**round_index, MAX_BACKOFF_SECONDS)
        self._retry_times[endpoint] = now + max(backoff_seconds, failure.retry_after_seconds) * random.uniform(1, 1.25)
        self._failure_count += 1
        self._next_attempt_time = now
        if self._policy.waits_for_capacity and isinstance(failure.reply_error, OverloadedError):
            self._deadline = self._retry_times[endpoint] + self._policy.timeout_seconds
        elif self._deadline == math.inf:
            self._deadline = now + self._policy.timeout_seconds
        # A server's explanation is more useful to the caller than a connection error of another endpoint.
        if failure.reply_error or self._failure is None or self._failure.reply_error is None:
            self._failure = failure

    def _create_timeout_error(self) -> ExpungeError:
        if self._failure and self._failure.reply_error:
            return self._failure.reply_error
        pending_urls = ", ".join(endpoint.url for endpoint in self._attempts.values())
        detail = "; ".join(filter(None, [pending_urls and f"{pending_urls} timed out", str(self._failure or "")]))
        return UnavailableError(f"no {self._pool.role} answered within {self._policy.timeout_seconds:.3g} s: {detail}")
