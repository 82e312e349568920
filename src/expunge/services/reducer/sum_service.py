"""One reducer's part in the reduction and the broadcast of one ensemble's sums.

P8: a sum is tainted like its models. It is never written to a disk, and leaves the memory within seconds of the sweep.
"""

import asyncio
import contextlib
import logging
import time

from expunge.control.sum_tree import Assignments, VoterSet
from expunge.errors import ObjectUnavailableError, OverloadedError, UnavailableError
from expunge.models.fused_ensemble import Fusion
from expunge.services.reducer.model_cache import RETENTION_SECONDS, ModelCache
from expunge.services.sums.peers import SharedTasks, SumPeers
from expunge.services.sums.protocol import EncodedSum, GetSum, ReduceModels
from expunge.services.sums.voter_sums import (
    VoterSum,
    add_sums,
    count_bytes,
    create_empty_sum,
    encode_sum,
    find_nearest_sum,
    run_arithmetic,
    update_sum,
)

logger = logging.getLogger(__name__)

# Enough for every part of two consecutive reductions at the root of 256 nodes.
MAX_CACHED_SUM_COUNT = 32
# Predictors that have fallen behind ask for different versions, and failures split a reduction into many parts. Without
# these limits that work makes calls time out, which causes more of it (journal/sum-distribution.md).
MAX_FETCH_COUNT = 3
MAX_REDUCTION_COUNT = 16


class SumService:
    def __init__(self, fusion: Fusion, node_name: str, models: ModelCache, peers: SumPeers) -> None:
        self._fusion = fusion
        self._node_name = node_name
        self._models = models
        self._peers = peers
        # The last sum of this node's own models, from which the next one starts.
        self._empty_sum = self._local_sum = create_empty_sum(fusion)
        self._local_lock = asyncio.Lock()
        self._sum_bytes = count_bytes(self._empty_sum.accumulators)
        # Sums and the time of their last use, oldest first. A part whose voters have not changed is not called again.
        self._cache: dict[VoterSet, tuple[VoterSum, float]] = {}
        self._reduction_slots = asyncio.Semaphore(MAX_REDUCTION_COUNT)
        self._fetches: SharedTasks[EncodedSum] = SharedTasks()

    def close(self) -> None:
        self._fetches.cancel_tasks()

    async def get_sum(self, request: GetSum) -> EncodedSum:
        if request.voters not in self._cache and self._fetches.count_other_tasks(request.voters) >= MAX_FETCH_COUNT:
            raise OverloadedError(f"{self._node_name} is fetching {MAX_FETCH_COUNT} other sums")
        return await self._fetches.run_task(request.voters, lambda: self._fetch_sum(request.voters))

    async def reduce_models(self, request: ReduceModels) -> EncodedSum:
        if self._reduction_slots.locked():
            raise OverloadedError(f"{self._node_name} has {MAX_REDUCTION_COUNT} reductions in progress")
        async with self._reduction_slots:
            voter_sum = await self._reduce_assignments(request.assignments, request.excluded_names)
        return await self._encode_sum(voter_sum)

    async def drop_garbage(self) -> None:
        """Drop the unused sums, and subtract the models that the sweeper has deleted from the local one."""
        oldest_time = time.monotonic() - RETENTION_SECONDS
        self._cache = {voters: entry for voters, entry in self._cache.items() if entry[1] >= oldest_time}
        if not self._local_lock.locked():
            voters = frozenset(voter for voter in self._local_sum.voters if self._models.is_on_disk(voter.reference))
            if voters != self._local_sum.voters:
                with contextlib.suppress(UnavailableError):
                    await self._sum_locally(voters)
        self._models.retain_models(voter.reference for voter in self._local_sum.voters)

    async def _fetch_sum(self, voters: VoterSet) -> EncodedSum:
        voter_sum = (
            self._find_cached_sum(voters)
            or await self._peers.fetch_sum(voters, self._peers.tree.list_sources(self._node_name))
            or await self._reduce_voters(voters, frozenset())
        )
        return await self._encode_sum(self._cache_sum(voter_sum))

    async def _encode_sum(self, voter_sum: VoterSum) -> EncodedSum:
        # Within one machine, compressing takes longer than the copies that it saves.
        return await run_arithmetic(self._sum_bytes, encode_sum, voter_sum, self._peers.has_several_hosts())

    async def _reduce_voters(self, voters: VoterSet, excluded_names: frozenset[str]) -> VoterSum:
        excluded_names |= self._peers.avoided_names
        assignments = self._peers.tree.assign_voters(voters, excluded_names, self._node_name)
        return await self._add_parts(assignments, excluded_names)

    async def _add_parts(self, assignments: Assignments, excluded_names: frozenset[str]) -> VoterSum:
        parts = self._peers.tree.split_assignments(assignments)
        sums = await asyncio.gather(*(self._reduce_assignments(part, excluded_names) for part in parts))
        return await run_arithmetic(self._sum_bytes, add_sums, sums or [self._empty_sum])

    async def _reduce_assignments(self, assignments: Assignments, excluded_names: frozenset[str]) -> VoterSum:
        voters = self._empty_sum.voters.union(*assignments.values())
        if (voter_sum := self._find_cached_sum(voters)) is None:
            if self._node_name not in assignments:
                voter_sum = await self._delegate_reduction(ReduceModels(assignments, excluded_names), voters)
            elif len(assignments) > 1:
                voter_sum = await self._add_parts(assignments, excluded_names)
            else:
                voter_sum = await self._sum_locally(voters)
        return self._cache_sum(voter_sum)

    async def _delegate_reduction(self, request: ReduceModels, voters: VoterSet) -> VoterSum:
        """Call the first node of `request`. If it fails, assign the voters again without it."""
        node_name = next(iter(request.assignments))
        try:
            if voter_sum := await self._peers.request_sum(node_name, request, voters):
                return voter_sum
        except ObjectUnavailableError:
            # A model that one node cannot read may be on another owner. A part with several nodes has tried those.
            if len(request.assignments) > 1:
                raise
        return await self._reduce_voters(voters, request.excluded_names | {node_name})

    async def _sum_locally(self, voters: VoterSet) -> VoterSum:
        async with self._local_lock:
            base = find_nearest_sum([self._empty_sum, self._local_sum], voters)
            voter_sum = await update_sum(self._fusion, base, voters, self._models.read_model)
            if not voter_sum.matches_voters():
                self._local_sum = self._empty_sum
                logger.error("the sum of %d verified models does not match their checksums", len(voters))
                raise ObjectUnavailableError(f"the models on {self._node_name} do not match their checksums")
            self._local_sum = voter_sum
            return voter_sum

    def _find_cached_sum(self, voters: VoterSet) -> VoterSum | None:
        return self._cache[voters][0] if voters in self._cache else None

    def _cache_sum(self, voter_sum: VoterSum) -> VoterSum:
        self._cache.pop(voter_sum.voters, None)
        self._cache[voter_sum.voters] = (voter_sum, time.monotonic())
        if len(self._cache) > MAX_CACHED_SUM_COUNT:
            del self._cache[next(iter(self._cache))]
        return voter_sum
