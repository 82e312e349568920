"""A gateway client that records when it sent each erasure and when it saw each state.

It speaks HTTP itself, so that the SDK's polling and retry intervals are no part of a measurement.
Times are nanoseconds on CLOCK_MONOTONIC.
"""

import asyncio
import itertools
import os
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Self, TypeVar

import aiohttp
import msgspec

from benchmarks.harness.clusters import Endpoints
from expunge.api import ClusterStatus, ErasureInfo, Prediction, PredictorList
from expunge.formats import ERASURE_STATES, ErasureState

LONG_POLL_SECONDS = 10
MAX_RETRY_SECONDS = 120
Body = TypeVar("Body")


@dataclass
class ErasureTrace:
    sent_at: int
    # The latest reply, and the time at which the client first knew of each state.
    info: ErasureInfo
    reached_at: dict[ErasureState, int] = field(default_factory=dict)

    def get_seconds(self, state: ErasureState) -> float:
        return (self.reached_at[state] - self.sent_at) / 1e9


def list_state_times(info: ErasureInfo) -> dict[ErasureState, int]:
    """Return the cluster's timestamp of each state that the erasure has reached, in Unix nanoseconds."""
    times = (info.received_at, info.acknowledged_at, info.retrained_at, info.purged_at)
    states = ERASURE_STATES[: ERASURE_STATES.index(info.state) + 1]
    return {state: round(moment.timestamp() * 1e6) * 1000 for state, moment in zip(states, times, strict=False)}


def encode_erasure(user_ids: Sequence[str]) -> bytes:
    return msgspec.json.encode({"user_ids": user_ids})


class GatewayClient:
    def __init__(self, endpoints: Endpoints) -> None:
        self.endpoints = endpoints
        self.retry_count = 0
        self._urls = itertools.cycle(endpoints.gateway_urls)
        # A lower bound of the cluster's clock minus the client's: no reply arrives before an event that it reports.
        self._clock_offset = -(2**63)

    async def __aenter__(self) -> Self:
        tls_context = ssl.create_default_context(cafile=os.environ.get("EXPUNGE_CA_FILE"))
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=tls_context),
            headers={"Authorization": f"Bearer {self.endpoints.token}"},
            timeout=aiohttp.ClientTimeout(sock_connect=2),
        )
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self._session.close()

    async def request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        base_url: str | None = None,
        wait_seconds: int = 0,
        timeout_seconds: float = LONG_POLL_SECONDS + 5,
    ) -> bytes:
        """Return the body of a 2xx reply. A lost connection, a timeout, a 429 and a 503 are retried."""
        headers = {"Content-Type": "application/json", "Prefer": f"respond-async, wait={wait_seconds}"}
        deadline = time.monotonic() + MAX_RETRY_SECONDS
        while True:
            url = (base_url or next(self._urls)) + path
            try:
                async with (
                    asyncio.timeout(timeout_seconds),
                    self._session.request(method, url, data=body, headers=headers) as response,
                ):
                    status, reply = response.status, await response.read()
            except (aiohttp.ClientError, TimeoutError) as error:
                status, reply = 503, repr(error).encode()
            if status < 300:
                return reply
            if status not in (429, 503) or time.monotonic() > deadline:
                raise RuntimeError(f"{method} {url} failed: {status=}, {reply=}")
            self.retry_count += 1
            await asyncio.sleep(0.05)

    async def get(self, path: str, body_type: type[Body]) -> Body:
        return msgspec.json.decode(await self.request("GET", path), type=body_type)

    async def get_status(self) -> ClusterStatus:
        return await self.get("/v1/status", ClusterStatus)

    async def list_predictor_urls(self) -> list[str]:
        return sorted(set((await self.get("/v1/predictors", PredictorList)).predictor_urls))

    async def predict(self, predictor_url: str, texts: Sequence[str]) -> Prediction:
        body = msgspec.json.encode({"texts": texts})
        return msgspec.json.decode(
            await self.request("POST", "/v1/predict", body, base_url=predictor_url), type=Prediction
        )

    async def erase(self, body: bytes, state: ErasureState) -> ErasureTrace:
        """Send the erasure request `body`, and follow the erasure until it reaches `state`."""
        sent_at = time.monotonic_ns()
        reply = await self.request("POST", "/v1/erasures", body, wait_seconds=LONG_POLL_SECONDS)
        trace = ErasureTrace(sent_at, msgspec.json.decode(reply, type=ErasureInfo))
        self._record_reply(trace)
        await self.wait_until(trace, state)
        return trace

    async def wait_until(self, trace: ErasureTrace, state: ErasureState) -> None:
        while state not in trace.reached_at:
            next_state = ERASURE_STATES[len(trace.reached_at)]
            path = f"/v1/erasures/{trace.info.id}?wait={next_state}&timeout_seconds={LONG_POLL_SECONDS}"
            trace.info = await self.get(path, ErasureInfo)
            self._record_reply(trace)

    def convert_state_times(self, info: ErasureInfo) -> dict[ErasureState, int]:
        """Return the cluster's timestamps on the client's clock. The error makes each later, never earlier."""
        return {state: moment - self._clock_offset for state, moment in list_state_times(info).items()}

    def _record_reply(self, trace: ErasureTrace) -> None:
        now = time.monotonic_ns()
        for state, moment in list_state_times(trace.info).items():
            trace.reached_at.setdefault(state, now)
            self._clock_offset = max(self._clock_offset, moment - now)
