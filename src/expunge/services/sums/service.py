"""One store's part in the reduction and the broadcast of one ensemble's sums.

P8: a sum is tainted like its models. It is never written to a disk, and leaves the cache with the first sweep view
that makes one of its models garbage.
"""

import asyncio
import contextlib
import logging
from collections import OrderedDict
from collections.abc import Callable, Sequence

from expunge.config import TrainingSpecification
from expunge.control.sum_tree import Assignments, VoterSet
from expunge.errors import AttemptClosedError, InvalidInputError, ObjectUnavailableError
from expunge.models.checksums import compute_checksum
from expunge.models.ensemble import create_fusion
from expunge.models.fused_ensemble import Accumulators, copy_accumulators
from expunge.models.registry import load_model
from expunge.models.weights import decode_weights
from expunge.protocol import SweepView
from expunge.services.sums.peers import MODEL_ERRORS, SharedTasks, SumPeers, race_routes
from expunge.services.sums.protocol import EncodedSum, GetSum, ReduceModels
from expunge.services.sums.voter_sums import (
    Change,
    VoterSum,
    add_sums,
    apply_changes,
    count_bytes,
    create_empty_sum,
    encode_sum,
    find_nearest_sum,
    run_arithmetic,
)
from expunge.storage.object_files import CorruptCopyError, read_file_range
from expunge.storage.object_protocol import get_whole_range
from expunge.storage.objects import ObjectStore
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

# Enough for every part of two consecutive reductions at the root of 256 nodes.
MAX_CACHED_SUM_COUNT = 32


