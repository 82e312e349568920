"""The past changes of the ensembles: the requests that a late one must not undo, and the catalogs of old versions."""

from collections.abc import Mapping

from expunge.catalog import Catalog
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.errors import StateChangedError
from expunge.formats import EPOCH_SHIFT
from expunge.protocol import EnsembleRevisions, VersionEnsembles

# Each catalog has at least one version, and version numbers have gaps.
MAX_VERSION_COUNT = 100_000
_REVISION_PREFIX = "ensemble-revision/"
_ENSEMBLES_PREFIX = "past-ensembles/"


class CatalogHistory:
    def __init__(self, write_batch: WriteBatch, stored: Mapping[str, bytes], version: int) -> None:
        self._write_batch = write_batch
        # A restore forgets the revisions, so each epoch has its own range, and its start changes every ensemble.
        self._first_revision = version >> EPOCH_SHIFT << EPOCH_SHIFT
        # By name, the revision of the last request that created, promoted or deleted that ensemble.
        self._revisions = dict(load_values(stored, _REVISION_PREFIX, tuple[str, int]))
        self._past_ensembles = list(load_values(stored, _ENSEMBLES_PREFIX, VersionEnsembles))

    def get_revisions(self) -> EnsembleRevisions:
        return EnsembleRevisions(max([self._first_revision, *self._revisions.values()]), dict(self._revisions))

    def has_changed(self, revision: int | None, *names: str) -> bool:
        """Return whether a request has changed any of `names` after `revision`. None is the current revision."""
        last_revision = max(self._first_revision, *(self._revisions.get(name, 0) for name in names))
        return revision is not None and revision < last_revision

    def check_revision(self, revision: int | None, *names: str) -> None:
        if self.has_changed(revision, *names):
            raise StateChangedError(
                f"another request has changed the ensembles since {revision=}; `expunge ensemble list` shows them"
            )

    def record_change(self, *names: str) -> None:
        revision = self.get_revisions().current + 1
        for name in names:
            self._revisions[name] = revision
            self._write_batch.save(_REVISION_PREFIX + name, (name, revision))

    def record_replaced_catalog(self, catalog: Catalog, last_version: int) -> None:
        """`catalog` applied from its revision through `last_version`."""
        if catalog.revision <= last_version:
            self._past_ensembles.append(_describe_catalog(catalog, last_version))
            self._write_batch.save(f"{_ENSEMBLES_PREFIX}{last_version}", self._past_ensembles[-1])
        for item in sorted(self._past_ensembles, key=lambda item: item.last_version)[:-MAX_VERSION_COUNT]:
            self._past_ensembles.remove(item)
            self._write_batch.save(f"{_ENSEMBLES_PREFIX}{item.last_version}", None)

    def find_ensembles(self, version: int, catalog: Catalog) -> VersionEnsembles | None:
        """`catalog` is the current one. Return None if a restore or an earlier release left no record of `version`."""
        items = [_describe_catalog(catalog, version), *self._past_ensembles]
        return next((item for item in items if item.first_version <= version <= item.last_version), None)


def _describe_catalog(catalog: Catalog, last_version: int) -> VersionEnsembles:
    ids = {ensemble.name: ensemble.id for ensemble in catalog.ensembles if ensemble.is_ready}
    return VersionEnsembles(catalog.revision, last_version, catalog.get_ensemble(None).name, ids)
