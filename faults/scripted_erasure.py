"""The calls that a scenario makes about the first erasure of a run."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager

from faults.clients import RETRY_DELAY_SECONDS, RecordingClients
from faults.history import BASELINE_INDEX, Erasure, PredictCall

ContextFactory = Callable[[], AbstractAsyncContextManager[object]]


class ScriptedErasure:
    """The canaries `record_indexes` of `erasure` are in the vote. Only the first gateway is called."""

    def __init__(
        self,
        clients: RecordingClients,
        erasure: Erasure,
        record_indexes: list[int],
        retrain_corrected_wave: Callable[[int, ContextFactory], Awaitable[None]],
    ) -> None:
        self.retrain_corrected_wave = retrain_corrected_wave
        self.id = ""
        self.sdk = clients.sdk
        self._clients = clients
        self._erasure = erasure
        self._record_indexes = record_indexes
        self._gateway_url = clients.gateway_urls[0]

    async def submit_request(self) -> None:
        """Return when the erasure is durable."""
        while not (info := (await self._clients.submit_erasure(self._gateway_url, self._erasure, True)).info):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        self.id = info.id

    async def wait_for_state(self, state: str) -> None:
        await self._clients.wait_for_state(lambda: self._gateway_url, self._erasure.number, self.id, state)

    async def predict_until(
        self, is_expected: Callable[[PredictCall], bool], node_index: int, min_version: int | None = None
    ) -> PredictCall:
        """Score the canaries on one node until a call `is_expected`, and return that call."""
        url, indexes = self._clients.predictor_urls[node_index], [BASELINE_INDEX, *self._record_indexes]
        while not is_expected(call := await self._clients.predict_records(url, indexes, min_version)):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        return call
