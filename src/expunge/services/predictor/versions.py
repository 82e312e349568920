"""Turns committed versions into the ensemble that answers predictions.

A version is applied only when its ensemble is loaded, and `ensemble` and `lease.applied_version` change in one
step of the event loop. It is confirmed only when no thread still computes on an older version (I6).
"""

import asyncio
from collections.abc import Callable, Mapping

from expunge.control.lease import NO_VERSION, Lease
from expunge.formats import VersionHeader, VoterPage
from expunge.models.ensemble import Ensemble, ServedEnsemble
from expunge.models.fused_ensemble import FusedEnsemble
from expunge.protocol import VersionUpdate
from expunge.services.clock import read_lease_clock
from expunge.services.predictor.committed_versions import CommittedVersion, LoadListener
from expunge.services.predictor.model_loader import ModelLoader
from expunge.services.predictor.sum_loader import SumLoader
from expunge.services.sums.peers import SumPeers
from expunge.services.sums.protocol import MIN_PROTOCOL_VERSION
from expunge.storage.objects import ObjectStore


class VersionLoader:
    def __init__(
        self,
        ensemble: Ensemble,
        lease: Lease,
        node_name: str,
        object_store: ObjectStore,
        sum_peers: SumPeers,
        tasks: asyncio.TaskGroup,
    ) -> None:
        """`ensemble` has no voters."""
        self.ensemble: ServedEnsemble = ensemble
        self.known_prefetch_number = 0
        self.loaded_prefetch_number = 0
        # Called when the applied version, the confirmed version or `loaded_prefetch_number` changes.
        self.progress_listeners: list[Callable[[], None]] = []
        # Called when a model cannot be loaded. It may have been swept, in which case a newer version exists.
        self.failure_listeners: list[Callable[[], None]] = []
        self._lease = lease
        self._applied = self._latest = CommittedVersion(NO_VERSION)
        self._pinned_versions: list[int] = []
        listener = LoadListener(self._apply_version, self._report_prefetch, self._report_failure)
        self._ensemble_loader: ModelLoader | SumLoader = ModelLoader(ensemble, object_store, listener, tasks)
        # Replaces `_ensemble_loader` once every store computes sums.
        self._sum_loader = (
            SumLoader(ensemble.fusion, node_name, object_store, sum_peers, listener, tasks)
            if isinstance(ensemble, FusedEnsemble)
            else None
        )

    def close(self) -> None:
        self._ensemble_loader.close()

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
        if header.protocol_version >= MIN_PROTOCOL_VERSION and self._sum_loader is not None:
            self._ensemble_loader.close()
            self._ensemble_loader, self._sum_loader = self._sum_loader, None
            self._report_prefetch(self.known_prefetch_number)
        self._ensemble_loader.add_version(self._latest)
        return True

    def prefetch_models(self, update: VersionUpdate) -> None:
        """Start to load the models that the leader is about to commit."""
        if update.prefetch_number != self.known_prefetch_number:
            self.known_prefetch_number = update.prefetch_number
            self._ensemble_loader.prefetch_models(update)

    async def release_unused_models(self) -> None:
        await self._ensemble_loader.release_unused_models()

    def _apply_version(self, version: CommittedVersion, ensemble: ServedEnsemble) -> None:
        if version.version > self._applied.version:  # A replaced ModelLoader may still finish a swap.
            self._applied, self.ensemble = version, ensemble
            self._lease.apply_version(version.version, read_lease_clock())
            self._notify_progress()

    def _report_prefetch(self, prefetch_number: int) -> None:
        self.loaded_prefetch_number = prefetch_number
        self._notify_progress()

    def _report_failure(self) -> None:
        for listener in self.failure_listeners:
            listener()

    def _notify_progress(self) -> None:
        for listener in self.progress_listeners:
            listener()
