"""Loads a fused ensemble as one sum for each version, so that the predictor holds no models.

The leader announces models before it commits them, so the sum of a new version is usually here already. A version that
differs from a loaded sum by a few models, such as a fence, is derived from it with those models, which any replica
serves: it waits for no reduction.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import random
from collections import deque
from collections.abc import Callable, Coroutine, Iterable, Mapping
from typing import Any, NamedTuple

from expunge.control.lease import NO_VERSION
from expunge.control.sum_tree import VoterSet
from expunge.errors import AttemptClosedError, ExpungeError, UnavailableError
from expunge.formats import ObjectReference, Voter
from expunge.models.checksums import compute_checksum
from expunge.models.fused_ensemble import Fusion, SummedEnsemble, copy_accumulators
from expunge.models.weights import Buffer, decode_weights
from expunge.protocol import VersionUpdate
from expunge.services.clock import read_lease_clock
from expunge.services.predictor.committed_versions import (
    LOAD_RETRY_SECONDS,
    PREFETCH_RETENTION_SECONDS,
    CommittedVersion,
    LoadListener,
)
from expunge.services.sums.peers import SharedTasks, SumPeers
from expunge.services.sums.voter_sums import (
    VoterSum,
    count_bytes,
    create_empty_sum,
    read_verified_model,
    run_arithmetic,
    update_sum,
)
from expunge.storage.object_files import CorruptCopyError, read_file_range
from expunge.storage.object_protocol import get_whole_range
from expunge.storage.objects import ObjectStore
from expunge.transport.quorum import gather_quorum

logger = logging.getLogger(__name__)

# Up to this many models are read directly. After the delay, the reducers are asked for the sum as well.
MAX_DIRECT_CHANGE_COUNT = 4
DIRECT_HEDGE_SECONDS = 0.3
# The next owner is asked for a model after this time.
MODEL_HEDGE_SECONDS = 0.1
# If no reducer has answered for this long, the predictor sums the models itself. A restart of one takes less.
MAX_REDUCER_OUTAGE_SECONDS = 2.0
MAX_SOURCE_COUNT = 3
MAX_INLINE_SUM_BYTES = 4 * 1024**2
MAX_RECENT_SUM_COUNT = 4
# A newer version waits this long for the load of the preceding one, from which it can usually be derived.
MAX_VERSION_WAIT_SECONDS = 0.25
# Each version may need a reduction of its own, so more loads would add to the overload that made the first ones slow.
MAX_CONCURRENT_VERSION_COUNT = 2


class LoadedSum(NamedTuple):
    voter_sum: VoterSum
    ensemble: SummedEnsemble
    load_time: float = 0


class SumLoader:
    def __init__(
        self,
        fusion: Fusion,
        node_name: str,
        objects_directory: str,
        object_store: ObjectStore,
        peers: SumPeers,
        listener: LoadListener,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._fusion = fusion
        self._node_name = node_name
        self._objects_directory = objects_directory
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
        self._announced_voters: Mapping[int, Voter | None] = {}
        self._is_loading_versions = self._is_prefetching = False
        self._outage_start_time = math.inf
        self._version_loads: set[asyncio.Task[None]] = set()
        self._loads: SharedTasks[LoadedSum] = SharedTasks()
        # A fenced model is subtracted twice: from the applied sum, and from one that was announced before the fence.
        self._recent_models: deque[tuple[str, Buffer]] = deque(maxlen=2 * MAX_DIRECT_CHANGE_COUNT)

    def close(self) -> None:
        self._loads.cancel_tasks()

    def add_version(self, version: CommittedVersion) -> None:
        self._latest_voters |= version.find_changes(self._latest)
        self._latest = version
        if loaded := self._derive_sum_inline(_collect_voters(self._latest_voters)):
            self._apply_version(version, loaded)
        elif not self._is_loading_versions:
            self._is_loading_versions = True
            self._tasks.create_task(self._load_versions())

    def prefetch_models(self, update: VersionUpdate) -> None:
        changes = dict(update.announced_voters.items() - self._announced_voters.items())
        self._announced_voters = update.announced_voters
        has_earlier_changes = self._is_prefetching or len(changes) < len(update.announced_voters)
        if has_earlier_changes and 0 < len(changes) <= MAX_DIRECT_CHANGE_COUNT:
            # The fence or the model of an individual erasure may be committed before the earlier group.
            self._tasks.create_task(self._prefetch_sum(_collect_voters(self._latest_voters | changes)))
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

    def _apply_version(self, version: CommittedVersion, loaded: LoadedSum) -> None:
        if version.version > self._applied_version:
            self._applied_version, self._applied = version.version, loaded
            self._listener.apply_version(version, loaded.ensemble)

    def _find_nearest_sum(self, voters: VoterSet) -> LoadedSum:
        known = [self._applied, *self._prefetched, self._empty]
        return min(known, key=lambda loaded: len(loaded.voter_sum.voters ^ voters))

    def _derive_sum_inline(self, voters: VoterSet) -> LoadedSum | None:
        """Return the sum of `voters` if it is loaded, or differs from a loaded one by one model that this node stores.

        A load takes about 20 iterations of the event loop, and each takes tens of milliseconds under overload.
        """
        base = self._find_nearest_sum(voters)
        if not (changes := base.voter_sum.list_changes(voters)):
            return base
        if len(changes) == 1 and self._sum_bytes <= MAX_INLINE_SUM_BYTES:
            with contextlib.suppress(CorruptCopyError):
                if data := read_file_range(self._objects_directory, get_whole_range(changes[0].reference)):
                    accumulators = copy_accumulators(base.voter_sum.accumulators)
                    self._fusion.add_terms(accumulators, decode_weights(data), changes[0].sign)
                    voter_sum = VoterSum(voters, accumulators, compute_checksum(accumulators))
                    return LoadedSum(voter_sum, SummedEnsemble(self._fusion, accumulators, len(voters)))
        return None

    async def _load_versions(self) -> None:
        while self._applied_version < (version := self._latest).version:
            self._version_loads = {load for load in self._version_loads if not load.done()}
            if len(self._version_loads) >= MAX_CONCURRENT_VERSION_COUNT:
                await asyncio.wait(self._version_loads, return_when=asyncio.FIRST_COMPLETED)
                continue
            load = self._tasks.create_task(self._load_version(version, _collect_voters(self._latest_voters)))
            self._version_loads.add(load)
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
                self._apply_version(version, loaded)
                return

    async def _load_announcements(self) -> None:
        while self._announcement is not None:
            (prefetch_number, voters), self._announcement = self._announcement, None
            await self._prefetch_sum(voters)
            self._listener.report_prefetch(prefetch_number)
        self._is_prefetching = False

    async def _prefetch_sum(self, voters: VoterSet) -> None:
        """A failure counts like a success. If the voters are committed, the load of their version retries."""
        with contextlib.suppress(ExpungeError):
            loaded = await self._load_sum(voters)
            self._prefetched.append(loaded._replace(load_time=read_lease_clock()))

    async def _load_sum(self, voters: VoterSet) -> LoadedSum:
        if (nearest := self._find_nearest_sum(voters)).voter_sum.voters == voters:
            return nearest
        return await self._loads.run_task(voters, lambda: self._create_ensemble(nearest.voter_sum, voters))

    async def _create_ensemble(self, base: VoterSum, voters: VoterSet) -> LoadedSum:
        routes: list[Callable[[], Coroutine[Any, Any, VoterSum]]] = [
            lambda: update_sum(self._fusion, base, voters, self._read_model),
            lambda: self._fetch_sum(base, voters),
        ]
        is_direct = len(base.voters ^ voters) <= MAX_DIRECT_CHANGE_COUNT
        voter_sum, *_ = await gather_quorum(
            lambda route: route(),
            routes if is_direct else routes[1:],
            required_count=1,
            initial_count=1,
            hedge_seconds=DIRECT_HEDGE_SECONDS,
        )
        arguments = (self._fusion, voter_sum.accumulators, len(voters))
        return LoadedSum(voter_sum, await run_arithmetic(self._sum_bytes, SummedEnsemble, *arguments))

    async def _fetch_sum(self, base: VoterSum, voters: VoterSet) -> VoterSum:
        sources = self._order_reducers(self._peers.tree.node_names)[:MAX_SOURCE_COUNT]
        # Any answer ends an outage, even an error.
        outage_start_time, self._outage_start_time = self._outage_start_time, math.inf
        if voter_sum := await self._peers.fetch_sum(voters, sources):
            return voter_sum
        self._outage_start_time = min(self._outage_start_time, outage_start_time, read_lease_clock())
        if read_lease_clock() < self._outage_start_time + MAX_REDUCER_OUTAGE_SECONDS:
            raise UnavailableError("no reducer answers")
        logger.warning("no reducer answers, so this predictor reads the models itself")
        read_model = functools.partial(read_verified_model, self._object_store)
        with contextlib.suppress(UnavailableError):  # A model to subtract from `base` may have been swept.
            return await update_sum(self._fusion, base, voters, read_model)
        return await update_sum(self._fusion, self._empty.voter_sum, voters, read_model)

    def _order_reducers(self, node_names: Iterable[str]) -> list[str]:
        """This node comes first. Each node orders the others differently, which spreads the predictors over them."""
        names = [name for name in node_names if name not in self._peers.avoided_names]
        random.Random(self._node_name).shuffle(names)
        return sorted(names, key=lambda name: name != self._node_name)

    async def _read_model(self, reference: ObjectReference) -> Buffer:
        async def read_copy(node_name: str | None) -> Buffer | None:
            """Return None if the model is swept, so that no other node is asked for it."""
            if node_name is None:
                return await self._object_store.get(reference)
            with contextlib.suppress(AttemptClosedError):
                if (copy := await self._peers.request_model(node_name, reference)) is None:
                    raise UnavailableError(f"the reducer of {node_name} failed")
                return copy
            return None

        if (data := dict(self._recent_models).get(reference.key)) is None:
            sources = [*self._order_reducers(self._peers.tree.get_owners(reference)), None]
            data, *_ = await gather_quorum(
                read_copy, sources, required_count=1, initial_count=1, hedge_seconds=MODEL_HEDGE_SECONDS
            )
            if data is None:
                raise AttemptClosedError(f"{reference.key} is swept")
            self._recent_models.append((reference.key, data))
        return data


def _collect_voters(voters: Mapping[int, Voter | None]) -> VoterSet:
    return frozenset(filter(None, voters.values()))
