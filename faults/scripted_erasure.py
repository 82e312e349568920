"""The calls that a scenario makes about the first erasure of a run."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from functools import partial

from faults.clients import RETRY_DELAY_SECONDS, RecordingClients
from faults.history import BASELINE_INDEX, Erasure, History, PredictCall, Record

ContextFactory = Callable[[], AbstractAsyncContextManager[object]]


class ScriptedErasure:
    """The canaries `record_indexes` of `erasure` are in the vote. Only the first gateway is called."""

    def __init__(
        self,
        clients: RecordingClients,
        history: History,
        erasure: Erasure,
        record_indexes: list[int],
        retrain_corrected_wave: Callable[[int, ContextFactory], Awaitable[None]],
    ) -> None:
        self.retrain_corrected_wave = retrain_corrected_wave
        self.id = ""
        self.sdk = clients.sdk
        self.history = history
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

    async def repeat_requests(self) -> None:
        """Keep sending the erasure, a retained record, and a prediction to each node, until cancelled."""
        record = next(item for item in self.history.select_events(Record) if item.kind == "retained")
        clients, url = self._clients, self._gateway_url
        calls = [
            partial(clients.submit_erasure, url, self._erasure, True),
            partial(clients.ingest_records, url, [record]),
        ]
        calls += (partial(clients.predict_records, item, [BASELINE_INDEX]) for item in clients.predictor_urls)

        async def repeat_call(call: Callable[[], Awaitable[object]]) -> None:
            while True:
                await call()
                await asyncio.sleep(RETRY_DELAY_SECONDS)

        await asyncio.gather(*map(repeat_call, calls))

    async def predict_until(
        self, is_expected: Callable[[PredictCall], bool], node_index: int, min_version: int | None = None
    ) -> PredictCall:
        """Score the canaries on one node until a call `is_expected`, and return that call."""
        url, indexes = self._clients.predictor_urls[node_index], [BASELINE_INDEX, *self._record_indexes]
        while not is_expected(call := await self._clients.predict_records(url, indexes, min_version)):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        return call
