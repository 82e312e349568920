"""Discovery of the predictors, and hedged calls to them."""

import asyncio
import contextlib
import functools
import random
import sys
import time
from collections.abc import Sequence

from expunge.api import Prediction, PredictorList
from expunge.catalog import MAX_ENSEMBLE_COUNT
from expunge.client.endpoints import EndpointPool
from expunge.client.failover import FailoverCall, RetryPolicy
from expunge.client.gateways import Gateways
from expunge.client.round_trips import RoundTripMeter
from expunge.client.session import JSON_HEADERS, HttpRequest, HttpSession, decode_reply
from expunge.errors import ExpungeError, UnavailableError

REFRESH_INTERVAL_SECONDS = 2.0
EMPTY_LIST_RETRY_SECONDS = 0.1
MIN_HEDGE_DELAY_SECONDS = 0.05
# The hedge delay follows the mean latency, so that a slow model or an overloaded cluster gets few duplicates.
HEDGE_LATENCY_FACTOR = 3
LATENCY_SMOOTHING = 0.1
# The assumed latency until a body of a similar size has been answered.
INITIAL_SECONDS_PER_BYTE = 1e-5
# Until then, a predictor that is live may take this long without a duplicate: 20 ms a tweet, as a transformer needs.
GRACE_SECONDS_PER_BYTE = 2e-4
MAX_CONCURRENT_ATTEMPTS = 3
# For each ensemble. Further predictions queue within their timeouts, or their connections would starve the event loop.
MAX_CONCURRENT_PREDICTIONS = 256
# The connections of all predictions that name an ensemble take at most this share of RLIMIT_NOFILE.
NAMED_ENSEMBLE_FILE_SHARE = 0.5


def _compute_concurrency_limit(ensemble: str | None) -> int:
    if ensemble is None or sys.platform == "win32":
        return MAX_CONCURRENT_PREDICTIONS
    import resource  # Windows has neither this module nor the limit.

    file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    if file_limit == resource.RLIM_INFINITY:
        return MAX_CONCURRENT_PREDICTIONS
    call_count = int(NAMED_ENSEMBLE_FILE_SHARE * file_limit / (MAX_ENSEMBLE_COUNT * MAX_CONCURRENT_ATTEMPTS))
    return max(1, min(call_count, MAX_CONCURRENT_PREDICTIONS))


