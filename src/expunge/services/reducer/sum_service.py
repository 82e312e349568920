"""One reducer's part in the sums of one ensemble: a reduce-scatter followed by an all-gather.

`get_sum` collects each stripe from the reducer that `reduce_stripe` adds it on, from the partial sums that `sum_models`
computes on the voters' owners. Each level calls only the next, so requests form no cycle.

P8: a sum is tainted like its models. It is never written to a disk, and leaves the memory within seconds of the sweep.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from expunge.config import NodeConfig
from expunge.control.replicas import REPLICA_COUNT, get_placement_group
from expunge.errors import UnavailableError, UnreadableModelsError
from expunge.formats import Voter
from expunge.models.fused_ensemble import Fusion
from expunge.models.weights import Buffer
from expunge.services.model_reads import ModelReader
from expunge.services.reducer.known_voters import compute_voters_digest
from expunge.services.reducer.partial_sums import PartialSum, derive_sum
from expunge.services.sums.protocol import (
    EncodedStripe,
    ReduceStripe,
    StripeId,
    SumModels,
    UnknownVotersError,
    VoterSet,
)
from expunge.services.sums.reducer_client import CallLevel, ReducerClient
from expunge.services.sums.result_cache import ResultCache
from expunge.services.sums.stripes import (
    Stripe,
    StripeLayout,
    add_stripes,
    encode_stripe,
    run_arithmetic,
    verify_checksums,
)

logger = logging.getLogger(__name__)

# Each stripe costs a call to every node.
MAX_STRIPE_COUNT = 16
# The served version, the next one, an announced group, and a fence.
CACHED_VERSION_COUNT = 4
# Predictors that have fallen behind ask for different versions, and failures split a sum into more parts. Without these
# limits that work makes calls time out, which causes more of it (journal/decisions/sum-distribution.md).
MAX_FETCH_COUNT = 4
MAX_REDUCTION_COUNT = 16
# A sum with a swept model is kept for this long after its last use, for a predictor that lags by a version.
RETENTION_SECONDS = 3.0


class _SplitSum(NamedTuple):
    partial_sum: PartialSum
    stripes: list[Stripe]


class SumService:
    def __init__(self, fusion: Fusion, node_name: str, models: ModelReader[Buffer], reducers: ReducerClient) -> None:
        self._fusion = fusion
        self._node_name = node_name
        self._models = models
        self._reducers = reducers
        self._layout = StripeLayout(fusion)
        self._sums: ResultCache[VoterSet, list[EncodedStripe]] = ResultCache(CACHED_VERSION_COUNT, MAX_FETCH_COUNT)
        self._stripes: ResultCache[StripeId, EncodedStripe] = ResultCache(MAX_REDUCTION_COUNT, MAX_REDUCTION_COUNT)
        # The inputs of `_stripes`. A node whose voters have not changed is not called again.
        self._partial_stripes: ResultCache[StripeId, Stripe] = ResultCache(0, 0)
        # By the id of stripe 0.
        self._partial_sums: ResultCache[StripeId, _SplitSum] = ResultCache(
            CACHED_VERSION_COUNT * REPLICA_COUNT, MAX_REDUCTION_COUNT
        )
        self._caches: list[ResultCache[Any, Any]] = [
            self._sums,
            self._stripes,
            self._partial_stripes,
            self._partial_sums,
        ]

    def close(self) -> None:
        for cache in self._caches:
            cache.close()

    def list_model_keys(self) -> set[str]:
        """Return the keys of the models in the sums that `drop_tainted_sums` may drop."""
        voter_sets = {voters for _, _, voters in self._iterate_idle_sums()}
        return {voter.reference.key for voters in voter_sets for voter in voters}

    def drop_tainted_sums(self, swept_keys: frozenset[str]) -> None:
        for cache, key, voters in self._iterate_idle_sums() if swept_keys else ():
            if any(voter.reference.key in swept_keys for voter in voters):
                cache.drop_result(key)

    def _iterate_idle_sums(self) -> Iterator[tuple[ResultCache[Any, Any], Any, VoterSet]]:
        for cache in self._caches:
            for key in cache.list_idle_keys(RETENTION_SECONDS):
                yield cache, key, key.voters if isinstance(key, StripeId) else key

    async def get_sum(self, voters: VoterSet) -> list[EncodedStripe]:
        return await self._sums.get_result(voters, lambda: self._gather_stripes(voters))

    async def reduce_stripe(self, stripe_id: StripeId) -> EncodedStripe:
        return await self._stripes.get_result(stripe_id, lambda: self._add_partial_stripes(stripe_id))

    async def sum_models(self, stripe_id: StripeId) -> EncodedStripe:
        return await self._encode_stripe(await self._get_own_stripe(stripe_id))

    async def _gather_stripes(self, voters: VoterSet) -> list[EncodedStripe]:
        default_names, digest = list(self._reducers.nodes)[:MAX_STRIPE_COUNT], compute_voters_digest(voters)

        async def fetch_stripe(node: NodeConfig, index: int) -> tuple[int, EncodedStripe]:
            stripe_id = StripeId(voters, index, len(default_names))
            if node.name == self._node_name:
                return index, await self.reduce_stripe(stripe_id)
            try:
                encoded = await self._reducers.call_reducer(node, ReduceStripe(digest, index, stripe_id.count))
            except UnknownVotersError:
                encoded = await self._reducers.call_reducer(node, ReduceStripe(voters, index, stripe_id.count))
            await self._decode_stripe(encoded, stripe_id)
            return index, encoded

        async def fetch_stripes(node: NodeConfig, indexes: frozenset[int]) -> list[tuple[int, EncodedStripe]]:
            return await asyncio.gather(*(fetch_stripe(node, index) for index in indexes))

        rankings = {
            index: self._reducers.rank_reducers(f"stripe-{index}", name) for index, name in enumerate(default_names)
        }
        parts = await self._reducers.distribute_items(rankings, fetch_stripes, CallLevel.REDUCE_STRIPE, voters)
        stripes = {index: encoded for part in parts for index, encoded in part}
        return [stripes[index] for index in rankings]

    async def _add_partial_stripes(self, stripe_id: StripeId) -> EncodedStripe:
        async def fetch_partial_stripe(node: NodeConfig, voters: VoterSet) -> Stripe:
            partial_id = StripeId(voters, stripe_id.index, stripe_id.count)
            if node.name == self._node_name:
                return await self._get_own_stripe(partial_id)
            if (stripe := self._partial_stripes.find_result(partial_id)) is None:
                encoded = await self._reducers.call_reducer(node, SumModels(partial_id))
                stripe = self._partial_stripes.store_result(partial_id, await self._decode_stripe(encoded, partial_id))
            return stripe

        async def fetch_partial_stripes(node: NodeConfig, voter_sets: frozenset[VoterSet]) -> list[Stripe]:
            unreadable_keys: list[str] = []

            async def fetch_if_readable(voters: VoterSet) -> Stripe | None:
                try:
                    return await fetch_partial_stripe(node, voters)
                except UnreadableModelsError as error:
                    unreadable_keys.extend(error.list_keys())
                    return None

            stripes = await asyncio.gather(*map(fetch_if_readable, voter_sets))
            if unreadable_keys:
                raise UnreadableModelsError.from_keys(unreadable_keys)
            return [stripe for stripe in stripes if stripe is not None]

        self._partial_stripes.max_result_count = CACHED_VERSION_COUNT * len(self._reducers.nodes)
        voters = stripe_id.voters
        rankings = self._partition_voters(voters)
        results = await self._reducers.distribute_items(rankings, fetch_partial_stripes, CallLevel.SUM_MODELS, voters)
        parts = [stripe for stripes in results for stripe in stripes]
        byte_count = self._layout.sum_bytes * len(parts) // stripe_id.count
        return await self._encode_stripe(await run_arithmetic(byte_count, add_stripes, parts))

    def _partition_voters(self, voters: VoterSet) -> dict[VoterSet, Sequence[str]]:
        """Return the voters of each first owner, with the ranking of the reducers that may sum them.

        A set moves as a whole. If its voters went to their other owners, then reducers that avoid different nodes
        would each ask for different sums, and that work would make more nodes late (journal/decisions/striped-sums.md).
        """
        voters_by_owner = defaultdict(list)
        for voter in voters:
            voters_by_owner[self._reducers.rank_reducers(get_placement_group(voter.reference.key))[0]].append(voter)
        return {
            frozenset(owned_voters): self._reducers.rank_reducers(f"models-{name}", name)
            for name, owned_voters in voters_by_owner.items()
        }

    async def _get_own_stripe(self, stripe_id: StripeId) -> Stripe:
        key = StripeId(stripe_id.voters, 0, stripe_id.count)
        split_sum = await self._partial_sums.get_result(key, lambda: self._read_and_sum_models(key))
        return split_sum.stripes[stripe_id.index]

    def _list_partial_sums(self) -> list[PartialSum]:
        return [PartialSum({}, self._layout.zeros), *(item.partial_sum for item in self._partial_sums.results.values())]

    async def _read_and_sum_models(self, stripe_id: StripeId) -> _SplitSum:
        voters, sums = stripe_id.voters, self._list_partial_sums()
        models = {voter: known.models[voter] for known in sums for voter in voters.intersection(known.models)}
        try:
            await self._models.read_missing_models(voters, models)
        except UnreadableModelsError:
            # The version without them needs exactly this sum.
            readable_id = StripeId(frozenset(models), 0, stripe_id.count)
            self._partial_sums.store_result(readable_id, await self._compute_partial_sum(models, stripe_id.count))
            raise
        return await self._compute_partial_sum(models, stripe_id.count)

    async def _compute_partial_sum(self, models: Mapping[Voter, Buffer], stripe_count: int) -> _SplitSum:
        voters = frozenset(models)
        base = min(self._list_partial_sums(), key=lambda partial_sum: partial_sum.count_changes(voters))

        def derive_and_split_sum() -> _SplitSum:
            partial_sum = derive_sum(self._fusion, base, models)
            return _SplitSum(partial_sum, self._layout.split_sum(partial_sum.accumulators, stripe_count))

        split_sum = await run_arithmetic(base.count_changes(voters) * self._layout.sum_bytes, derive_and_split_sum)
        try:
            verify_checksums(split_sum.stripes[0].checksums, voters)
        except UnavailableError as error:
            logger.error("%s, although every model matched its digest", error)
            for key in list(self._partial_sums.results):  # This process's memory may be corrupt.
                self._partial_sums.drop_result(key)
            raise
        return split_sum

    async def _encode_stripe(self, stripe: Stripe) -> EncodedStripe:
        # Within one machine, compressing takes longer than the copies that it saves.
        should_compress = len({node.host for node in self._reducers.nodes.values()}) > 1
        byte_count = self._layout.sum_bytes // len(stripe.checksums)
        return await run_arithmetic(byte_count, encode_stripe, stripe, should_compress)

    async def _decode_stripe(self, encoded: EncodedStripe, stripe_id: StripeId) -> Stripe:
        byte_count = self._layout.sum_bytes // stripe_id.count
        return await run_arithmetic(byte_count, self._layout.decode_stripe, encoded, stripe_id)
