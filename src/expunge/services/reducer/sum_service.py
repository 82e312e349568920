"""One reducer's part in the sums of one ensemble: a reduce-scatter followed by an all-gather, in rows of nodes.

`get_sum` collects each stripe from its column in this node's row. With one row, that reducer adds the stripe up from
the partial sums that `sum_models` computes on the voters' owners. With several, it does so for the owners in its row,
and gets the whole stripe from the *root* of its column, which adds the rows. So a reducer exchanges stripes only with
its row and its column (journal/decisions/sums-in-rows.md).

P8: a sum is tainted like its models. It is never written to a disk, and leaves the memory within seconds of the sweep.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from typing import Any

from expunge.config import NodeConfig
from expunge.errors import ExpungeError, InvalidInputError, UnreadableModelsError
from expunge.formats import Voter
from expunge.models.fused_ensemble import Fusion, count_bytes
from expunge.models.weights import Buffer
from expunge.services.model_reads import ModelReader
from expunge.services.reducer.early_sums import EarlySums
from expunge.services.reducer.known_voters import KnownVoters, NamedVoters, VoterPartitioner
from expunge.services.reducer.partial_sums import PartialSums
from expunge.services.reducer.substitute import Substitute
from expunge.services.sums.protocol import (
    EncodedStripe,
    ReduceStripe,
    StripeId,
    StripeSource,
    SumModels,
    UnknownVotersError,
    VoterDelta,
)
from expunge.services.sums.reducer_client import MAX_STRIPE_COUNT, CallLevel, ReducerClient
from expunge.services.sums.result_cache import ByteLimit, ResultCache
from expunge.services.sums.stripes import (
    CODEC_COST_RATIO,
    Stripe,
    StripeLayout,
    add_stripes,
    encode_stripe,
    run_arithmetic,
)
from expunge.transport.peer_table import PeerState

# The served version, the next one, an announced group, and a fence.
CACHED_VERSION_COUNT = 4
# For each of the three caches of stripes.
MAX_CACHED_BYTES = 48 * 1024**2
# Predictors that have fallen behind ask for different versions, and failures split a sum into more parts. Without these
# limits that work makes calls time out, which causes more of it (journal/decisions/sum-distribution.md).
MAX_FETCH_COUNT = 4
MAX_REDUCTION_COUNT = 16
# A sum with a swept model is kept for this long after its last use, for a predictor that lags by a version.
RETENTION_SECONDS = 3.0


class SumService:
    def __init__(
        self,
        fusion: Fusion,
        node_name: str,
        models: ModelReader[Buffer],
        reducers: ReducerClient,
        known_voters: KnownVoters,
    ) -> None:
        self._node_name = node_name
        self._reducers = reducers
        self._known_voters = known_voters
        self._partitioner = VoterPartitioner(reducers)
        self._layout = StripeLayout(fusion)
        self._partial_sums = PartialSums(fusion, self._layout, models)
        self.early_sums = EarlySums(self._partial_sums)
        self._substitute = Substitute(self._partial_sums, self._layout, models, reducers)
        # By the id of the part.
        self._parts: ResultCache[StripeId, list[EncodedStripe]] = ResultCache(
            CACHED_VERSION_COUNT,
            MAX_FETCH_COUNT,
            ByteLimit(MAX_CACHED_BYTES, lambda stripes: sum(len(stripe.values) for stripe in stripes)),
        )
        # One cache for each source, because a computation must not wait for one that has called this reducer.
        stripe_limit = ByteLimit(MAX_CACHED_BYTES // len(StripeSource), lambda stripe: len(stripe.values))
        self._stripes: dict[StripeSource, ResultCache[StripeId, EncodedStripe]] = {
            source: ResultCache(MAX_REDUCTION_COUNT, MAX_REDUCTION_COUNT, stripe_limit) for source in StripeSource
        }
        # The inputs of `_stripes`. A node or a row whose voters have not changed is not called again.
        self._input_stripes: ResultCache[StripeId, Stripe] = ResultCache(
            0, 0, ByteLimit(MAX_CACHED_BYTES, lambda stripe: count_bytes(stripe.values))
        )
        self._caches: list[ResultCache[StripeId, Any]] = [
            self._parts,
            *self._stripes.values(),
            self._input_stripes,
            self._partial_sums.cache,
        ]

    def close(self) -> None:
        self.early_sums.close()
        self._partial_sums.close()
        for cache in self._caches:
            cache.close()

    def list_summed_voters(self) -> set[Voter]:
        """Return the voters of the cached partial sums, whose models the next sum may subtract."""
        return set().union(*(key.voters for key in self._partial_sums.cache.results))

    def list_model_keys(self) -> set[str]:
        """Return the keys of the models in the sums that `drop_tainted_sums` may drop."""
        voters = set[Voter]().union(*{key.voters for _, key in self._iterate_idle_sums()})
        return {voter.reference.key for voter in voters}

    def drop_tainted_sums(self, swept_keys: frozenset[str]) -> None:
        for cache, key in self._iterate_idle_sums() if swept_keys else ():
            if any(voter.reference.key in swept_keys for voter in key.voters):
                cache.drop_result(key)

    def _iterate_idle_sums(self) -> Iterator[tuple[ResultCache[StripeId, Any], StripeId]]:
        for cache in self._caches:
            for key in cache.list_idle_keys(RETENTION_SECONDS):
                yield cache, key

    async def get_sum(self, named: NamedVoters, part_index: int) -> list[EncodedStripe]:
        if not 0 <= part_index < (part_count := self._layout.part_count):
            raise InvalidInputError(f"{part_index=} is not below {part_count=}")
        part_id = StripeId(named.voters, part_index, part_count)
        return await self._parts.get_result(part_id, lambda: self._gather_stripes(named, part_index))

    def find_row(self, named: NamedVoters, row_digest: bytes) -> NamedVoters:
        """Raise UnknownVotersError if no row of `named` has `row_digest`, as while the caller knows other members."""
        for row in self._partitioner.divide_voters(named.voters).rows.values():
            if row.digest == row_digest:
                return row
        raise UnknownVotersError(f"no row has the digest {row_digest.hex()}")

    async def reduce_stripe(self, named: NamedVoters, index: int, count: int, source: StripeSource) -> EncodedStripe:
        compute_stripe = {
            StripeSource.OWNERS: self._add_owner_stripes,
            StripeSource.ROWS: self._add_row_stripes,
            StripeSource.ROOT: self._fetch_root_stripe,
        }[source]
        stripe_id = StripeId(named.voters, index, count)
        return await self._stripes[source].get_result(stripe_id, lambda: compute_stripe(named, stripe_id))

    async def sum_models(self, request: SumModels) -> EncodedStripe:
        return await self._encode_stripe(await self._get_partial_stripe(request))

    async def _get_partial_stripe(self, request: SumModels) -> Stripe:
        owner = self._reducers.find_owner(next(iter(request.stripe_id.voters)))
        if owner.name == self._node_name:
            self.early_sums.record_request(request.stripe_id)
        elif not request.is_forwarded:
            return await self._substitute.get_stripe(request, owner)
        return await self._partial_sums.get_stripe(request.stripe_id)

    async def _gather_stripes(self, named: NamedVoters, part_index: int) -> list[EncodedStripe]:
        rows = self._reducers.rows
        relay_names = next((row for row in rows if self._node_name in row), rows[0])[:MAX_STRIPE_COUNT]
        first_index, count = part_index * len(relay_names), self._layout.part_count * len(relay_names)

        async def fetch_stripe(node: NodeConfig, column: int) -> tuple[int, EncodedStripe]:
            source = StripeSource.OWNERS
            if len(rows) > 1:
                # The substitute for a relay is the root itself.
                is_relay = node.name == relay_names[column] != rows[column % len(rows)][column]
                source = StripeSource.ROOT if is_relay else StripeSource.ROWS
            return column, await self._fetch_stripe(node, named, first_index + column, count, source)

        async def fetch_stripes(node: NodeConfig, columns: frozenset[int]) -> list[tuple[int, EncodedStripe]]:
            return await asyncio.gather(*(fetch_stripe(node, column) for column in columns))

        rankings = {column: self._reducers.rank_roots(column, name) for column, name in enumerate(relay_names)}
        level = self._reducers.get_sum_level() - 1
        row_sum = None
        if len(rows) > 1 and self._node_name in relay_names:
            index = first_index + relay_names.index(self._node_name)
            row_sum = asyncio.create_task(self._add_own_row(named, index, count))
        try:
            results = await self._reducers.distribute_items(rankings, fetch_stripes, level, named.voters)
        finally:
            if row_sum:
                row_sum.cancel()
        stripes = {column: encoded for result in results for column, encoded in result}
        return [stripes[column] for column in rankings]

    async def _add_own_row(self, named: NamedVoters, index: int, count: int) -> None:
        """Start the stripe that this column's root will ask for, without waiting until the root knows `named`."""
        row_index = next(row_index for row_index, row in enumerate(self._reducers.rows) if self._node_name in row)
        if row := self._partitioner.divide_voters(named.voters).rows.get(row_index):
            with contextlib.suppress(ExpungeError):
                await self.reduce_stripe(row, index, count, StripeSource.OWNERS)

    async def _fetch_root_stripe(self, named: NamedVoters, stripe_id: StripeId) -> EncodedStripe:
        async def fetch_stripe(node: NodeConfig, _: object) -> EncodedStripe | UnreadableModelsError:
            try:
                return await self._fetch_stripe(node, named, stripe_id.index, stripe_id.count, StripeSource.ROWS)
            except UnreadableModelsError as error:
                return error  # Several reducers have already agreed on this.

        rankings = {0: self._reducers.rank_roots(stripe_id.index % MAX_STRIPE_COUNT)}
        (result,) = await self._reducers.distribute_items(
            rankings, fetch_stripe, CallLevel.ADD_ROWS, named.voters, is_late_by_itself=True
        )
        if isinstance(result, UnreadableModelsError):
            raise result
        return result

    async def _fetch_stripe(
        self, node: NodeConfig, named: NamedVoters, index: int, count: int, source: StripeSource
    ) -> EncodedStripe:
        if node.name == self._node_name:
            return await self.reduce_stripe(named, index, count, source)
        requests = [ReduceStripe(delta, index, count, source) for delta in self._known_voters.list_deltas(named)]
        encoded = await self._send_until_known(node, requests)
        await self._decode_stripe(encoded, named, index, count)
        return encoded

    async def _send_until_known(self, node: NodeConfig, requests: Sequence[ReduceStripe]) -> EncodedStripe:
        """`requests` name the same voters, and the last lists them all."""
        for request in requests[:-1]:
            with contextlib.suppress(UnknownVotersError):
                return await self._reducers.call_reducer(node, request)
        return await self._reducers.call_reducer(node, requests[-1])

    async def _add_row_stripes(self, named: NamedVoters, stripe_id: StripeId) -> EncodedStripe:
        index, count, column = stripe_id.index, stripe_id.count, stripe_id.index % MAX_STRIPE_COUNT

        async def fetch_row_stripe(node: NodeConfig, row: NamedVoters) -> EncodedStripe:
            if node.name == self._node_name:
                return await self.reduce_stripe(row, index, count, StripeSource.OWNERS)
            requests = [
                ReduceStripe(delta, index, count, StripeSource.OWNERS, row.digest)
                for delta in self._known_voters.list_deltas(named)[:-1]
            ]
            complete_request = ReduceStripe(VoterDelta(added=row.voters), index, count, StripeSource.OWNERS)
            return await self._send_until_known(node, [*requests, complete_request])

        rows = self._partitioner.divide_voters(named.voters).rows
        rankings = {row: self._reducers.rank_row_reducers(row_index, column) for row_index, row in rows.items()}
        return await self._add_input_stripes(stripe_id, rankings, fetch_row_stripe, CallLevel.ADD_OWNERS)

    async def _add_owner_stripes(self, named: NamedVoters, stripe_id: StripeId) -> EncodedStripe:
        """An owner's voters move to a substitute as a whole. If they went to their other owners, then reducers that
        avoid different nodes would each ask for different sums, and that work would make more nodes late
        (journal/decisions/striped-sums.md).
        """

        async def fetch_partial_stripe(node: NodeConfig, owned: NamedVoters) -> EncodedStripe | Stripe:
            owner = self._reducers.nodes.get(rankings[owned][0], node)
            has_owner_failed = self._reducers.pool.peers.get_state(owner, "reducer") is PeerState.FAILED
            request = SumModels(StripeId(owned.voters, stripe_id.index, stripe_id.count), has_owner_failed)
            if node.name == self._node_name:
                return await self._get_partial_stripe(request)
            return await self._reducers.call_reducer(node, request)

        parts = self._partitioner.list_owned_voters(named)
        rankings = {owned: self._reducers.rank_owner_reducers(name) for name, owned in parts.items()}
        return await self._add_input_stripes(stripe_id, rankings, fetch_partial_stripe, CallLevel.SUM_MODELS)

    async def _add_input_stripes(
        self,
        stripe_id: StripeId,
        rankings: Mapping[NamedVoters, Sequence[str]],
        fetch_stripe: Callable[[NodeConfig, NamedVoters], Awaitable[EncodedStripe | Stripe]],
        level: CallLevel,
    ) -> EncodedStripe:
        """Return the sum of the stripes of the keys of `rankings`, which divide the voters of `stripe_id`."""

        async def get_stripe(node: NodeConfig, subset: NamedVoters) -> Stripe | UnreadableModelsError:
            input_id = StripeId(subset.voters, stripe_id.index, stripe_id.count)
            if (stripe := self._input_stripes.find_result(input_id)) is not None:
                return stripe
            try:
                fetched = await fetch_stripe(node, subset)
            except UnreadableModelsError as error:
                return error
            if isinstance(fetched, Stripe):  # It is a view, which would keep the whole partial sum in memory.
                return fetched
            stripe = await self._decode_stripe(fetched, subset, stripe_id.index, stripe_id.count)
            return self._input_stripes.store_result(input_id, stripe)

        async def get_stripes(node: NodeConfig, subsets: frozenset[NamedVoters]) -> list[Stripe]:
            results = await asyncio.gather(*(get_stripe(node, subset) for subset in subsets))
            if keys := [key for item in results if isinstance(item, UnreadableModelsError) for key in item.list_keys()]:
                raise UnreadableModelsError.from_keys(keys)
            return [result for result in results if isinstance(result, Stripe)]

        rows = self._reducers.rows
        self._input_stripes.max_result_count = CACHED_VERSION_COUNT * (len(rows[0]) + len(rows))
        results = await self._reducers.distribute_items(rankings, get_stripes, level, stripe_id.voters)
        stripes = [stripe for result in results for stripe in result]
        byte_count = self._layout.sum_bytes * len(stripes) // stripe_id.count
        return await self._encode_stripe(await run_arithmetic(byte_count, add_stripes, stripes))

    async def _encode_stripe(self, stripe: Stripe) -> EncodedStripe:
        byte_count = CODEC_COST_RATIO * self._layout.sum_bytes // len(stripe.checksums)
        # Within one machine, compressing takes longer than the copies that it saves.
        return await run_arithmetic(byte_count, encode_stripe, stripe, self._reducers.has_several_hosts)

    async def _decode_stripe(self, encoded: EncodedStripe, named: NamedVoters, index: int, count: int) -> Stripe:
        byte_count = CODEC_COST_RATIO * self._layout.sum_bytes // count
        return await run_arithmetic(byte_count, self._layout.decode_stripe, encoded, index, count, named.checksum)
