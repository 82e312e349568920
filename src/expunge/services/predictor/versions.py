"""Turns committed versions into the ensemble that answers predictions.

A version is applied only when all of its models are loaded, and `ensemble` and `lease.applied_version` change in one
step of the event loop. It is confirmed only when no thread still computes on an older version (I6).

A mapping shows whatever its file holds now. So the models that a swap has added or subtracted are verified again after
it has read them, and after a mismatch the next ensemble is built from no voters.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from expunge.control.lease import NO_VERSION, Lease
from expunge.errors import UnavailableError
from expunge.formats import ObjectReference, VersionHeader, VoterPage
from expunge.models.base import Weights
from expunge.models.ensemble import Ensemble
from expunge.models.weights import decode_weights
from expunge.services.clock import read_lease_clock
from expunge.storage.objects import ObjectStore, compute_digest

logger = logging.getLogger(__name__)

# A larger change runs in a thread. A smaller one costs less than the switch to a thread and back.
MAX_INLINE_CHANGE_COUNT = 2
MAX_PENDING_VERSION_COUNT = 16
MAX_CONCURRENT_LOAD_COUNT = 32
LOAD_RETRY_SECONDS = 0.1
PREFETCH_RETENTION_SECONDS = 2.0
EMPTY_PAGE = VoterPage({})


@dataclass(eq=False)
class CommittedVersion:
    """A page that did not change is the same object as in the preceding version."""

    version: int
    page_versions: dict[int, int] = field(default_factory=dict)
    pages: dict[int, VoterPage] = field(default_factory=dict)
    threshold: float | None = None
    missing_keys: set[str] = field(default_factory=set)

    def find_changes(self, earlier: "CommittedVersion") -> dict[int, ObjectReference | None]:
        """Return the models that differ from those of `earlier`, by shard index. None is a dropped shard."""
        changes: dict[int, ObjectReference | None] = {}
        for page_index in self.pages.keys() | earlier.pages.keys():
            voters = self.pages.get(page_index, EMPTY_PAGE).voters
            earlier_voters = earlier.pages.get(page_index, EMPTY_PAGE).voters
            if voters is not earlier_voters:
                for shard_index in voters.keys() | earlier_voters.keys():
                    if voters.get(shard_index) != earlier_voters.get(shard_index):
                        changes[shard_index] = voters.get(shard_index)
        return changes


class MappedModel(NamedTuple):
    reference: ObjectReference
    data: memoryview
    weights: Weights


class Swap(NamedTuple):
    """The changes from `ensemble` to the next one, and every model that they add or subtract."""

    ensemble: Ensemble
    changes: dict[int, Weights | None]
    models: list[MappedModel]

    def compute_ensemble(self) -> tuple[Ensemble, list[str]]:
        """Return the new ensemble, and the keys of the corrupt models that make it unusable."""
        ensemble = self.ensemble.replace_voters(self.changes)
        return ensemble, [item.key for item, data, _ in self.models if compute_digest(data) != item.digest]


class VersionLoader:
    """Applies the newest version whose models are all loaded, so that a stream of versions cannot starve it."""

    def __init__(self, ensemble: Ensemble, lease: Lease, object_store: ObjectStore, tasks: asyncio.TaskGroup) -> None:
        self.ensemble = ensemble
        self.known_prefetch_number = 0
        self.loaded_prefetch_number = 0
        # Called when the applied version, the confirmed version or `loaded_prefetch_number` changes.
        self.progress_listeners: list[Callable[[], None]] = []
        # Called when a model cannot be loaded. It may have been swept, in which case a newer version exists.
        self.failure_listeners: list[Callable[[], None]] = []
        self._lease = lease
        self._object_store = object_store
        self._tasks = tasks
        self._applied = self._latest = CommittedVersion(NO_VERSION)
        # The next swap starts from these: the applied version and its ensemble, or no voters.
        self._empty_base = self._base = (self._applied, ensemble)
        self._pending: list[CommittedVersion] = []
        self._pinned_versions: list[int] = []
        self._swapping: CommittedVersion | None = None
        self._models: dict[str, MappedModel] = {}
        self._loads: dict[str, asyncio.Task[None]] = {}
        self._load_slots = asyncio.Semaphore(MAX_CONCURRENT_LOAD_COUNT)
        self._prefetch_deadlines: dict[str, float] = {}
        self._missing_prefetch_keys: set[str] = set()
        # The number and the missing keys of each unreported prefetch, oldest first.
        self._prefetches: deque[tuple[int, set[str]]] = deque()
        self._may_hold_unused_models = False

    def get_known_version(self) -> int:
        return self._latest.version

    def get_threshold(self, default: float) -> float:
        """Return the threshold of the applied version, or `default` if a leader of the first release committed it."""
        return default if self._applied.threshold is None else self._applied.threshold

    def get_confirmed_version(self) -> int:
        return min(self._pinned_versions, default=self._applied.version)

    def pin_version(self) -> None:
        """Keep the confirmed version from passing the applied one, until `unpin_version`."""
        self._pinned_versions.append(self._applied.version)

    def unpin_version(self, version: int) -> None:
        self._pinned_versions.remove(version)
        if self.get_confirmed_version() > version:
            self._notify_progress()

    def list_changed_pages(self, header: VersionHeader) -> list[int]:
        """Return the pages that `add_version` needs for `header`. A page version of 0 means that it never changed."""
        known_versions = self._latest.page_versions
        return [index for index, version in enumerate(header.page_versions) if version != known_versions.get(index, 0)]

    def add_version(self, header: VersionHeader, pages: Mapping[int, VoterPage]) -> bool:
        """Start to load a committed version. Return False, and do nothing, if `pages` lacks a changed page."""
        self._lease.observe_version(header.version)
        if header.version <= self._latest.version:
            return True
        changed_indexes = self.list_changed_pages(header)
        if any(index not in pages for index in changed_indexes):
            return False
        all_pages = self._latest.pages | {index: pages[index] for index in changed_indexes}
        self._latest = CommittedVersion(
            header.version, dict(enumerate(header.page_versions)), all_pages, header.threshold
        )
        self._load_version(self._latest)
        if len(self._pending) == MAX_PENDING_VERSION_COUNT:
            del self._pending[MAX_PENDING_VERSION_COUNT // 2]
        self._pending.append(self._latest)
        self._apply_newest_loaded_version()
        return True

    def prefetch_models(self, prefetch_number: int, references: Sequence[ObjectReference]) -> None:
        """Start to load models that the leader is about to commit."""
        if prefetch_number == self.known_prefetch_number:
            return
        self.known_prefetch_number = prefetch_number
        deadline = read_lease_clock() + PREFETCH_RETENTION_SECONDS
        self._prefetch_deadlines.update((reference.key, deadline) for reference in references)
        missing_keys = self._start_loads(references)
        self._missing_prefetch_keys |= missing_keys
        self._prefetches.append((prefetch_number, missing_keys))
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
            await asyncio.to_thread(unused_models.clear)

    def _load_version(self, version: CommittedVersion) -> None:
        changes = version.find_changes(self._base[0])
        version.missing_keys = self._start_loads([reference for reference in changes.values() if reference])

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
                    data = await self._object_store.map(reference)
                self._models[key] = MappedModel(reference, data, decode_weights(data))
            except UnavailableError as error:
                attempt_count += 1
                if attempt_count == 10:
                    logger.warning("cannot load model %s: %s", key, error)
                self._missing_prefetch_keys.discard(key)
                self._report_prefetch()
                for listener in self.failure_listeners:
                    listener()
                await asyncio.sleep(LOAD_RETRY_SECONDS * min(attempt_count, 10))
        del self._loads[key]
        self._missing_prefetch_keys.discard(key)
        self._report_prefetch()
        for version in self._pending:
            version.missing_keys.discard(key)
        self._apply_newest_loaded_version()

    def _report_prefetch(self) -> None:
        """Report each prefetch without waiting for later ones, because in a wave some model is always loading."""
        reported_number = self.loaded_prefetch_number
        while self._prefetches and self._prefetches[0][1].isdisjoint(self._missing_prefetch_keys):
            self.loaded_prefetch_number, _ = self._prefetches.popleft()
        if self.loaded_prefetch_number != reported_number:
            self._notify_progress()

    def _apply_newest_loaded_version(self) -> None:
        target = next((version for version in reversed(self._pending) if not version.missing_keys), None)
        if target is None or self._swapping is not None:
            return
        del self._pending[: self._pending.index(target) + 1]
        base, ensemble = self._base
        added, removed = target.find_changes(base), base.find_changes(target)
        swap = Swap(
            ensemble,
            {index: self._models[reference.key].weights if reference else None for index, reference in added.items()},
            [self._models[reference.key] for reference in (*added.values(), *removed.values()) if reference],
        )
        if len(added) <= MAX_INLINE_CHANGE_COUNT:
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
        self._applied, self.ensemble = self._base = target, ensemble
        self._lease.apply_version(target.version, read_lease_clock())
        self._may_hold_unused_models = True
        self._notify_progress()

    def _notify_progress(self) -> None:
        for listener in self.progress_listeners:
            listener()
