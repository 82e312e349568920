"""Reads of the models of many voters."""

import asyncio
import contextlib
import math
import sys
import time
from collections.abc import Awaitable, Callable, Collection, Container
from functools import partial
from operator import itemgetter
from typing import Generic, TypeVar

from expunge.errors import ObjectUnavailableError, UnreadableModelsError
from expunge.formats import ObjectReference, Voter
from expunge.services.sums.result_cache import ByteLimit, ResultCache
from expunge.storage.objects.client import ObjectLostError
from expunge.transport.quorum import discard_peer_error

Model = TypeVar("Model")

MAX_CONCURRENT_READ_COUNT = 8
MAX_PREFETCH_COUNT = 64
# The search for a lost model asks every store. It is not repeated for this multiple of its duration, up to this time.
RETRY_TO_SEARCH_TIME_RATIO = 8
MAX_RETRY_DELAY_SECONDS = 4


class ModelReader(Generic[Model]):
    """Reads each model once, and few at a time, however many sums or versions ask for it.

    An overload makes callers repeat their requests. If each repetition read its models again, it would never end.
    """

    def __init__(
        self,
        read_model: Callable[[ObjectReference], Awaitable[Model]],
        max_bytes: float = math.inf,
        trusts_losses: bool = False,
    ) -> None:
        """The cached models stay within `max_bytes`, except for a single larger one.

        With `trusts_losses`, an ObjectLostError is remembered, as the answer that any other node would get too.
        """
        self._trusts_losses = trusts_losses
        self._read_model = read_model
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READ_COUNT)
        self._max_bytes = max_bytes
        self._prefetches: dict[Voter, asyncio.Task[Model]] = {}
        # For each model that every store lacked at its last read, the time of the next.
        self._retry_times: dict[Voter, float] = {}
        # Each model is stored with its size.
        self._models: ResultCache[Voter, tuple[Model, int]] = ResultCache(
            sys.maxsize, sys.maxsize, ByteLimit(max_bytes, itemgetter(1))
        )

    def close(self) -> None:
        for prefetch in self._prefetches.values():
            prefetch.cancel()
        self._models.close()

    def drop_idle_models(self, idle_seconds: float, kept_voters: Container[Voter] = ()) -> None:
        now = time.monotonic()
        self._retry_times = {
            voter: retry_time
            for voter, retry_time in self._retry_times.items()
            if retry_time + MAX_RETRY_DELAY_SECONDS > now
        }
        for voter in self._models.list_idle_keys(idle_seconds):
            if voter not in kept_voters:
                self._models.drop_result(voter)

    def find_models(self, voters: Collection[Voter]) -> dict[Voter, Model]:
        """Return those of the models of `voters` that are cached."""
        return {voter: result[0] for voter in voters if (result := self._models.results.get(voter))}

    def is_model_lost(self, voter: Voter) -> bool:
        """Return whether every store has recently answered that it lacks the model of `voter`."""
        return voter in self._retry_times

    def start_prefetch(self, voter: Voter) -> bool:
        """Read the model of `voter` and return True, unless many reads wait, or it could evict one that a sum needs."""
        prefetches = self._prefetches
        byte_count = self._models.byte_count + sum(item.reference.size for item in (*prefetches, voter))
        if voter not in prefetches and len(prefetches) < MAX_PREFETCH_COUNT and byte_count <= self._max_bytes:
            prefetch = prefetches[voter] = asyncio.create_task(self.get_model(voter))
            prefetch.add_done_callback(lambda _: prefetches.pop(voter))
            prefetch.add_done_callback(discard_peer_error)
        return voter in prefetches

    async def get_model(self, voter: Voter) -> Model:
        """Raises ObjectUnavailableError. A cancellation does not end the read, because a retry needs it too."""
        if result := self._models.find_result(voter):
            return result[0]
        if time.monotonic() < self._retry_times.get(voter, 0):
            raise ObjectLostError(f"{voter.reference.key}: no node had a valid copy at the last read")
        read = asyncio.create_task(self._models.get_result(voter, partial(self._read_in_slot, voter)))
        read.add_done_callback(discard_peer_error)
        return (await asyncio.shield(read))[0]

    async def read_missing_models(self, voters: Collection[Voter], models: dict[Voter, Model]) -> None:
        """Add the models of `voters` that `models` lacks.

        UnreadableModelsError comes after all reads and names every failed one, so the leader can replace them at once.
        """
        queue = [voter for voter in voters if voter not in models]

        async def read_queued_models() -> None:
            while queue:
                voter = queue.pop()
                with contextlib.suppress(ObjectUnavailableError):
                    models[voter] = await self.get_model(voter)

        await asyncio.gather(*(read_queued_models() for _ in range(min(len(queue), MAX_CONCURRENT_READ_COUNT))))
        if keys := [voter.reference.key for voter in voters if voter not in models]:
            raise UnreadableModelsError.from_keys(keys)

    async def _read_in_slot(self, voter: Voter) -> tuple[Model, int]:
        async with self._read_slots:
            self._models.reserve_bytes(voter.reference.size)
            self._retry_times.pop(voter, None)
            start_time = time.monotonic()
            try:
                return await self._read_model(voter.reference), voter.reference.size
            except ObjectLostError:
                if self._trusts_losses:
                    delay_seconds = RETRY_TO_SEARCH_TIME_RATIO * ((now := time.monotonic()) - start_time)
                    self._retry_times[voter] = now + min(delay_seconds, MAX_RETRY_DELAY_SECONDS)
                raise
