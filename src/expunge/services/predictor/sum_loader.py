"""Loads a fused ensemble as one sum for each version, so that the predictor holds no models.

The leader announces models before it commits them, so the sum of a new version is usually here already. A version that
differs from a loaded sum by a few models, such as a fence, is derived from it with those models, which any replica
serves: it waits for no reduction.
"""

import asyncio
import contextlib
import itertools
import logging
import random
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

from expunge.control.lease import NO_VERSION
from expunge.control.sum_tree import VoterSet
from expunge.errors import ExpungeError
from expunge.formats import Voter
from expunge.models.checksums import compute_checksum
from expunge.models.fused_ensemble import Fusion, SummedEnsemble, copy_accumulators
from expunge.models.weights import Buffer
from expunge.protocol import VersionUpdate
from expunge.services.clock import read_lease_clock
from expunge.services.predictor.committed_versions import (
    LOAD_RETRY_SECONDS,
    PREFETCH_RETENTION_SECONDS,
    CommittedVersion,
    LoadListener,
)
from expunge.services.sums.peers import SharedTasks, SumPeers, race_routes
from expunge.services.sums.voter_sums import (
    Change,
    VoterSum,
    apply_changes,
    count_bytes,
    create_empty_sum,
    find_nearest_sum,
    run_arithmetic,
)
from expunge.storage.objects import ObjectStore, check_digest

logger = logging.getLogger(__name__)

# Up to this many models are read directly. After the delay, the stores are asked for the sum as well.
MAX_DIRECT_CHANGE_COUNT = 4
DIRECT_HEDGE_SECONDS = 0.15
MAX_SOURCE_COUNT = 3
MAX_RECENT_SUM_COUNT = 4
# A newer version waits this long for the load of the preceding one, from which it can usually be derived.
MAX_VERSION_WAIT_SECONDS = 0.25


class LoadedSum(NamedTuple):
    voter_sum: VoterSum
    ensemble: SummedEnsemble
    load_time: float = 0


