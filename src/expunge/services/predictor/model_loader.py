"""Loads an ensemble from the model of every voter.

An ensemble that is not fused needs this.

A mapping shows whatever its file holds now. So a voter that is evaluated for each input is copied to sealed memory,
once for each machine. The models that a fused ensemble adds or subtracts are verified again after it has read them, and
after a mismatch the next ensemble is built from no voters.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from typing import IO, NamedTuple

from expunge.control.lease import NO_VERSION
from expunge.errors import ObjectUnavailableError, UnavailableError
from expunge.formats import ObjectReference
from expunge.models.base import Weights
from expunge.models.ensemble import Ensemble
from expunge.models.voter_ensemble import VoterEnsemble
from expunge.models.weight_memory import create_memory_file
from expunge.models.weights import decode_weights
from expunge.protocol import VersionUpdate
from expunge.services.clock import read_lease_clock
from expunge.services.predictor.committed_versions import (
    LOAD_RETRY_SECONDS,
    PREFETCH_RETENTION_SECONDS,
    CommittedVersion,
    LoadListener,
)
from expunge.services.predictor.weight_sharing import open_shared_file
from expunge.storage.objects import ObjectStore, compute_digest

logger = logging.getLogger(__name__)

# A larger change runs in a thread. A smaller one costs less than the switch to a thread and back.
MAX_INLINE_CHANGE_COUNT = 2
MAX_PENDING_VERSION_COUNT = 16
MAX_CONCURRENT_LOAD_COUNT = 32


class MappedModel(NamedTuple):
    reference: ObjectReference
    # The mapped file, or None if the weights are in sealed memory.
    data: memoryview | None
    weights: Weights
    resources: ExitStack


class Swap(NamedTuple):
    """The changes from `ensemble` to the next one, and every model that they add or subtract."""

    ensemble: Ensemble
    changes: dict[int, Weights | None]
    models: list[MappedModel]

    def compute_ensemble(self) -> tuple[Ensemble, list[str]]:
        """Return the new ensemble, and the keys of the corrupt models that make it unusable."""
        ensemble = self.ensemble.replace_voters(self.changes)
        return ensemble, [
            model.reference.key
            for model in self.models
            if model.data is not None and compute_digest(model.data) != model.reference.digest
        ]


def _create_verified_file(reference: ObjectReference, mapping: memoryview) -> IO[bytes]:
    data = bytes(mapping)
    if compute_digest(data) != reference.digest:
        raise ObjectUnavailableError(f"the file of {reference.key} changed after it was mapped")
    return create_memory_file(decode_weights(data))


def _close_models(models: Iterable[MappedModel]) -> None:
    for model in models:
        model.resources.close()


class ModelLoader:
    """Applies the newest version whose models are all loaded, so that a stream of versions cannot starve it."""

    def __init__(
        self, ensemble: Ensemble, object_store: ObjectStore, listener: LoadListener, tasks: asyncio.TaskGroup
    ) -> None:
        self._listener = listener
        self._object_store = object_store
        self._tasks = tasks
        self._applied = CommittedVersion(NO_VERSION)
        # The next swap starts from these: the applied version and its ensemble, or no voters.
        self._empty_base = self._base = (self._applied, ensemble)
        self._pending: list[CommittedVersion] = []
        self._swapping: CommittedVersion | None = None
        self._models: dict[str, MappedModel] = {}
        self._loads: dict[str, asyncio.Task[None]] = {}
        self._load_slots = asyncio.Semaphore(MAX_CONCURRENT_LOAD_COUNT)
        self._prefetch_deadlines: dict[str, float] = {}
        self._missing_prefetch_keys: set[str] = set()
        # The number and the missing keys of each unreported prefetch, oldest first.
        self._prefetches: deque[tuple[int, set[str]]] = deque()
        self._may_hold_unused_models = False

    def close(self) -> None:
        for load in self._loads.values():
            load.cancel()
        _close_models(self._models.values())

    def add_version(self, version: CommittedVersion) -> None:
        self._load_version(version)
        if len(self._pending) == MAX_PENDING_VERSION_COUNT:
            del self._pending[MAX_PENDING_VERSION_COUNT // 2]
        self._pending.append(version)
        self._apply_newest_loaded_version()

    def prefetch_models(self, update: VersionUpdate) -> None:
        references = [voter.reference for voter in update.announced_voters.values() if voter]
        deadline = read_lease_clock() + PREFETCH_RETENTION_SECONDS
        self._prefetch_deadlines.update((reference.key, deadline) for reference in references)
        missing_keys = self._start_loads(references)
        self._missing_prefetch_keys |= missing_keys
        self._prefetches.append((update.prefetch_number, missing_keys))
        self._report_prefetch()

    async def release_unused_models(self) -> None:
        """Unmap the models that no version needs, so that the blocks of swept files are freed (P8)."""
        if not self._may_hold_unused_models and not self._prefetch_deadlines:
            return
        self._may_hold_unused_models = False
        now = read_lease_clock()
        self._prefetch_deadlines = {key: time for key, time in self._prefetch_deadlines.items() if time > now}
        versions = [self._applied, *self._pending, *filter(None, [self._swapping])]
        pages = {id(page): page for version in versions for page in version.pages.values()}
        used_keys = {reference.key for page in pages.values() for reference in page.voters.values()}
        used_keys.update(self._prefetch_deadlines)
        for key in self._loads.keys() - used_keys:
            self._loads.pop(key).cancel()
            self._missing_prefetch_keys.discard(key)
        self._report_prefetch()
        unused_models = [self._models.pop(key) for key in self._models.keys() - used_keys]
        if unused_models:
            _close_models(unused_models)
            await asyncio.to_thread(unused_models.clear)

    def _load_version(self, version: CommittedVersion) -> None:
        version.missing_keys = self._start_loads(version.list_added_models(self._base[0]))

    def _start_loads(self, references: Sequence[ObjectReference]) -> set[str]:
        """Return the keys among `references` that are not yet loaded."""
        missing = {reference.key: reference for reference in references if reference.key not in self._models}
        for key, reference in missing.items():
            if key not in self._loads:
                self._loads[key] = self._tasks.create_task(self._load_model(reference))
        return set(missing)

    async def _load_model(self, reference: ObjectReference) -> None:
        """Retry until the model is loaded, or `release_unused_models` cancels the load."""
        key = reference.key
        attempt_count = 0
        while key not in self._models:
            try:
                async with self._load_slots:
                    self._models[key] = await self._map_model(reference)
            except UnavailableError as error:
                attempt_count += 1
                if attempt_count == 10:
                    logger.warning("cannot load model %s: %s", key, error)
                self._missing_prefetch_keys.discard(key)
                self._report_prefetch()
                # The model is probably swept. Retries for superseded versions would take the slots of the newest one.
                self._pending[:-1] = [version for version in self._pending[:-1] if key not in version.missing_keys]
                self._may_hold_unused_models = True
                self._listener.report_failure()
                await asyncio.sleep(LOAD_RETRY_SECONDS * min(attempt_count, 10))
        del self._loads[key]
        self._missing_prefetch_keys.discard(key)
        self._report_prefetch()
        for version in self._pending:
            version.missing_keys.discard(key)
        self._apply_newest_loaded_version()

    async def _map_model(self, reference: ObjectReference) -> MappedModel:
        _, ensemble = self._empty_base
        if not isinstance(ensemble, VoterEnsemble):
            data = await self._object_store.map(reference)
            return MappedModel(reference, data, decode_weights(data), ExitStack())

        async def create_file() -> IO[bytes]:
            return await asyncio.to_thread(_create_verified_file, reference, await self._object_store.map(reference))

        with ExitStack() as resources:
            file = await open_shared_file(reference.digest, create_file, resources)
            return MappedModel(reference, None, ensemble.map_voter(file), resources.pop_all())

    def _report_prefetch(self) -> None:
        """Report each prefetch without waiting for later ones, because in a wave some model is always loading."""
        while self._prefetches and self._prefetches[0][1].isdisjoint(self._missing_prefetch_keys):
            prefetch_number, _ = self._prefetches.popleft()
            self._listener.report_prefetch(prefetch_number)

    def _apply_newest_loaded_version(self) -> None:
        target = next((version for version in reversed(self._pending) if not version.missing_keys), None)
        if target is None or self._swapping is not None:
            return
        del self._pending[: self._pending.index(target) + 1]
        base, ensemble = self._base
        changes = target.find_changes(base)
        references = target.list_added_models(base) + base.list_added_models(target)
        swap = Swap(
            ensemble,
            {index: self._models[voter.reference.key].weights if voter else None for index, voter in changes.items()},
            [self._models[reference.key] for reference in references],
        )
        if len(changes) <= MAX_INLINE_CHANGE_COUNT:
            self._finish_swap(target, *swap.compute_ensemble())
        else:
            self._swapping = target
            self._tasks.create_task(self._swap_in_thread(target, swap))

    async def _swap_in_thread(self, target: CommittedVersion, swap: Swap) -> None:
        result = await asyncio.to_thread(swap.compute_ensemble)
        self._swapping = None
        self._finish_swap(target, *result)
        self._apply_newest_loaded_version()

    def _restart_swap(self, target: CommittedVersion, corrupt_keys: list[str]) -> None:
        """The applied ensemble holds its own copy of what it needs, so it keeps answering meanwhile."""
        logger.warning("the mapped models %s no longer match their digests", corrupt_keys)
        for key in corrupt_keys:
            del self._models[key]
        self._base = self._empty_base
        self._pending = self._pending or [target]
        for version in self._pending:
            self._load_version(version)
        self._apply_newest_loaded_version()

    def _finish_swap(self, target: CommittedVersion, ensemble: Ensemble, corrupt_keys: list[str]) -> None:
        if corrupt_keys:
            self._restart_swap(target, corrupt_keys)
            return
        self._applied, self._base = target, (target, ensemble)
        self._may_hold_unused_models = True
        self._listener.apply_version(target, ensemble)
