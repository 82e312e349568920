"""Loads a fused ensemble from the reducers, so that the predictor reads no file.

If few voters differ from a sum that this predictor holds, it fetches their models and adds or subtracts them, which
gives the same bits as any other way (I8). Otherwise, or if that fails or is late, it asks for the whole sum. So a fence
needs no reduction, and it does not depend on the fenced model either.
"""

import asyncio
import contextlib
import logging
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np

from expunge.config import NodeConfig
from expunge.errors import ExpungeError, UnavailableError, UnreadableModelsError
from expunge.formats import Voter
from expunge.models.checksums import compute_checksum
from expunge.models.fused_ensemble import Accumulators, Fusion, SummedEnsemble, copy_accumulators
from expunge.models.weights import decode_weights
from expunge.services.predictor.fallback import Fallback
from expunge.services.sums.model_pieces import count_pieces, get_piece_range
from expunge.services.sums.protocol import (
    EncodedStripe,
    GetModelPiece,
    GetSum,
    UnknownVotersError,
    VoterDelta,
    VoterSet,
)
from expunge.services.sums.reducer_client import CallLevel, ReducerClient
from expunge.services.sums.result_cache import ResultCache
from expunge.services.sums.stripes import (
    CODEC_COST_RATIO,
    StripeLayout,
    add_voter_checksums,
    encode_stripe,
    run_arithmetic,
    verify_checksums,
)
from expunge.storage.objects.interface import compute_digest

logger = logging.getLogger(__name__)

Item = TypeVar("Item")
Result = TypeVar("Result")

# A whole sum moves about twice its size through each link, and costs about as many calls as this many models.
MAX_CHANGE_COUNT = 8
MAX_CHANGED_TO_SUM_BYTES_RATIO = 2
# The whole sum is asked for unless the changed models arrive within this time, plus that of their bytes at this rate.
# They are still awaited beside it, because whatever delays them may delay the sum even more.
CHANGE_TIMEOUT_SECONDS = 1
MIN_CHANGED_BYTES_PER_SECOND = 5e6
# A load waits for the sum in progress that it derives from for that time for each row of reducers, up to this many.
MAX_WAITED_ROW_COUNT = 3
MAX_CONCURRENT_PIECE_COUNT = 8
# Above this size, one sum is loaded at a time, and only the last ensemble keeps its accumulators.
MAX_COPIED_SUM_BYTES = 64 * 1024**2
# Two versions, an announced group, and an announcement beside it. More would add to the overload that delays them.
MAX_RUNNING_SUM_COUNT = 4


