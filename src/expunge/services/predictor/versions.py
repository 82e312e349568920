"""Turns committed versions into the ensembles that answer predictions.

A version is held once its promoted ensemble is loaded, and applied when the lease permits it (I7). `promoted` and
`lease.applied_version` change in one step of the event loop. A version is confirmed only when no result of an older
one can still be sent (I6).

The other ensembles load each version at their own pace, so a slow one delays no acknowledgment and no lease. A request
that names one waits until that ensemble has reached the version that was applied at the request's admission (P2).
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from expunge.catalog import create_default_catalog
from expunge.config import Config
from expunge.control.quorum.lease import MAX_INACTIVE_VERSION_COUNT, NO_VERSION, Lease
from expunge.control.versions.announced_voters import ReceivedAnnouncement
from expunge.formats import VersionHeader, VoterPage
from expunge.migrations.old_catalogs import add_missing_catalog
from expunge.models.ensemble import ServedEnsemble
from expunge.protocol import VersionUpdate
from expunge.services.predictor.committed_versions import CommittedVersion
from expunge.services.predictor.ensemble_loader import EnsembleLoader, LoaderResources
from expunge.services.predictor.request_groups import ServedVersion
from expunge.services.sums.protocol import EncodedStripe

# A pin that makes the grantors refuse renewals is revoked when this fraction of the lease remains.
PIN_REVOCATION_LEASE_FRACTION = 1 / 3


class LoadedEnsemble(NamedTuple):
    id: int
    served: ServedVersion
    ensemble: ServedEnsemble


class VersionLoader:
    def __init__(self, config: Config, lease: Lease, resources: LoaderResources) -> None:
        self._specification = config.get_specification()
        # These three are those of the applied version.
        self.catalog = create_default_catalog(self._specification)
        self.promoted: LoadedEnsemble | None = None
        self.applied: CommittedVersion | None = None
        self.announcement = ReceivedAnnouncement()
        # Called when a value of the predictor's polls or rounds may have changed, such as the confirmed version.
        self.progress_listeners: list[Callable[[], None]] = []
        # Called for each version that the leader, the metadata store or another predictor has sent.
        self.version_listeners: list[Callable[[], None]] = []
        # Called when any ensemble answers from a new version.
        self.load_listeners: list[Callable[[], None]] = []
        # Called when a model cannot be loaded. It may have been swept, in which case a newer version exists.
        self.failure_listeners: list[Callable[[], None]] = []
        self._default_threshold = config.serving.threshold
        self._lease = lease
        self._resources = resources
        self._latest = CommittedVersion(NO_VERSION, self.catalog)
        self._pinned_versions: list[int] = []
        # The pins of lower versions are revoked.
        self._min_pinned_version = NO_VERSION
        # By ensemble id. An ensemble is in `_loaded` from the first version in which it is ready.
        self._loaders: dict[int, EnsembleLoader] = {}
        self._loaded: dict[int, LoadedEnsemble] = {}
        # By ensemble id and version: what is loaded, and is above the applied version.
        self._unapplied: dict[int, dict[int, tuple[LoadedEnsemble, CommittedVersion]]] = {}

    def close(self) -> None:
        for loader in self._loaders.values():
            loader.close()

    def find_ensemble(self, name: str | None) -> LoadedEnsemble | None:
        """Return the last applied version of the ensemble `name`, or of the promoted one. Raises NotFoundError."""
        return self.promoted if name is None else self._loaded.get(self.catalog.get_ensemble(name).id)

    def list_loaded_ensemble_ids(self) -> tuple[int, ...]:
        """One whose plug-in cannot score now does not count, so that it is not promoted."""
        return tuple(key for key in self._loaded if not self._loaders[key].model_error)

    def list_model_errors(self) -> tuple[tuple[int, str], ...]:
        return tuple((key, loader.model_error) for key, loader in self._loaders.items() if loader.model_error)

    def has_promoted_model_error(self) -> bool:
        return any(ensemble_id == self.catalog.promoted_id for ensemble_id, _ in self.list_model_errors())

    @property
    def unreadable_keys(self) -> tuple[str, ...]:
        """The models that no reachable node had when a version last failed to load."""
        return tuple(key for loader in self._loaders.values() for key in loader.unreadable_keys)

    def get_latest_version(self) -> CommittedVersion:
        return self._latest

    def get_known_pages(self) -> Mapping[int, VoterPage]:
        return self._latest.pages

    def get_known_version(self) -> int:
        return self._latest.version

    def get_loaded_prefetch_number(self) -> int:
        """The leader does not wait for the prefetch of an unpromoted ensemble."""
        loader = self._loaders.get(self.catalog.promoted_id)
        return loader.loaded_prefetch_number if loader else 0

    def get_confirmed_version(self) -> int:
        return min(self._pinned_versions, default=self._lease.get_min_served_version())

    def pin_version(self) -> int:
        """Keep the confirmed version from passing the applied one, until `unpin_version` gets the result."""
        self._pinned_versions.append(self._lease.applied_version)
        return self._lease.applied_version

    def unpin_version(self, version: int) -> None:
        if self.is_pin_revoked(version):
            return
        self._pinned_versions.remove(version)
        if self.get_confirmed_version() > version:
            _call_listeners(self.progress_listeners)

    def is_pin_revoked(self, version: int) -> bool:
        """If so, an erasure that `version` lacks may be acknowledged, and the caller must discard its scores (I6)."""
        return version < self._min_pinned_version

    def revoke_blocking_pins(self, now: float) -> None:
        """Keep a slow request from ending the lease. Call this when a majority has answered a round."""
        lease = self._lease
        is_ending = lease.expires_at - now < PIN_REVOCATION_LEASE_FRACTION * lease.lease_seconds
        if is_ending and self.get_confirmed_version() < lease.min_version <= lease.applied_version:
            self._min_pinned_version = lease.min_version
            self._pinned_versions = [item for item in self._pinned_versions if not self.is_pin_revoked(item)]
            _call_listeners(self.progress_listeners)

    def list_changed_pages(self, header: VersionHeader) -> list[int]:
        """Return the pages that `add_version` needs for `header`. A page version of 0 means that it never changed."""
        known_versions = self._latest.page_versions
        return [index for index, version in enumerate(header.page_versions) if version != known_versions.get(index, 0)]

    def add_version(self, header: VersionHeader, pages: Mapping[int, VoterPage]) -> bool:
        """Start to load a committed version. Return False, and do nothing, if `pages` lacks a changed page.

        A version below the latest is loaded only if it is the active one, which the predictor may have skipped.
        """
        _call_listeners(self.version_listeners)
        is_skipped = self._lease.select_proposal() < header.version == self._lease.active_version < self._latest.version
        if header.version <= self._latest.version and not is_skipped:
            return True
        if is_complete := all(index in pages for index in self.list_changed_pages(header)):
            self._start_version(header, pages)
        return is_complete

    async def add_served_version(
        self, header: VersionHeader, pages: Mapping[int, VoterPage], stripes: Sequence[EncodedStripe]
    ) -> None:
        """Load the version that another predictor has applied, from all its pages. Raises UnavailableError."""
        version = self._start_version(header, pages)
        if stripes:
            await self._loaders[version.catalog.promoted_id].load_copied_sum(version, stripes)

    async def encode_applied_sum(self) -> list[EncodedStripe]:
        """Return the `stripes` of a VersionCopy."""
        return await self._loaders[self.promoted.id].encode_sum(self.promoted.ensemble) if self.promoted else []

    def _start_version(self, header: VersionHeader, pages: Mapping[int, VoterPage]) -> CommittedVersion:
        all_pages = self._latest.pages | {index: pages[index] for index in self.list_changed_pages(header)}
        catalog = add_missing_catalog(header.catalog, self._specification)
        version = CommittedVersion(
            header.version, catalog, dict(enumerate(header.page_versions)), all_pages, header.threshold
        )
        if version.version > self._latest.version:
            self._latest = version
        # The promoted ensemble starts first, because acknowledgments wait for it.
        for definition in sorted(catalog.ensembles, key=lambda item: item.id != catalog.promoted_id):
            if definition.id not in self._loaders:
                self._loaders[definition.id] = EnsembleLoader(
                    definition,
                    catalog,
                    self._resources,
                    self._lease.get_target_version,
                    self._record_load,
                    self._record_prefetch,
                    self._report_failure,
                )
            self._loaders[definition.id].add_version(version, definition)
        return version

    def prefetch_models(self, update: VersionUpdate) -> None:
        """Start to load the models that the leader is about to commit."""
        if self.announcement.record_announcement(update):
            update = replace(update, announced_voters=self.announcement.voters)
            for loader in self._loaders.values():
                loader.prefetch_models(update)

    def release_unused_models(self) -> None:
        for loader in self._loaders.values():
            loader.release_unused_models()
            loader.start_loads()

    def _record_load(self, ensemble_id: int, version: CommittedVersion, ensemble: ServedEnsemble) -> None:
        catalog, previous = version.catalog, self._loaded.get(ensemble_id)
        definition = catalog.find_ensemble(ensemble_id)
        # A closed or replaced loader may still finish a load.
        is_outdated = ensemble_id not in self._loaders or (previous and version.version <= previous.served.version)
        if is_outdated or definition is None or not definition.is_ready:
            return
        # A leader of the first release commits no threshold.
        threshold = self._default_threshold if version.threshold is None else version.threshold
        config, thresholds = definition.specification.ensemble, definition.get_thresholds(threshold)
        served = ServedVersion(
            version.version,
            ensemble.voter_count,
            config.shard_count,
            np.array(list(thresholds.values()), np.float64),
            definition.name,
            config,
            tuple(thresholds),
        )
        loads = self._unapplied.setdefault(ensemble_id, {})
        loads[version.version] = LoadedEnsemble(ensemble_id, served, ensemble), version
        if ensemble_id == catalog.promoted_id:
            self._lease.record_load(version.version)
        for old_version in sorted(loads)[:-MAX_INACTIVE_VERSION_COUNT]:
            if old_version not in self._lease.loaded_versions:
                del loads[old_version]
        self._apply_loads(self._lease.select_applicable_version())

    def apply_permitted_version(self) -> None:
        """Call this when a majority has answered a round."""
        if (version := self._lease.select_applicable_version()) > self._lease.applied_version:
            self._apply_loads(version)

    def _apply_loads(self, applied_version: int) -> None:
        """No ensemble answers from a version above `applied_version`, which the grantors may not know (I7)."""
        for ensemble_id, loads in self._unapplied.items():
            for version in sorted(item for item in loads if item <= applied_version):
                loaded, committed = loads.pop(version)
                self._loaded[ensemble_id] = loaded
                if ensemble_id == committed.catalog.promoted_id and version == applied_version:
                    self.promoted, self.catalog, self.applied = loaded, committed.catalog, committed
        self._lease.apply_version(applied_version)
        self._close_deleted_ensembles()
        _call_listeners(self.progress_listeners)
        _call_listeners(self.load_listeners)

    def _close_deleted_ensembles(self) -> None:
        """A later version may have created an ensemble that the applied one lacks, or restored a deleted one."""
        catalogs = (self.catalog, self._latest.catalog)
        for ensemble_id in list(self._loaders):
            if not self._unapplied.get(ensemble_id) and not any(item.find_ensemble(ensemble_id) for item in catalogs):
                self._loaders.pop(ensemble_id).close()
                self._loaded.pop(ensemble_id, None)
                self._unapplied.pop(ensemble_id, None)

    def _record_prefetch(self, ensemble_id: int) -> None:
        if ensemble_id == self.catalog.promoted_id:
            _call_listeners(self.progress_listeners)

    def _report_failure(self) -> None:
        _call_listeners(self.failure_listeners)


def _call_listeners(listeners: list[Callable[[], None]]) -> None:
    for listener in listeners:
        listener()
