"""Loads the committed versions of one ensemble.

The leader announces models before it commits them, so a new version is usually loaded already.

Two versions are retried until they are loaded: the latest, and the one that the other predictors serve. The latest may
never become active, so it does not replace the other.
"""

import asyncio
import contextlib
import logging
import math
import threading
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from expunge.catalog import Catalog, EnsembleDefinition, is_plug_in
from expunge.control.quorum.lease import NO_VERSION
from expunge.errors import ExpungeError, UnavailableError, UnreadableModelsError
from expunge.formats import ClusterIdentity, Voter
from expunge.models.ensemble import ServedEnsemble, compile_scoring_kernels, create_fusion
from expunge.models.fused_ensemble import SummedEnsemble
from expunge.models.voter_ensemble import VoterEnsemble
from expunge.protocol import VersionUpdate
from expunge.services.ensemble_models import load_ensemble_model
from expunge.services.leader_client import LeaderCaller
from expunge.services.predictor.committed_versions import CommittedVersion
from expunge.services.predictor.model_loader import LocalVoterFactory, ModelLoader
from expunge.services.predictor.plug_in_host import PinnedEnsemble, PlugInHost
from expunge.services.predictor.sum_loader import SumLoader
from expunge.services.sums.protocol import EncodedStripe
from expunge.services.sums.reducer_client import ReducerClient
from expunge.services.sums.result_cache import ByteLimit, ResultCache
from expunge.storage.objects.interface import ObjectStore

logger = logging.getLogger(__name__)

# Each voter with its local shard index.
ShardVoters = frozenset[tuple[int, Voter]]

# The load of a model may take seconds of CPU time, so the delay between its attempts doubles.
MODEL_RETRY_SECONDS = 1
MAX_MODEL_RETRY_SECONDS = 30
LOAD_RETRY_SECONDS = 0.1
# What was loaded for an announcement is kept for this long, in which the leader commits it or never will.
PREFETCH_RETENTION_SECONDS = 2.0
MAX_CACHED_ENSEMBLE_COUNT = 4
# For the sums of a fused ensemble. Ensembles that are not fused share their models.
MAX_CACHED_SUM_BYTES = 256 * 1024**2
# A fence does not wait for the load of the preceding version. More loads would add to the overload that delays them,
# unless they are cheap: they only add or subtract a few models.
MAX_CONCURRENT_VERSION_COUNT = 2
MAX_CONCURRENT_CHEAP_VERSION_COUNT = 6
# The others are an announced group, and an announcement of up to MAX_INDIVIDUAL_CHANGE_COUNT changes beside it.
MAX_CONCURRENT_LOAD_COUNT = MAX_CONCURRENT_CHEAP_VERSION_COUNT + 2
MAX_INDIVIDUAL_CHANGE_COUNT = 4
# The load of an abandoned version gives its slot to that of the served version after this time.
MAX_ABANDONED_LOAD_SECONDS = 1
# An announcement with this many new models is a new group, which replaces the one that is loading.
MIN_REPLACING_MODEL_COUNT = 64


class LoaderResources(NamedTuple):
    node_name: str
    object_store: ObjectStore
    reducers: ReducerClient
    tasks: asyncio.TaskGroup
    identity: ClusterIdentity
    # One slot for each model that the limit on open files lets this process share.
    sharing_slots: threading.Semaphore
    leader: LeaderCaller


@dataclass(slots=True, eq=False)
class _PendingVersion:
    version: CommittedVersion
    definition: EnsembleDefinition
    voters: ShardVoters
    # Its differences from the latest version at its creation, by shard index.
    changes: dict[int, tuple[int, Voter] | None]
    attempt_count: int = 0
    # True from the start of an attempt until the next is due.
    is_attempted: bool = False
    attempt_time: float = math.inf


def _get_sum_bytes(ensemble: ServedEnsemble) -> int:
    return ensemble.sum_bytes if isinstance(ensemble, SummedEnsemble) else 0


