"""Sums of the models that one reducer reads itself.

The models of a partial sum stay cached, because the next sum subtracts a replaced model after the sweeper may have
deleted it. They are copies and not mappings, so they keep no deleted file on the disk (P8).

A sum is *cold* if it has many models and no cached one is near it, as after a start. It can take longer than its
callers wait, and every later sum of those shards derives from it. So cold sums run one at a time, and one that has
started always ends.
"""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from expunge.control.replicas import REPLICA_COUNT, get_placement_group
from expunge.errors import UnavailableError, UnreadableModelsError
from expunge.formats import Voter
from expunge.models.fused_ensemble import Accumulators, Fusion, copy_accumulators
from expunge.models.weights import Buffer, decode_weights
from expunge.services.model_reads import ModelReader
from expunge.services.sums.protocol import StripeId, VoterSet
from expunge.services.sums.result_cache import ByteLimit, ResultCache
from expunge.services.sums.stripes import (
    MAX_INLINE_BYTES,
    Stripe,
    StripeLayout,
    add_voter_checksums,
    run_arithmetic,
    verify_checksums,
)
from expunge.transport.quorum import discard_peer_error

logger = logging.getLogger(__name__)

# Four versions, each of this node's models and of those of two nodes for which it is the substitute.
MAX_CACHED_COUNT = 4 * REPLICA_COUNT
MAX_RUNNING_COUNT = 16
# For the cached sums, and again for those in progress.
MAX_SUM_BYTES = 256 * 1024**2
# A substitute alternates between two sums for each part, so it keeps two of any size.
MIN_CACHED_COUNT = 2
SUPERSEDED_IDLE_SECONDS = 1
# A smaller sum takes about as long as one slow read, for which it should not wait.
MIN_COLD_VOTER_COUNT = 16
# The models that one sum holds at a time, beside the cache.
MAX_BATCH_BYTES = 64 * 1024**2


class PartialSum(NamedTuple):
    accumulators: Accumulators
    # Views of `accumulators`.
    stripes: list[Stripe]