class SumLoader:
    def __init__(self, fusion: Fusion, node_name: str, reducers: ReducerClient) -> None:
        self._fusion = fusion
        self._node_name = node_name
        self._reducers = reducers
        self._layout = StripeLayout(fusion)
        self._is_large = self._layout.sum_bytes > MAX_COPIED_SUM_BYTES
        self._is_updated_in_place = self._is_large and not getattr(fusion, "keeps_accumulators", True)
        self._load_lock = asyncio.Lock() if self._is_large else contextlib.nullcontext()
        # The references are weak, so no sum stays in memory for longer than its version needs it (P8).
        self._bases: weakref.WeakValueDictionary[VoterSet, SummedEnsemble] = weakref.WeakValueDictionary()
        # It keeps no result.
        self._whole_sums: ResultCache[VoterSet, SummedEnsemble] = ResultCache(0, MAX_RUNNING_SUM_COUNT)
        # The voters of the last whole sum, and the digest by which the reducers know them.
        self._named_voters: tuple[VoterSet, bytes] = frozenset(), b""

    def close(self) -> None:
        self._whole_sums.close()

    def is_load_cheap(self, shard_voters: Iterable[Voter]) -> bool:
        """Return whether the load of `shard_voters` would start no reduction, unless it fails."""
        voters = frozenset(shard_voters)
        bases = [*self._bases, *self._whole_sums.list_running_keys()]
        return not self._is_large and self._find_nearest_voters(bases, voters) is not None

    async def load_ensemble(self, shard_voters: Mapping[int, Voter]) -> SummedEnsemble:
        if not (voters := frozenset(shard_voters.values())):
            return SummedEnsemble(self._fusion, self._layout.zeros, 0)
        async with self._load_lock:
            fallback = Fallback(lambda: self._load_whole_sum(voters), self._report_delay, not self._is_large)
            try:
                ensemble = await fallback.run_attempt(self._try_derivation(voters, fallback))
            except UnreadableModelsError as error:
                ensemble = await self._repeat_derivation(voters, error)
            self._bases[voters] = ensemble
            return ensemble

    async def _repeat_derivation(self, voters: VoterSet, error: UnreadableModelsError) -> SummedEnsemble:
        """The whole sum's `error` would drop shards. The changed models may not need those, and may arrive by now."""

        async def raise_error() -> SummedEnsemble:
            raise error

        base_voters, keys = self._find_nearest_voters(list(self._bases), voters), set(error.list_keys())
        if base_voters is None or any(voter.reference.key in keys for voter in base_voters ^ voters):
            raise error
        fallback = Fallback(raise_error, lambda: None, may_overlap=True)
        return await fallback.run_attempt(self._try_derivation(voters, fallback))

    async def encode_ensemble(self, ensemble: SummedEnsemble) -> list[EncodedStripe]:
        """Return the sum of `ensemble` for another predictor, or no stripes if it has several parts."""

        def encode_sum() -> list[EncodedStripe]:
            (stripe,) = self._layout.split_sum(ensemble.accumulators, 1)
            return [encode_stripe(stripe, self._reducers.has_several_hosts)]

        if self._is_large or self._layout.part_count > 1:
            return []
        return await run_arithmetic(CODEC_COST_RATIO * self._layout.sum_bytes, encode_sum)

    async def decode_ensemble(
        self, shard_voters: Mapping[int, Voter], stripes: Sequence[EncodedStripe]
    ) -> SummedEnsemble:
        """Raise UnavailableError unless `stripes` are the sum of `shard_voters`."""

        async def get_stripes(_: int) -> Sequence[EncodedStripe]:
            return stripes

        voters = frozenset(shard_voters.values())
        ensemble = self._bases[voters] = await self._create_ensemble(
            await self._join_parts(voters, get_stripes), voters
        )
        return ensemble

    async def _try_derivation(self, voters: VoterSet, fallback: Fallback[SummedEnsemble]) -> SummedEnsemble | None:
        try:
            return await self._derive_ensemble(voters, fallback)
        except ExpungeError as error:
            logger.info("asking for a whole sum, because the changed models did not arrive: %.300r", error)
            return None

    def _report_delay(self) -> None:
        logger.info("asking for a whole sum, because the changed models are late")
        self._avoid_remote_reducer()

    def _avoid_remote_reducer(self) -> None:
        """A worker may reach a node that is cut off from its peers, and would wait there for the whole sum too."""
        reducers = self._reducers
        if self._node_name not in reducers.nodes:
            nodes = (reducers.nodes[name] for name in reducers.rank_reducers(self._node_name))
            if node := next((node for node in nodes if not reducers.pool.peers.is_avoided(node, "reducer")), None):
                reducers.pool.peers.report_degraded(node, "reducer")

    def _find_nearest_voters(self, candidates: Iterable[VoterSet], voters: VoterSet) -> VoterSet | None:
        """Return the candidate with the fewest changes, among those from which they cost less than a whole sum."""
        max_bytes = MAX_CHANGED_TO_SUM_BYTES_RATIO * self._layout.sum_bytes
        nearest, min_change_count = None, MAX_CHANGE_COUNT + 1
        for candidate in candidates:
            if abs(len(candidate) - len(voters)) >= min_change_count:
                continue
            if len(changes := candidate ^ voters) < min_change_count and _count_model_bytes(changes) <= max_bytes:
                nearest, min_change_count = candidate, len(changes)
        return nearest

    async def _derive_ensemble(self, voters: VoterSet, fallback: Fallback[SummedEnsemble]) -> SummedEnsemble | None:
        """Return None if every sum that is loaded or in progress differs too much from `voters`."""
        bases = dict(self._bases)
        if (base_voters := self._find_nearest_voters(bases, voters)) is not None:
            base = bases[base_voters]
        elif (base_voters := self._find_nearest_voters(self._whole_sums.list_running_keys(), voters)) is not None:
            # That sum may be waiting for a model that `voters` lack. With several rows, a healthy one takes longer.
            with fallback.start_after(CHANGE_TIMEOUT_SECONDS * min(len(self._reducers.rows), MAX_WAITED_ROW_COUNT)):
                base = await self._load_whole_sum(base_voters)
        else:
            return None
        del bases
        if not (changes := base_voters ^ voters):
            return base
        transfer_bytes = _count_model_bytes(changes)
        accumulators: Accumulators = {}

        def add_models(models: Mapping[Voter, memoryview]) -> None:
            for voter, model in models.items():
                self._fusion.add_terms(accumulators, decode_weights(model), 1 if voter in voters else -1)

        async def apply_changes(batch: list[Voter]) -> None:
            with fallback.start_after(CHANGE_TIMEOUT_SECONDS + transfer_bytes / MIN_CHANGED_BYTES_PER_SECOND):
                models = await _gather_results(lambda voter: self._fetch_model(voter, transfer_bytes), batch)
            if not accumulators:
                accumulators.update(await self._take_accumulators(base))
            await run_arithmetic(len(batch) * self._layout.sum_bytes, add_models, dict(models))

        # All predictors fetch large models in the same order, so that the relays' caches serve them.
        ordered_changes = sorted(changes, key=lambda voter: voter.reference.key)
        for batch in [[voter] for voter in ordered_changes] if self._is_large else [ordered_changes]:
            await apply_changes(batch)

        def create_ensemble() -> SummedEnsemble:
            verify_checksums([compute_checksum(accumulators)], add_voter_checksums(voters))
            return SummedEnsemble(self._fusion, accumulators, len(voters))

        return await run_arithmetic(self._layout.sum_bytes, create_ensemble)

    async def _take_accumulators(self, base: SummedEnsemble) -> Accumulators:
        """Return the sums of `base` as arrays that the caller may change."""
        accumulators = base.accumulators
        if not self._is_updated_in_place:
            return await run_arithmetic(self._layout.sum_bytes, copy_accumulators, accumulators)
        self._release_accumulators()
        return accumulators

    def _release_accumulators(self) -> None:
        """The loaded ensembles still score afterwards, but are no base any more."""
        for ensemble in self._bases.values():
            ensemble.accumulators = {}
        self._bases.clear()

    async def _fetch_model(self, voter: Voter, transfer_bytes: int) -> tuple[Voter, memoryview]:
        reference = voter.reference

        async def fetch_model(node: NodeConfig) -> memoryview:
            model, indexes = np.empty(reference.size, np.uint8).data, iter(range(count_pieces(reference)))

            async def fetch_pieces(_: int) -> None:
                for index in indexes:
                    piece = await self._reducers.call_reducer(node, GetModelPiece(voter, index, transfer_bytes))
                    if len(piece) != len(destination := model[get_piece_range(reference, index)]):
                        raise UnavailableError(f"piece {index} of {reference.key} has {len(piece)} bytes")
                    destination[:] = piece

            await _gather_results(fetch_pieces, list(range(min(count_pieces(reference), MAX_CONCURRENT_PIECE_COUNT))))
            return model

        # A reducer that is cut off from its peers still answers pings, and must be replaced before the timeout.
        model = await self._ask_reducer(fetch_model, CallLevel.SUM_MODELS, frozenset([voter]), is_late_by_itself=True)
        if await run_arithmetic(reference.size, compute_digest, model) != reference.digest:
            raise UnavailableError(f"the pieces of {reference.key} do not match its digest")
        return voter, model

    async def _load_whole_sum(self, voters: VoterSet) -> SummedEnsemble:
        async def fetch_sum(node: NodeConfig) -> Accumulators:
            return await self._join_parts(voters, lambda index: self._fetch_part(node, voters, index))

        async def load_ensemble() -> SummedEnsemble:
            if self._is_updated_in_place:
                self._release_accumulators()
            sums = await self._ask_reducer(fetch_sum, self._reducers.get_sum_level(), voters)
            return await self._create_ensemble(sums, voters)

        return await self._whole_sums.get_result(voters, load_ensemble)

    async def _create_ensemble(self, sums: Accumulators, voters: VoterSet) -> SummedEnsemble:
        return await run_arithmetic(self._layout.sum_bytes, SummedEnsemble, self._fusion, sums, len(voters))

    async def _join_parts(
        self, voters: VoterSet, get_stripes: Callable[[int], Awaitable[Sequence[EncodedStripe]]]
    ) -> Accumulators:
        """Return the verified sum of `voters`. The argument of `get_stripes` is the index of a part."""
        layout, expected = self._layout, add_voter_checksums(voters)
        sums, checksums, byte_count = self._fusion.create_accumulators(), [], CODEC_COST_RATIO * layout.sum_bytes
        for index in range(layout.part_count):
            stripes = await get_stripes(index)
            checksums.append(await run_arithmetic(byte_count, layout.decode_part, stripes, index, expected, sums))
        verify_checksums(checksums, expected)
        return sums

    async def _fetch_part(self, node: NodeConfig, voters: VoterSet, part_index: int) -> list[EncodedStripe]:
        base_voters, base_digest = self._named_voters
        delta, part = VoterDelta(base_digest, voters - base_voters, base_voters - voters), None
        if len(delta.added) + len(delta.removed) < len(voters):
            with contextlib.suppress(UnknownVotersError):
                part = await self._reducers.call_reducer(node, GetSum(delta, part_index))
        part = part or await self._reducers.call_reducer(node, GetSum(VoterDelta(added=voters), part_index))
        self._named_voters = voters, part.voters_digest
        return part.stripes

    async def _ask_reducer(
        self,
        fetch: Callable[[NodeConfig], Awaitable[Result]],
        level: int,
        voters: VoterSet,
        is_late_by_itself: bool = False,
    ) -> Result:
        """Return the result of `fetch` from this node's reducer, or else from another."""

        async def call_node(node: NodeConfig, _: object) -> Result | UnreadableModelsError:
            try:
                return await fetch(node)
            except UnreadableModelsError as error:
                return error  # Every other reducer would get this answer from the same nodes.

        # After its own node, each predictor ranks the reducers differently, which spreads the load of a failed one.
        rankings = {0: self._reducers.rank_reducers(self._node_name, self._node_name)}
        (result,) = await self._reducers.distribute_items(
            rankings, call_node, level, voters, is_late_by_itself=is_late_by_itself
        )
        if isinstance(result, UnreadableModelsError):
            raise result
        return result


def _count_model_bytes(voters: VoterSet) -> int:
    return sum(voter.reference.size for voter in voters)


async def _gather_results(call: Callable[[Item], Coroutine[Any, Any, Result]], items: list[Item]) -> list[Result]:
    """Unlike `asyncio.gather`, this cancels the other calls when one raises."""
    tasks = [asyncio.create_task(call(item)) for item in items]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