class EnsembleLoader:
    def __init__(
        self,
        definition: EnsembleDefinition,
        catalog: Catalog,
        resources: LoaderResources,
        get_target_version: Callable[[], int],
        report_version: Callable[[int, CommittedVersion, ServedEnsemble], None],
        report_prefetch: Callable[[int], None],
        report_failure: Callable[[], None],
    ) -> None:
        """The first argument of `report_version` and of `report_prefetch` is the ensemble's id.

        `report_failure` is called after each failed load. A model may have been swept, so a newer version may exist.
        """
        # The last announcement that is loaded or has failed.
        self.loaded_prefetch_number = 0
        # The models that no reachable node had for the highest version whose load has ended.
        self.unreadable_keys: list[str] = []
        # Why this machine cannot load the ensemble's model.
        self.model_error: str | None = None
        # As in the latest version.
        self._definition = definition
        self._resources = resources
        self._get_target_version = get_target_version
        self._report_version = report_version
        self._report_prefetch = report_prefetch
        self._report_failure = report_failure
        self._ensembles: ResultCache[ShardVoters, ServedEnsemble] = ResultCache(
            MAX_CACHED_ENSEMBLE_COUNT, MAX_CONCURRENT_LOAD_COUNT, ByteLimit(MAX_CACHED_SUM_BYTES, _get_sum_bytes)
        )
        self._latest = CommittedVersion(NO_VERSION, catalog)
        self._latest_voters: ShardVoters = frozenset()
        # The elements of that set, by shard index. None is a shard without a vote.
        self._latest_items: dict[int, tuple[int, Voter] | None] = {}
        # The highest version that was loaded, and the highest whose load has succeeded or failed.
        self._loaded_version = self._ended_version = NO_VERSION
        self._pending_versions: dict[int, _PendingVersion] = {}
        self._running_loads: dict[_PendingVersion, asyncio.Task[None]] = {}
        # The number and the voters of the newest announcement whose load has not started.
        self._announcement: tuple[int, ShardVoters] | None = None
        # By shard index, the elements of the last announcement's voters. None is a shard without a vote.
        self._announced_items: dict[int, tuple[int, Voter] | None] = {}
        self._prefetch: asyncio.Task[None] | None = None
        self._prefetched_voters: ShardVoters = frozenset()
        self._individual_prefetch: asyncio.Task[None] | None = None
        # None until the model is loaded, and after `close`.
        self._loader: ModelLoader[Any] | SumLoader | None = None
        self._host: PlugInHost | None = None
        if is_plug_in(definition.specification):
            self._host = PlugInHost(lambda: self._definition, resources.identity, resources.leader)
        self._preparation = resources.tasks.create_task(self._prepare_model())

    def close(self) -> None:
        self._preparation.cancel()
        if self._loader is not None:
            self._loader.close()
        self._loader = None
        self._ensembles.close()

    def add_version(self, version: CommittedVersion, definition: EnsembleDefinition) -> None:
        pending = self._create_pending_version(version, definition)
        self._pending_versions.setdefault(version.version, pending)
        if version.version > self._latest.version:
            self._latest, self._latest_voters, self._definition = version, pending.voters, definition
            self._latest_items.update(pending.changes)
        self.start_loads()

    async def encode_sum(self, ensemble: ServedEnsemble) -> list[EncodedStripe]:
        """Return the stripes from which `load_copied_sum` loads `ensemble`, or none if it cannot."""
        unpinned = ensemble.unpinned if isinstance(ensemble, PinnedEnsemble) else ensemble
        if isinstance(self._loader, SumLoader) and isinstance(unpinned, SummedEnsemble):
            return await self._loader.encode_ensemble(unpinned)
        return []

    async def load_copied_sum(self, version: CommittedVersion, stripes: Sequence[EncodedStripe]) -> None:
        """Load `version` from another predictor's sum, even if a later one is served. Raises UnavailableError."""
        definition = version.catalog.find_ensemble(self._definition.id)
        if definition is None or not isinstance(loader := self._loader, SumLoader):
            return
        pending = self._create_pending_version(version, definition)
        ensemble = await self._prepare_ensemble(loader.decode_ensemble(dict(pending.voters), stripes))
        if self._loader is loader and self._can_load(pending):
            self._pending_versions.setdefault(version.version, pending)
            self._finish_version(pending, self._ensembles.store_result(pending.voters, ensemble))
            self._cancel_superseded_loads()
            self.start_loads()

    def prefetch_models(self, update: VersionUpdate) -> None:
        tasks, changes = self._resources.tasks, self._select_shards(update.announced_voters)
        items, old_items = self._create_items(changes), self._announced_items
        new_changes = {index: item for index, item in items.items() if old_items.get(index, ()) is not item}
        has_earlier_changes = self._prefetch is not None or len(new_changes) < len(changes)
        is_idle = self._individual_prefetch is None or self._individual_prefetch.done()
        if has_earlier_changes and is_idle and 0 < len(new_changes) <= MAX_INDIVIDUAL_CHANGE_COUNT:
            # The fence or the model of an individual erasure may be committed before the earlier group.
            self._individual_prefetch = tasks.create_task(self._prefetch_ensemble(self._apply_changes(new_changes)))
        voters = self._apply_changes(items)
        self._announced_items, self._announcement = items, (update.prefetch_number, voters)
        if self._prefetch is None or len(voters - self._prefetched_voters) >= MIN_REPLACING_MODEL_COUNT:
            # A version that was committed with the earlier group has joined its load, which then continues.
            if self._prefetch is not None:
                self._prefetch.cancel()
            self._prefetch = tasks.create_task(self._load_announcements())

    def release_unused_models(self) -> None:
        """Drop the ensembles that no version will need, since they may hold erased users' terms (P8)."""
        for voters in self._ensembles.list_idle_keys(PREFETCH_RETENTION_SECONDS):
            if voters != self._latest_voters:
                self._ensembles.drop_result(voters)

    def _create_pending_version(self, version: CommittedVersion, definition: EnsembleDefinition) -> _PendingVersion:
        changes = self._create_items(self._select_shards(version.find_changes(self._latest)))
        return _PendingVersion(version, definition, self._apply_changes(changes), changes)

    def _select_shards(self, changes: Mapping[int, Voter | None]) -> dict[int, Voter | None]:
        indexes = self._definition.shard_indexes
        return {index - indexes.start: voter for index, voter in changes.items() if index in indexes}

    def _create_items(self, changes: Mapping[int, Voter | None]) -> dict[int, tuple[int, Voter] | None]:
        """Reuse the announced tuples, so that the repetitions of a group allocate none, and compare by identity."""
        items = self._announced_items
        return {
            index: item if (item := items.get(index)) and item[1] == voter else (index, voter) if voter else None
            for index, voter in changes.items()
        }

    def _apply_changes(self, changes: Mapping[int, tuple[int, Voter] | None]) -> ShardVoters:
        """Return the voters of the latest version after `changes`."""
        old_items = filter(None, map(self._latest_items.get, changes))
        return self._latest_voters.difference(old_items).union(filter(None, changes.values()))

    async def _prepare_model(self) -> None:
        """A model that this machine cannot load must not stop the other ensembles. A plug-in's process is replaced."""
        retry_seconds = MODEL_RETRY_SECONDS
        while True:
            try:
                if self._host is None:
                    self._loader = await asyncio.to_thread(self._create_built_in_loader)
                    return self._report_model_start()
                await self._host.run_process(self._prepare_plug_in_loader)
            except Exception as error:
                has_served = self._loader is not None and self.model_error is None
                self._set_model_error(str(error) if isinstance(error, ExpungeError) else type(error).__name__)
            if has_served:
                retry_seconds = MODEL_RETRY_SECONDS
            else:
                await asyncio.sleep(retry_seconds)
                retry_seconds = min(2 * retry_seconds, MAX_MODEL_RETRY_SECONDS)

    def _report_model_start(self) -> None:
        self._set_model_error(None)
        self.start_loads()

    def _set_model_error(self, model_error: str | None) -> None:
        if model_error != self.model_error:
            if model_error:
                logger.error("cannot load the model of ensemble %s: %s", self._definition.name, model_error)
            self.model_error = model_error
            self._report_failure()

    def _create_built_in_loader(self) -> ModelLoader[Any] | SumLoader:
        specification, resources = self._definition.specification, self._resources
        model = load_ensemble_model(self._definition, resources.identity)
        compile_scoring_kernels(specification, model)
        if fusion := create_fusion(specification, model):
            return SumLoader(fusion, resources.node_name, resources.reducers)
        factory = LocalVoterFactory(VoterEnsemble.create_empty(model, specification.ensemble))
        return ModelLoader(factory, resources.object_store, resources.sharing_slots)

    async def _prepare_plug_in_loader(self, host: PlugInHost) -> None:
        resources = self._resources
        if self._loader is None and (fusion := await asyncio.to_thread(host.create_fusion)):
            self._loader = SumLoader(fusion, resources.node_name, resources.reducers)
        elif self._loader is None:
            self._loader = ModelLoader(host, resources.object_store, resources.sharing_slots)
        self._report_model_start()

    def start_loads(self) -> None:
        """Abandon the versions that are no longer needed, and start the attempts that are due, the oldest first."""
        target_version = self._get_target_version()
        known_versions = (*self._pending_versions, self._loaded_version)
        served_version = max((item for item in known_versions if item <= target_version), default=NO_VERSION)
        for number, pending in sorted(self._pending_versions.items()):
            if number not in (served_version, self._latest.version):
                del self._pending_versions[number]
            elif self._loader is None or pending.is_attempted or not self._can_load(pending):
                continue
            # Without a task, because each iteration of the event loop takes tens of milliseconds under overload.
            elif ensemble := self._ensembles.find_result(pending.voters):
                self._finish_version(pending, ensemble)
            elif self._may_start_load(pending.voters) or (
                number == served_version and self._cancel_abandoned_load(number)
            ):
                pending.is_attempted, pending.attempt_time = True, time.monotonic()
                self._running_loads[pending] = self._resources.tasks.create_task(self._attempt_load(pending))

    def _can_load(self, pending: _PendingVersion) -> bool:
        return self._host is None or self._host.can_load(pending.definition, pending.version.catalog)

    def _cancel_abandoned_load(self, served_version: int) -> bool:
        """Return whether a slot became free. The oldest load continues, so that some load ends however slow all are."""
        for pending in list(self._running_loads)[1:]:
            is_slow = time.monotonic() >= pending.attempt_time + MAX_ABANDONED_LOAD_SECONDS
            if is_slow and pending.version.version < served_version:
                self._running_loads.pop(pending).cancel()
                return True
        return False

    def _may_start_load(self, voters: ShardVoters) -> bool:
        if (load_count := len(self._running_loads)) < MAX_CONCURRENT_VERSION_COUNT:
            return True
        return (
            load_count < MAX_CONCURRENT_CHEAP_VERSION_COUNT
            and isinstance(self._loader, SumLoader)
            and self._loader.is_load_cheap(voter for _, voter in voters)
        )

    def _cancel_superseded_loads(self) -> None:
        """An abandoned version may still become active, so its load continues until a later version is loaded."""
        for pending in list(self._running_loads):
            if (number := pending.version.version) <= self._loaded_version and number not in self._pending_versions:
                self._running_loads.pop(pending).cancel()

    async def _attempt_load(self, pending: _PendingVersion) -> None:
        number = pending.version.version
        pending.attempt_count += 1
        try:
            self._finish_version(pending, await self._load_ensemble(pending.voters))
        except ExpungeError as error:
            if pending.attempt_count == 10:
                logger.warning("cannot load version %d: %.500r", number, error)
            if number >= self._ended_version:
                self._ended_version = number
                self.unreadable_keys = error.list_keys() if isinstance(error, UnreadableModelsError) else []
                self._report_failure()
        del self._running_loads[pending]
        self._cancel_superseded_loads()
        self.start_loads()
        if self._pending_versions.get(number) is pending:
            await asyncio.sleep(LOAD_RETRY_SECONDS * min(pending.attempt_count, 10))
            pending.is_attempted = False
            self.start_loads()

    def _finish_version(self, pending: _PendingVersion, ensemble: ServedEnsemble) -> None:
        version, host = pending.version, self._host
        if version.version >= self._ended_version:
            self._ended_version, self.unreadable_keys = version.version, []
        if self._pending_versions.pop(version.version, None) or version.version > self._loaded_version:
            self._loaded_version = max(self._loaded_version, version.version)
            served = PinnedEnsemble(ensemble, host, pending.definition, version.catalog) if host else ensemble
            self._report_version(self._definition.id, version, served)

    async def _load_announcements(self) -> None:
        while self._announcement is not None:
            (prefetch_number, self._prefetched_voters), self._announcement = self._announcement, None
            await self._prefetch_ensemble(self._prefetched_voters)
            self.loaded_prefetch_number = prefetch_number
            self._report_prefetch(self._definition.id)
        self._prefetch = None

    async def _prefetch_ensemble(self, voters: ShardVoters) -> None:
        """A failure counts like a success. If the voters are committed, the load of their version retries."""
        with contextlib.suppress(ExpungeError):
            await self._load_ensemble(voters)

    async def _load_ensemble(self, voters: ShardVoters) -> ServedEnsemble:
        if (loader := self._loader) is None:
            raise UnavailableError(f"the model of ensemble {self._definition.name} is not loaded")

        async def load_ensemble() -> ServedEnsemble:
            return await self._prepare_ensemble(loader.load_ensemble(dict(voters)))

        return await self._ensembles.get_result(voters, load_ensemble)

    async def _prepare_ensemble(self, load: Awaitable[ServedEnsemble]) -> ServedEnsemble:
        try:
            ensemble = await load
            if self._host:
                await self._host.prepare_ensemble(ensemble)
            return ensemble
        except ExpungeError:
            raise
        except Exception as error:
            # It would end the process, whose applied version is still valid. A plug-in's message may quote a record.
            reason = error if isinstance(error, OSError) else type(error).__name__
            raise UnavailableError(f"the load of ensemble {self._definition.name} raised {reason}") from error