class PartialSums:
    def __init__(self, fusion: Fusion, layout: StripeLayout, models: ModelReader[Buffer]) -> None:
        self._fusion = fusion
        self._layout = layout
        self._models = models
        # By the id of stripe 0.
        self.cache: ResultCache[StripeId, PartialSum] = ResultCache(
            MAX_CACHED_COUNT, MAX_RUNNING_COUNT, ByteLimit(MAX_SUM_BYTES, lambda _: layout.sum_bytes, MIN_CACHED_COUNT)
        )
        self._slots = asyncio.Semaphore(max(MAX_SUM_BYTES // max(layout.sum_bytes, 1), 1))
        self._cold_sum: asyncio.Task[PartialSum] | None = None
        # Of the first cold sum, on the event loop's clock.
        self.first_start_time: float | None = None
        self.first_end_time: float | None = None

    def close(self) -> None:
        if self._cold_sum:
            self._cold_sum.cancel()

    async def get_stripe(self, stripe_id: StripeId) -> Stripe:
        key = StripeId(stripe_id.voters, 0, stripe_id.count)
        return (await self.cache.get_result(key, lambda: self._compute_sum(key))).stripes[stripe_id.index]

    def is_sum_cold(self, voters: VoterSet) -> bool:
        return len(voters) >= MIN_COLD_VOTER_COUNT and not self._list_near_keys(voters)

    async def _compute_sum(self, key: StripeId) -> PartialSum:
        while self.is_sum_cold(key.voters):
            if self._cold_sum is None:
                if self.first_start_time is None:
                    self.first_start_time = asyncio.get_running_loop().time()
                self._cold_sum = asyncio.create_task(self._build_sum(key))
                self._cold_sum.add_done_callback(self._end_cold_sum)
                return await asyncio.shield(self._cold_sum)
            await asyncio.wait([self._cold_sum])
        return self.cache.find_result(key) or await self._build_sum(key)

    def _end_cold_sum(self, task: asyncio.Task[PartialSum]) -> None:
        self._cold_sum, self.first_end_time = None, self.first_end_time or task.get_loop().time()
        discard_peer_error(task)

    async def _build_sum(self, key: StripeId) -> PartialSum:
        async with self._slots:
            self.cache.reserve_bytes(self._layout.sum_bytes)
            accumulators, added_voters = await self._subtract_from_nearest_sum(key.voters)
            if self._layout.sum_bytes > MAX_SUM_BYTES:
                self._drop_superseded_sums(key.voters)
            unreadable_voters: set[Voter] = set()
            for batch in _split_batches(added_voters):
                unreadable_voters |= await self._read_and_add_models(accumulators, batch)
            readable_key = StripeId(key.voters - unreadable_voters, 0, key.count) if unreadable_voters else key
            stripes = await run_arithmetic(self._layout.sum_bytes, self._layout.split_sum, accumulators, key.count)
            self._verify_sum(stripes, readable_key.voters)
            # After a failed read, the version without the unreadable models needs exactly this sum.
            partial_sum = self.cache.store_result(readable_key, PartialSum(accumulators, stripes))
        if unreadable_voters:
            # The caller counts how often it gets each key. No substitute need confirm what every store has answered.
            counts = {voter: REPLICA_COUNT if self._models.is_model_lost(voter) else 1 for voter in unreadable_voters}
            raise UnreadableModelsError.from_keys(voter.reference.key for voter in Counter(counts).elements())
        return partial_sum

    def _drop_superseded_sums(self, voters: VoterSet) -> None:
        """Drop the sums that have a shard of `voters`, unless a predictor is still fetching their parts."""
        groups = {get_placement_group(voter.reference.key) for voter in voters}
        for key in self.cache.list_idle_keys(SUPERSEDED_IDLE_SECONDS):
            if any(get_placement_group(voter.reference.key) in groups for voter in key.voters):
                self.cache.drop_result(key)

    def _list_near_keys(self, voters: VoterSet) -> list[StripeId]:
        """Return the cached sums that differ from `voters` by fewer models than those have, the nearest first."""
        distances = {key: len(key.voters ^ voters) for key in self.cache.results}
        return sorted((key for key in distances if distances[key] < len(voters)), key=distances.__getitem__)

    async def _subtract_from_nearest_sum(self, voters: VoterSet) -> tuple[Accumulators, VoterSet]:
        """Return new accumulators that hold a subset of `voters`, and the voters that they lack."""
        for key in self._list_near_keys(voters):
            removed_models = self._models.find_models(removed_voters := key.voters - voters)
            if len(removed_models) == len(removed_voters):
                base = self.cache.results[key].accumulators
                accumulators = await run_arithmetic(self._layout.sum_bytes, copy_accumulators, base)
                await self._add_models(accumulators, removed_models, -1)
                return accumulators, voters - key.voters
        return self._fusion.create_accumulators(), voters

    async def _read_and_add_models(self, accumulators: Accumulators, voters: list[Voter]) -> set[Voter]:
        """Return the voters whose models cannot be read."""
        models = self._models.find_models(voters)
        with contextlib.suppress(UnreadableModelsError):
            await self._models.read_missing_models(voters, models)
        await self._add_models(accumulators, models, 1)
        return set(voters) - models.keys()

    async def _add_models(self, accumulators: Accumulators, models: Mapping[Voter, Buffer], sign: int) -> None:
        def add_terms(batch: list[Buffer]) -> None:
            for model in batch:
                self._fusion.add_terms(accumulators, decode_weights(model), sign)

        sum_bytes, buffers = self._layout.sum_bytes, list(models.values())
        batch_size = max(MAX_INLINE_BYTES // sum_bytes, 1)
        for start in range(0, len(buffers), batch_size):
            if start:
                await asyncio.sleep(0)
            await run_arithmetic(batch_size * sum_bytes, add_terms, buffers[start : start + batch_size])

    def _verify_sum(self, stripes: list[Stripe], voters: VoterSet) -> None:
        try:
            verify_checksums(stripes[0].checksums, add_voter_checksums(voters))
        except UnavailableError as error:
            logger.error("%s, although every model matched its digest", error)
            for key in list(self.cache.results):  # This process's memory may be corrupt.
                self.cache.drop_result(key)
            raise


def _split_batches(voters: VoterSet) -> Iterator[list[Voter]]:
    """Yield batches of at most MAX_BATCH_BYTES, or of one larger model."""
    batch: list[Voter] = []
    batch_bytes = 0
    for voter in voters:
        if batch and batch_bytes + voter.reference.size > MAX_BATCH_BYTES:
            yield batch
            batch, batch_bytes = [], 0
        batch.append(voter)
        batch_bytes += voter.reference.size
    if batch:
        yield batch
