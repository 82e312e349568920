"""Reads of the models of many voters."""

import asyncio
import contextlib
import sys
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import Generic, TypeVar

from expunge.errors import ObjectUnavailableError, UnreadableModelsError
from expunge.formats import ObjectReference, Voter
from expunge.services.sums.result_cache import ResultCache
from expunge.transport.quorum import discard_peer_error

Model = TypeVar("Model")

MAX_CONCURRENT_READ_COUNT = 8


class ModelReader(Generic[Model]):
    """Reads each model once, and few at a time, however many sums or versions ask for it.

    An overload makes callers repeat their requests. If each repetition read its models again, it would never end.
    """

    def __init__(self, read_model: Callable[[ObjectReference], Awaitable[Model]]) -> None:
        self._read_model = read_model
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READ_COUNT)
        self._models: ResultCache[Voter, Model] = ResultCache(sys.maxsize, sys.maxsize)

    def close(self) -> None:
        self._models.close()

    def drop_idle_models(self, idle_seconds: float) -> None:
        for voter in self._models.list_idle_keys(idle_seconds):
            self._models.drop_result(voter)

    async def read_missing_models(self, voters: Collection[Voter], models: dict[Voter, Model]) -> None:
        """Add the models of `voters` that `models` lacks.

        UnreadableModelsError comes after all reads and names every failed one, so the leader can replace them at once.
        """
        queue = [voter for voter in voters if voter not in models]

        async def read_queued_models() -> None:
            while queue:
                voter = queue.pop()
                with contextlib.suppress(ObjectUnavailableError):
                    read = asyncio.create_task(self._models.get_result(voter, partial(self._read_in_slot, voter)))
                    read.add_done_callback(discard_peer_error)
                    models[voter] = await asyncio.shield(read)  # The next request probably needs the model too.

        await asyncio.gather(*(read_queued_models() for _ in range(min(len(queue), MAX_CONCURRENT_READ_COUNT))))
        if keys := [voter.reference.key for voter in voters if voter not in models]:
            raise UnreadableModelsError.from_keys(keys)

    async def _read_in_slot(self, voter: Voter) -> Model:
        async with self._read_slots:
            return await self._read_model(voter.reference)
