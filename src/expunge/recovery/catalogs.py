"""The order of the catalogs of a restore, and the thresholds and pins that it keeps.

Each setting comes from the catalog in which a user changed it last. They are merged apart from the ensembles, because a
threshold that is set after a rollback must not supersede the promotions of a later backup.
"""

from collections.abc import Sequence
from typing import NamedTuple, get_args

from msgspec.structs import replace

from expunge.catalog import Catalog, EnsembleDefinition, PinRole, SettingRevisions
from expunge.formats import EPOCH_SHIFT
from expunge.models.pins import add_pin, get_pin
from expunge.recovery.evidence import BackupContents


class _Candidate(NamedTuple):
    ensemble: EnsembleDefinition
    revisions: SettingRevisions


def get_precedence(catalog: Catalog) -> tuple[int, int]:
    """A restore of release 0.8.0 replaced an `original_revision` of 0 with its own revision."""
    original_revision, revision = catalog.get_precedence()
    return 0 if _is_recovery_revision(original_revision) else original_revision, revision


def _is_recovery_revision(revision: int) -> bool:
    """Return whether `revision` is the first version of a later epoch. No request can get that version."""
    epoch, offset = divmod(revision, 1 << EPOCH_SHIFT)
    return epoch > 0 and offset == 1


def merge_settings(catalog: Catalog, catalogs: Sequence[Catalog], backup: BackupContents | None) -> Catalog:
    """Return `catalog` with the last settings that any of `catalogs` has for its ensembles."""
    # Of two pins since the same `unpin`, the backup's prevails, because the restored models are the backup's.
    sources = [*([backup.catalog] if backup else []), catalog, *catalogs]
    merged = [_merge_ensemble(item, _list_candidates(item, sources, backup)) for item in catalog.ensembles]
    return replace(
        catalog,
        ensembles=tuple(item.ensemble for item in merged),
        setting_revisions=tuple(item.revisions for item in merged),
    )


def _list_candidates(
    target: EnsembleDefinition, sources: Sequence[Catalog], backup: BackupContents | None
) -> list[_Candidate]:
    candidates = []
    for source in sources:
        ensemble = source.find_ensemble(target.id)
        if ensemble is None or ensemble.specification.model != target.specification.model:
            continue
        revisions = source.get_setting_revisions(target.id)
        if backup and not backup.is_known and source is not backup.catalog:
            # `source` is of another history. The restores and pins of release 0.8.0 raised its one revision too.
            if source.setting_revisions is None:
                revisions = SettingRevisions(target.id, thresholds=revisions.thresholds if ensemble.thresholds else 0)
            items = (revisions.thresholds, revisions.unpin)
            revisions = SettingRevisions(target.id, *(0 if _is_recovery_revision(item) else item for item in items))
        candidates.append(_Candidate(ensemble, revisions))
    return candidates


def _merge_ensemble(target: EnsembleDefinition, candidates: list[_Candidate]) -> _Candidate:
    latest = max(candidates, key=lambda item: (item.revisions.thresholds, bool(item.ensemble.thresholds)))
    unpin_revision = max(item.revisions.unpin for item in candidates)
    pinned, *others = (item.ensemble for item in candidates if item.revisions.unpin == unpin_revision)
    for other in others:
        for role in get_args(PinRole):
            if pin := get_pin(other, role):
                pinned = add_pin(pinned, role, pin)
    if (pinned.training_pin, pinned.serving_pin) != (target.training_pin, target.serving_pin):
        target = replace(target, training_pin=pinned.training_pin, serving_pin=pinned.serving_pin)
        target = replace(target, check_error=pinned.check_error, are_checks_repeated=pinned.are_checks_repeated)
    revisions = SettingRevisions(target.id, latest.revisions.thresholds, unpin_revision)
    return _Candidate(replace(target, thresholds=latest.ensemble.thresholds), revisions)