class Predictors:
    """With empty `urls`, the first prediction starts a task that keeps the list of predictors current."""

    def __init__(self, session: HttpSession, gateways: Gateways, urls: Sequence[str]) -> None:
        self._session = session
        self._gateways = gateways
        self._pool = EndpointPool("predictor", urls, random.getrandbits(16))
        self._round_trips = RoundTripMeter(self._pool, session.send_probe)
        # Any other URL may be a worker's or be forwarded to one, so it never gets the client's own token.
        self._node_urls: set[str] = set()
        # By ensemble and the bit length of the body's size: a slow model or a large batch is slow on every predictor,
        # and must not be sent to three.
        self._mean_latency_seconds: dict[tuple[str | None, int], float] = {}
        self._promoted_name: str | None = None
        self._ensemble_semaphores: dict[str | None, asyncio.Semaphore] = {}
        self._discovery_lock = asyncio.Lock()
        self._refresh_task: asyncio.Task[None] | None = None

    async def request_prediction(
        self, body: bytes, ensemble: str | None, timeout_seconds: float, min_version: int | None
    ) -> Prediction:
        if not self._pool.endpoints:
            await self._discover_predictors(timeout_seconds)
        if ensemble not in self._ensemble_semaphores:
            self._ensemble_semaphores[ensemble] = asyncio.Semaphore(_compute_concurrency_limit(ensemble))
        semaphore, start_time = self._ensemble_semaphores[ensemble], time.monotonic()
        try:
            async with asyncio.timeout(timeout_seconds if semaphore.locked() else None):
                await semaphore.acquire()
        except TimeoutError:
            raise UnavailableError(f"the preceding predictions did not end within {timeout_seconds:.3g} s") from None
        try:
            return await self._run_call(body, ensemble, timeout_seconds, min_version, time.monotonic() - start_time)
        finally:
            semaphore.release()

    async def _run_call(
        self, body: bytes, ensemble: str | None, timeout_seconds: float, min_version: int | None, queued_seconds: float
    ) -> Prediction:
        headers = JSON_HEADERS if min_version is None else {**JSON_HEADERS, "Expunge-Min-Version": str(min_version)}
        latency_key = (ensemble, len(body).bit_length())
        send = functools.partial(self._send, latency_key, HttpRequest("POST", "/v1/predict", body, headers))
        latency_seconds = self._mean_latency_seconds.get(latency_key, len(body) * INITIAL_SECONDS_PER_BYTE)
        # The upper bound leaves a hedge the time to finish.
        hedge_delay_seconds = max(
            MIN_HEDGE_DELAY_SECONDS, min(HEDGE_LATENCY_FACTOR * latency_seconds, timeout_seconds / 2)
        )
        grace_seconds = min(len(body) * GRACE_SECONDS_PER_BYTE, timeout_seconds / 2)
        policy = RetryPolicy(timeout_seconds, hedge_delay_seconds, MAX_CONCURRENT_ATTEMPTS, grace_seconds=grace_seconds)
        # An attempt that exceeds a measured latency is a fault of its predictor, even of a live one.
        send_probe = None if latency_key in self._mean_latency_seconds else self._session.send_probe
        call = FailoverCall(self._pool, send, policy, send_probe=send_probe)
        prediction = decode_reply(await call.run(queued_seconds), Prediction)
        if ensemble is None:
            self._follow_promotion(prediction.ensemble)
        return prediction

    def _follow_promotion(self, promoted_name: str) -> None:
        """Another model may be a thousand times slower, and each of its batches would go to three predictors."""
        if self._promoted_name not in (None, promoted_name):
            self._mean_latency_seconds = {key: value for key, value in self._mean_latency_seconds.items() if key[0]}
        self._promoted_name = promoted_name

    async def _send(self, latency_key: tuple[str | None, int], request: HttpRequest, base_url: str) -> bytes:
        if base_url not in self._node_urls:
            authorization = self._session.get_prediction_authorization()
            request = request._replace(headers={**request.headers, "Authorization": authorization})
        start_time = time.monotonic()
        reply = None
        try:
            reply = await self._session.send(request, base_url)
        finally:
            latency_seconds = time.monotonic() - start_time
            self._round_trips.record_attempt(base_url, latency_seconds, has_reply=reply is not None)
        mean_seconds = self._mean_latency_seconds.get(latency_key, latency_seconds)
        self._mean_latency_seconds[latency_key] = mean_seconds + LATENCY_SMOOTHING * (latency_seconds - mean_seconds)
        return reply

    async def _discover_predictors(self, timeout_seconds: float) -> None:
        detail = "no gateway listed the predictors"
        try:
            async with asyncio.timeout(timeout_seconds), self._discovery_lock:
                while not self._pool.endpoints and not await self._refresh_urls():
                    detail = "no predictor is known"
                    await asyncio.sleep(EMPTY_LIST_RETRY_SECONDS)
        except TimeoutError:
            raise UnavailableError(f"{detail} within {timeout_seconds:.3g} s") from None
        self._refresh_task = self._refresh_task or asyncio.create_task(self._refresh_periodically())

    async def _refresh_urls(self) -> bool:
        """Replace the known predictors, unless the gateway lists none. Return whether it listed any."""
        reply = await self._gateways.call(HttpRequest("GET", "/v1/predictors"))
        predictors = decode_reply(reply, PredictorList)
        self._session.set_worker_authority(predictors.worker_predictor_urls, predictors.worker_ca_certificate)
        self._node_urls = {*predictors.predictor_urls} - {*predictors.worker_predictor_urls}
        urls = sorted({*predictors.predictor_urls, *predictors.worker_predictor_urls})
        if urls:
            self._pool.replace_urls(urls)
        return bool(urls)

    async def _refresh_periodically(self) -> None:
        while True:
            await asyncio.sleep(REFRESH_INTERVAL_SECONDS * random.uniform(0.5, 1.5))
            # Predictions continue on the known predictors while the gateways or the leader are unavailable.
            with contextlib.suppress(ExpungeError):
                await self._refresh_urls()

    async def close(self) -> None:
        await self._round_trips.close()
        if self._refresh_task is not None:
            self._refresh_task.cancel()
            await asyncio.wait((self._refresh_task,))