class SumLoader:
    def __init__(
        self,
        fusion: Fusion,
        node_name: str,
        object_store: ObjectStore,
        peers: SumPeers,
        listener: LoadListener,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._fusion = fusion
        self._node_name = node_name
        self._object_store = object_store
        self._peers = peers
        self._listener = listener
        self._tasks = tasks
        empty_sum = create_empty_sum(fusion)
        self._sum_bytes = count_bytes(empty_sum.accumulators)
        self._empty = self._applied = LoadedSum(empty_sum, SummedEnsemble(fusion, empty_sum.accumulators, 0))
        self._applied_version = NO_VERSION
        self._prefetched: deque[LoadedSum] = deque(maxlen=MAX_RECENT_SUM_COUNT)
        self._latest = CommittedVersion(NO_VERSION)
        self._latest_voters: dict[int, Voter | None] = {}
        # The number and the voters of the newest announcement whose load has not started.
        self._announcement: tuple[int, VoterSet] | None = None
        self._is_loading_versions = self._is_prefetching = False
        self._loads: SharedTasks[LoadedSum] = SharedTasks()
        # A fenced model is subtracted twice: from the applied sum, and from one that was announced before the fence.
        self._recent_models: deque[tuple[str, Buffer]] = deque(maxlen=2 * MAX_DIRECT_CHANGE_COUNT)

    def close(self) -> None:
        self._loads.cancel_tasks()

    def add_version(self, version: CommittedVersion) -> None:
        self._latest_voters |= version.find_changes(self._latest)
        self._latest = version
        if not self._is_loading_versions:
            self._is_loading_versions = True
            self._tasks.create_task(self._load_versions())

    def prefetch_models(self, update: VersionUpdate) -> None:
        self._announcement = (update.prefetch_number, _collect_voters(self._latest_voters | update.announced_voters))
        if not self._is_prefetching:
            self._is_prefetching = True
            self._tasks.create_task(self._load_announcements())

    async def release_unused_models(self) -> None:
        """Drop the sums and the models that no version will need, since they may hold erased users' terms."""
        while self._prefetched and self._prefetched[0].load_time + PREFETCH_RETENTION_SECONDS <= read_lease_clock():
            self._prefetched.popleft()
        if not self._is_prefetching and not self._is_loading_versions:
            self._recent_models.clear()

    async def _load_versions(self) -> None:
        while self._applied_version < (version := self._latest).version:
            load = self._tasks.create_task(self._load_version(version, _collect_voters(self._latest_voters)))
            while not load.done():
                await asyncio.wait([load], timeout=MAX_VERSION_WAIT_SECONDS)
                if version is not self._latest:
                    break
        self._is_loading_versions = False

    async def _load_version(self, version: CommittedVersion, voters: VoterSet) -> None:
        """Retry until `version` is loaded, or has failed and is no longer the latest."""
        for attempt_count in itertools.count(1):
            try:
                loaded = await self._load_sum(voters)
            except ExpungeError as error:
                if attempt_count == 10:
                    logger.warning("cannot load version %d: %s", version.version, error)
                if version is self._latest:
                    self._listener.report_failure()
                    await asyncio.sleep(LOAD_RETRY_SECONDS * min(attempt_count, 10))
                if version is not self._latest:
                    return
            else:
                if version.version > self._applied_version:
                    self._applied_version, self._applied = version.version, loaded
                    self._listener.apply_version(version, loaded.ensemble)
                return

    async def _load_announcements(self) -> None:
        while self._announcement is not None:
            (prefetch_number, voters), self._announcement = self._announcement, None
            # A failure is reported like a success. If the models are committed, the load of their version retries.
            with contextlib.suppress(ExpungeError):
                loaded = await self._load_sum(voters)
                self._prefetched.append(loaded._replace(load_time=read_lease_clock()))
            self._listener.report_prefetch(prefetch_number)
        self._is_prefetching = False

    async def _load_sum(self, voters: VoterSet) -> LoadedSum:
        known = [self._applied, *self._prefetched, self._empty]
        for loaded in known:
            if loaded.voter_sum.voters == voters:
                return loaded
        base = find_nearest_sum((loaded.voter_sum for loaded in known), voters)
        return await self._loads.run_task(voters, lambda: self._create_ensemble(base, voters))

    async def _create_ensemble(self, base: VoterSum, voters: VoterSet) -> LoadedSum:
        changes = base.list_changes(voters)

        async def update_base() -> VoterSum:
            accumulators = await run_arithmetic(self._sum_bytes, copy_accumulators, base.accumulators)
            await apply_changes(self._fusion, accumulators, changes, self._read_model)
            return VoterSum(voters, accumulators, await run_arithmetic(self._sum_bytes, compute_checksum, accumulators))

        async def fetch_sum() -> VoterSum:
            # If no store answers, this node's files or the bucket may still have the models.
            return await self._peers.fetch_sum(voters, self._select_sources(), update_base)

        routes = [update_base, fetch_sum] if len(changes) <= MAX_DIRECT_CHANGE_COUNT else [fetch_sum]
        voter_sum = await race_routes(routes, DIRECT_HEDGE_SECONDS, final_errors=())
        arguments = (self._fusion, voter_sum.accumulators, len(voters))
        return LoadedSum(voter_sum, await run_arithmetic(self._sum_bytes, SummedEnsemble, *arguments))

    def _select_sources(self) -> list[str]:
        """This node's store comes first. Predictors without one spread over the members, each to its own."""
        names = [name for name in self._peers.tree.node_names if name not in self._peers.avoided_names]
        random.Random(self._node_name).shuffle(names)
        return sorted(names, key=lambda name: name != self._node_name)[:MAX_SOURCE_COUNT]

    async def _read_model(self, change: Change) -> Buffer:
        reference = change.reference
        if (data := dict(self._recent_models).get(reference.key)) is not None:
            return data
        if change.sign < 0:
            data = await self._object_store.get(reference)
        else:
            # `map` leaves a copy with this node's store, so that its later sums do not depend on a bucket. A mapping
            # shows whatever its file holds now, so the verified bytes are a copy.
            data = bytes(await self._object_store.map(reference))
            await run_arithmetic(reference.size, check_digest, reference, data)
        self._recent_models.append((reference.key, data))
        return data


def _collect_voters(voters: Mapping[int, Voter | None]) -> VoterSet:
    return frozenset(filter(None, voters.values()))