class SumService:
    def __init__(
        self,
        specification: TrainingSpecification,
        node_name: str,
        objects_directory: str,
        objects: ObjectStore,
        pool: RpcPool,
        is_key_live: Callable[[str], bool],
    ) -> None:
        """This loads the model, which can take seconds. `is_key_live` answers by the store's current sweep view."""
        if (fusion := create_fusion(specification, load_model(specification))) is None:
            raise InvalidInputError(f"the voters of model {specification.model.name!r} cannot be summed")
        self._fusion = fusion
        self._node_name = node_name
        self._objects_directory = objects_directory
        self._objects = objects
        self._is_key_live = is_key_live
        self._peers = SumPeers(pool, [])
        self._empty_sum = self._local_sum = create_empty_sum(fusion)
        self._sum_bytes = count_bytes(self._empty_sum.accumulators)
        # Least recently used first. A part of the tree whose voters have not changed is not called again.
        self._cache: OrderedDict[VoterSet, VoterSum] = OrderedDict()
        self._fetches: SharedTasks[EncodedSum] = SharedTasks()
        # Local sums are computed one at a time, so that each can start from the preceding one.
        self._local_lock = asyncio.Lock()

    def close(self) -> None:
        self._fetches.cancel_tasks()
        self._peers.close()

    async def get_sum(self, request: GetSum) -> EncodedSum:
        return await self._fetches.run_task(request.voters, lambda: self._fetch_sum(request.voters))

    async def reduce_models(self, request: ReduceModels) -> EncodedSum:
        voter_sum = await self._reduce_assignments(request.assignments, request.excluded_names)
        return await run_arithmetic(self._sum_bytes, encode_sum, voter_sum)

    async def apply_view(self, view: SweepView) -> None:
        """Drop the sums that contain garbage. Call this before the sweeper deletes the garbage of `view`."""
        self._peers.set_nodes(view.nodes)
        base = self._local_sum
        garbage = {voter for voter in base.voters.union(*self._cache) if not self._is_key_live(voter.reference.key)}
        for voters in [voters for voters in self._cache if not garbage.isdisjoint(voters)]:
            del self._cache[voters]
        if garbage.isdisjoint(base.voters):
            return
        self._local_sum, voters = self._empty_sum, base.voters - garbage
        changes = base.list_changes(voters)
        if len(changes) < len(voters) and not self._local_lock.locked():
            # The files of the garbage still exist. Subtracting them now saves reading all the others for the next sum.
            async with self._local_lock:
                accumulators, missing = await asyncio.to_thread(self._apply_local_changes, base, changes)
                if not missing:
                    self._local_sum = await self._create_sum(voters, accumulators)

    async def _fetch_sum(self, voters: VoterSet) -> EncodedSum:
        sources = self._peers.tree.list_sources(self._node_name)
        voter_sum = self._cache.get(voters) or await self._peers.fetch_sum(
            voters, sources, lambda: self._reduce_voters(voters, frozenset())
        )
        return await run_arithmetic(self._sum_bytes, encode_sum, self._cache_sum(voter_sum))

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
        if voters in self._cache:
            return self._cache_sum(self._cache[voters])
        if self._node_name not in assignments:
            return self._cache_sum(await self._delegate_reduction(ReduceModels(assignments, excluded_names), voters))
        if len(assignments) > 1:
            return self._cache_sum(await self._add_parts(assignments, excluded_names))
        async with self._local_lock:
            self._local_sum = await self._sum_locally(voters)
        return self._cache_sum(self._local_sum)

    async def _delegate_reduction(self, request: ReduceModels, voters: VoterSet) -> VoterSum:
        """Call the first node of `request`. If it fails or is slow, assign the voters again without it."""
        node_name, node_count = next(iter(request.assignments)), len(request.assignments)
        hedge_seconds = self._peers.estimate_reduction_seconds(voters, node_count)
        routes = [
            lambda: self._peers.call_store(node_name, request, voters, hedge_seconds),
            lambda: self._reduce_voters(voters, request.excluded_names | {node_name}),
        ]
        # A model that one node cannot read may be on another owner. A part with several nodes has already tried those.
        return await race_routes(routes, hedge_seconds, MODEL_ERRORS if node_count > 1 else (AttemptClosedError,))

    async def _sum_locally(self, voters: VoterSet) -> VoterSum:
        base = find_nearest_sum([self._empty_sum, self._local_sum, *self._cache.values()], voters)
        if base.voters:
            # A model to subtract may have been swept meanwhile.
            with contextlib.suppress(*MODEL_ERRORS):
                return await self._update_sum(base, voters)
        return await self._update_sum(self._empty_sum, voters)

    async def _update_sum(self, base: VoterSum, voters: VoterSet) -> VoterSum:
        accumulators, missing = await asyncio.to_thread(self._apply_local_changes, base, base.list_changes(voters))
        await apply_changes(self._fusion, accumulators, missing, self._fetch_model)
        voter_sum = await self._create_sum(voters, accumulators)
        if not voter_sum.matches_voters():
            logger.error("the sum of %d verified models does not match their checksums", len(voters))
            raise ObjectUnavailableError(f"the models on {self._node_name} do not match their checksums")
        return voter_sum

    def _apply_local_changes(self, base: VoterSum, changes: Sequence[Change]) -> tuple[Accumulators, list[Change]]:
        """Return the new accumulators, and the changes that they lack because this node has no valid copy."""
        accumulators, missing = copy_accumulators(base.accumulators), []
        for change in changes:
            try:
                data = read_file_range(self._objects_directory, get_whole_range(change.reference))
            except CorruptCopyError:
                data = None
            if data is None:
                missing.append(change)
            else:
                self._fusion.add_terms(accumulators, decode_weights(data), change.sign)
        return accumulators, missing

    async def _fetch_model(self, change: Change) -> memoryview:
        """`map` leaves a copy on this disk, so a later sum does not depend on the bucket or on another node for it."""
        if not self._is_key_live(change.reference.key):
            raise AttemptClosedError(f"{change.reference.key} is no longer referenced")
        return await self._objects.map(change.reference)

    async def _create_sum(self, voters: VoterSet, accumulators: Accumulators) -> VoterSum:
        return VoterSum(voters, accumulators, await run_arithmetic(self._sum_bytes, compute_checksum, accumulators))

    def _cache_sum(self, voter_sum: VoterSum) -> VoterSum:
        self._cache[voter_sum.voters] = voter_sum
        self._cache.move_to_end(voter_sum.voters)
        if len(self._cache) > MAX_CACHED_SUM_COUNT:
            self._cache.popitem(last=False)
        return voter_sum
