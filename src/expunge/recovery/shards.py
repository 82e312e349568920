"""The ensembles after a recovery, and the condition of each shard.

Every ensemble has the same records. An ensemble with a lost shard therefore gets the records of the others, and no
other ensemble does. A deleted ensemble returns only as the source of such copies, and is never promoted.

The restore itself fills the promoted ensemble, which must hold every record before it counts those of an erasure.
Copy jobs fill the others after the start.
"""

import enum
from collections.abc import Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from expunge.catalog import DEFAULT_ENSEMBLE_ID, Catalog, EnsembleDefinition, create_default_catalog, get_ensemble_id
from expunge.data.objects.object_kinds import get_object_kind
from expunge.formats import EPOCH_SHIFT, ShardCopy, parse_object_key, parse_shard_group
from expunge.migrations.old_catalogs import check_reused_ids
from expunge.recovery.catalogs import get_precedence, merge_settings
from expunge.recovery.evidence import Evidence, Inventory
from expunge.recovery.history import History, get_attempt_id
from expunge.storage.ledger.entry_encoding import get_min_cluster_version

# Of the largest ensemble's records. Complete ensembles differ slightly, as a backup copies shards at different times.
MIN_RECORD_SHARE = 0.95


class ShardCondition(enum.Enum):
    # It has all its records.
    INTACT = enum.auto()
    # It has no records, and lacks none.
    EMPTY = enum.auto()
    # It lacks records, or no evidence shows that it has them all.
    LOST = enum.auto()


@dataclass(frozen=True)
class ShardPlan:
    catalog: Catalog
    # The newest catalog of any source, before the recovery changed it.
    newest_catalog: Catalog
    # By shard index, for every shard of `catalog`.
    conditions: dict[int, ShardCondition]
    # Manifests, segments and batches that the cluster referred to, and of which no disk has a valid copy.
    missing_keys: set[str]
    # Whether the old state is the last commit of the cluster whose objects the disks hold.
    is_metadata_current: bool
    # Whether the old state names the objects that the disks should hold.
    has_old_references: bool
    # Whether the cluster has lost no records since the backup, which then adds none.
    is_backup_covered: bool
    # Whether the disks may add records that an earlier restore could not read.
    has_unread_objects: bool
    # An object of the old state is gone. A job has rewritten it, and the old state lacks the results of that job.
    has_lost_results: bool
    # The shards that awaited the repair of a failed audit in the old state. No model or checkpoint of theirs is used.
    failed_audit_indexes: set[int]

    def find_incomplete_ids(self) -> set[int]:
        """Return the ids of the ensembles that have a lost shard."""
        return {get_ensemble_id(index) for index, item in self.conditions.items() if item is ShardCondition.LOST}

    def list_copy_target_ids(self, ensemble_id: int) -> tuple[int, ...]:
        """Return the ensembles that get the records of `ensemble_id`. One complete source is enough."""
        incomplete_ids = self.find_incomplete_ids()
        complete_ids = {ensemble.id for ensemble in self.catalog.ensembles} - incomplete_ids
        if complete_ids and ensemble_id != min(complete_ids):
            return ()
        return tuple(sorted(incomplete_ids - {ensemble_id}))

    def list_fill_ensembles(self) -> list[EnsembleDefinition]:
        """Return the ensembles whose records the restore copies to the promoted one."""
        catalog = self.catalog
        return [item for item in catalog.ensembles if catalog.promoted_id in self.list_copy_target_ids(item.id)]

    def list_fill_sources(self, copies: Mapping[int, ShardCopy]) -> list[ShardCopy]:
        """Return those of the restored `copies` whose records or markers the promoted ensemble may still lack."""
        source_copies = (copies[index] for ensemble in self.list_fill_ensembles() for index in ensemble.shard_indexes)
        return [copy for copy in source_copies if copy.record_count or copy.has_markers]


def plan_shards(evidence: Evidence, history: History) -> ShardPlan:
    old_state, inventory, consent = evidence.metadata, evidence.inventory, evidence.consent
    # A disk without a catalog has the founding one.
    catalogs = [old_state.shards.catalog, create_default_catalog(evidence.config.get_specification())]
    # Any later catalog than the last commit's describes unread objects.
    catalogs += [] if consent.discards_unread_data and _is_metadata_current(evidence) else inventory.catalogs
    # A lost history that no archive has revealed can have higher revisions, but these two fields follow the clock.
    last_id, changed_at = old_state.shards.catalog.last_id, old_state.shards.catalog.changed_at
    candidates = (item for item in catalogs if item.last_id >= last_id and item.changed_at >= changed_at)
    newest = max(candidates, key=get_precedence)
    if evidence.backup:
        catalogs.append(evidence.backup.catalog)
        if evidence.backup.catalog.changed_at >= changed_at:  # An earlier restore may have raised `last_id`.
            newest = max(newest, evidence.backup.catalog, key=get_precedence)
    assessor = _ShardAssessor(evidence, newest)
    catalog = replace(newest, cluster_version=_find_cluster_version(evidence, catalogs))
    if consent.is_restore:
        if not any(map(assessor.is_complete, newest.ensembles)):
            catalog = _add_deleted_sources(catalog, catalogs, evidence)
        if catalog.revision:
            catalog = merge_settings(_apply_specification(catalog, evidence), catalogs, evidence.backup)
        catalog = _renumber_catalog(catalog, catalogs, history.epoch_start + 1)
        if evidence.backup:
            check_reused_ids(_list_known_definitions(catalog, catalogs, evidence), evidence.backup.catalog)
    conditions = assessor.assess_shards(catalog)
    if all(index in inventory.copies for index in conditions):
        catalog = _rebuild_small_ensembles(catalog, assessor)
    missing_keys = {key for index in conditions for key in assessor.find_missing_keys(index)}
    manifests = ((shard.record.index, shard.record.manifest) for shard in old_state.shards)
    old_keys = [key for index, item in manifests if item for key in assessor.list_record_keys(index, item.key)]
    return ShardPlan(
        catalog,
        newest,
        conditions,
        missing_keys=set() if consent.discards_newer_records else missing_keys,
        is_metadata_current=assessor.is_metadata_current,
        has_old_references=assessor.has_old_references,
        is_backup_covered=assessor.is_backup_covered,
        has_unread_objects=assessor.has_unread_objects,
        has_lost_results=not all(key in inventory.readable_keys for key in (*old_state.list_root_keys(), *old_keys)),
        failed_audit_indexes={shard.record.index for shard in old_state.shards if shard.awaits_audit_repair},
    )


def get_complete_epoch(evidence: Evidence) -> int:
    """See `RecoveryRecord.complete_epoch`. Release 0.2.0 stored no such record."""
    old_state = evidence.metadata
    return old_state.recovery.complete_epoch if old_state.recovery else old_state.commit_number >> EPOCH_SHIFT


def _is_metadata_current(evidence: Evidence) -> bool:
    old_state, nodes = evidence.metadata, evidence.nodes
    if not evidence.consent.is_restore:
        return True  # A start continues only if the disks are as old as the metadata.
    if not old_state.stored or evidence.consent.accepts_lost_ledger or evidence.is_archive_ahead():
        return False
    # Nothing but an interrupted restore has followed the old state.
    if nodes.restored_commit == (nodes.commit_number, old_state.commit_number):
        return True
    return all(
        old_state.commit_number >= copy.commit_number and old_state.header.ledger_head.sequence >= copy.head.sequence
        for copy in evidence.list_ledgers()
    )


def _has_unread_objects(evidence: Evidence) -> bool:
    """Return whether the disks may offer an object that an earlier restore could not read. Its marker outlives them."""
    unread, inventory = evidence.metadata.unread_data, evidence.inventory
    if unread is None:
        return False
    ranges = {item for disk_id in (None, *inventory.disk_ids) for item in unread.list_attempt_ranges(disk_id)}
    attempt_ids = set(map(get_attempt_id, inventory.readable_keys))
    is_in_range = any(attempt_id in item for item in ranges for attempt_id in attempt_ids)
    return is_in_range or not unread.damaged_keys.isdisjoint(inventory.readable_keys)


def _has_records_outside_catalog(inventory: Inventory, catalog: Catalog) -> bool:
    keys = (key for key in (*inventory.readable_keys, *inventory.damaged_keys) if get_object_kind(key).holds_records)
    shard_indexes = map(parse_shard_group, {parse_object_key(key)[0] for key in keys})
    return any(index is not None and not catalog.find_ensemble(get_ensemble_id(index)) for index in shard_indexes)


class _ShardAssessor:
    def __init__(self, evidence: Evidence, newest: Catalog) -> None:
        self._evidence = evidence
        old_state, backup = evidence.metadata, evidence.backup
        self._missing_batches = [
            batch for batch in old_state.batches if batch.object.reference.key not in evidence.inventory.readable_keys
        ]
        self.is_metadata_current = _is_metadata_current(evidence)
        # Only the last commit tells the unswept records of a deleted ensemble from the unread ones of a lost history.
        # It cannot if the disks have a catalog with a higher precedence than `newest`, which is from such a history.
        has_lost_catalog = any(get_precedence(item) > get_precedence(newest) for item in evidence.inventory.catalogs)
        self.has_unread_objects = _has_unread_objects(evidence) or (
            (has_lost_catalog or not self.is_metadata_current)
            and not evidence.consent.discards_unread_data
            and _has_records_outside_catalog(evidence.inventory, newest)
        )
        # Even an old state that may not be the last one names what the disks should hold, unless they are newer.
        self.has_old_references = self.is_metadata_current or (
            bool(old_state.list_root_keys())
            and max(map(get_attempt_id, evidence.inventory.readable_keys), default=0)
            <= old_state.header.reserved_attempt_id
        )
        self.is_backup_covered = backup is None or (
            self.is_metadata_current
            and backup.is_known
            and backup.ledger.commit_number >> EPOCH_SHIFT >= get_complete_epoch(evidence)
        )

    def assess_shards(self, catalog: Catalog) -> dict[int, ShardCondition]:
        max_count = max(map(self.count_records, catalog.ensembles))
        conditions = {}
        for ensemble in catalog.ensembles:
            # No evidence says which of its shards lack the records.
            lacks_records = self._may_lack_records(ensemble) or (
                self.is_complete(ensemble) and self.count_records(ensemble) < max_count
            )
            is_filled = ensemble.id in self._evidence.inventory.fill_attempt_ids
            for index in ensemble.shard_indexes:
                if not is_filled and (lacks_records or self._is_lost(index)):
                    conditions[index] = ShardCondition.LOST
                else:
                    conditions[index] = ShardCondition.INTACT if self._has_records(index) else ShardCondition.EMPTY
        return conditions

    def is_complete(self, ensemble: EnsembleDefinition) -> bool:
        return not self._may_lack_records(ensemble) and not any(map(self._is_lost, ensemble.shard_indexes))

    def count_records(self, ensemble: EnsembleDefinition) -> int:
        """Return the records that the restore has written, which is 0 before it has."""
        copies = self._evidence.inventory.copies
        return sum(copies[index].record_count for index in ensemble.shard_indexes if index in copies)

    def list_record_keys(self, shard_index: int, manifest_key: str) -> list[str]:
        manifest = self._evidence.inventory.manifests.get(shard_index, {}).get(manifest_key)
        return [manifest_key, *(manifest.record_keys if manifest else ())]

    def find_missing_keys(self, shard_index: int) -> set[str]:
        """Return the unreadable objects of the shard's last known state."""
        inventory, keys = self._evidence.inventory, []
        if not self.has_old_references:
            manifest_key = max(inventory.manifests.get(shard_index, ()), key=get_attempt_id, default=None)
        elif shard := self._evidence.metadata.shards.find_shard(shard_index):
            manifest_key = shard.record.manifest.key if shard.record.manifest else None
            batches = (batch for batch in self._missing_batches if batch.number > shard.record.compacted_batch_number)
            keys = [batch.object.reference.key for batch in batches]
        else:
            manifest_key = None
        keys += self.list_record_keys(shard_index, manifest_key) if manifest_key else ()
        return {key for key in keys if key not in inventory.readable_keys}

    def _is_lost(self, shard_index: int) -> bool:
        # Only the metadata can tell a shard that never had a record from one whose objects are gone.
        if self.is_metadata_current:
            is_known = self._evidence.metadata.shards.find_shard(shard_index) is not None
        else:
            is_known = bool(self._evidence.inventory.manifests.get(shard_index))
        return not is_known or bool(self.find_missing_keys(shard_index))

    def _may_lack_records(self, ensemble: EnsembleDefinition) -> bool:
        """Return whether another ensemble may have records that `ensemble` never got."""
        evidence, backup = self._evidence, self._evidence.backup
        # A backup copies its ensembles at different times, so equal counts do not prove equal records or revisions.
        backup_ids = [item.id for item in backup.catalog.ensembles if item.is_ready] if backup else []
        return (
            not ensemble.is_ready
            or evidence.metadata.shards.pending_copy_counts[ensemble.id] > 0
            or self.has_unread_objects
            or evidence.consent.discards_newer_records
            or not (self.is_backup_covered or backup_ids == [ensemble.id])
        )

    def _has_records(self, shard_index: int) -> bool:
        if copy := self._evidence.inventory.copies.get(shard_index):
            return copy.record_count > 0
        shard = self._evidence.metadata.shards.find_shard(shard_index)
        return shard is None or shard.record.record_count > 0 or bool(self._evidence.metadata.batches)


def _find_cluster_version(evidence: Evidence, catalogs: list[Catalog]) -> int:
    """Ledger entries can be later than every catalog, and the previous release must not run on their formats (UP4)."""
    entries = (entry for ledger in evidence.list_ledgers() for entry in ledger.entries.values())
    return max({*(catalog.cluster_version for catalog in catalogs), *map(get_min_cluster_version, entries)})


def _add_deleted_sources(newest: Catalog, catalogs: list[Catalog], evidence: Evidence) -> Catalog:
    """Add the backup's promoted ensemble if none of its ensembles remains, and each one that is still on a disk."""
    ensembles, sources = {ensemble.id: ensemble for ensemble in newest.ensembles}, []
    if (backup := evidence.backup) and not any(
        ensemble.is_ready and ensemble.id in ensembles for ensemble in backup.catalog.ensembles
    ):
        sources.append(backup.catalog.get_ensemble(None))
    if not evidence.consent.discards_newer_records:
        stored_ids = set(map(get_ensemble_id, evidence.inventory.manifests))
        known = [*(item for catalog in catalogs for item in catalog.ensembles), *evidence.inventory.deleted_ensembles]
        sources += (ensemble for ensemble in known if ensemble.id in stored_ids)
    for source in sources:
        is_name_taken = any(other.name == source.name for other in ensembles.values())
        name = f"restored-{source.id}" if is_name_taken else source.name
        ensembles.setdefault(source.id, replace(source, name=name, was_deleted=True))
    return replace(newest, ensembles=tuple(ensembles.values()))


def _list_known_definitions(catalog: Catalog, catalogs: list[Catalog], evidence: Evidence) -> list[EnsembleDefinition]:
    """Return what `catalogs` and the disks define under the ids of the ensembles of `catalog`."""
    stored_ids = set(map(get_ensemble_id, evidence.inventory.manifests))
    known = [item for source in catalogs for item in source.ensembles]
    known += (item for item in evidence.inventory.deleted_ensembles if item.id in stored_ids)
    return [item for item in known if catalog.find_ensemble(item.id)]


def _apply_specification(catalog: Catalog, evidence: Evidence) -> Catalog:
    """A start on empty disks may have stored `catalog` with the defaults of a new cluster."""
    specification = evidence.config.get_specification()
    ensembles = (
        replace(item, specification=specification) if item.id == DEFAULT_ENSEMBLE_ID else item
        for item in catalog.ensembles
    )
    return replace(catalog, ensembles=tuple(ensembles))


def _renumber_catalog(catalog: Catalog, catalogs: list[Catalog], first_number: int) -> Catalog:
    # A restore can renumber the ledger, so every unfinished erasure counts as later than every ensemble.
    ensembles = (
        replace(ensemble, created_sequence=0, ready_sequence=0 if ensemble.is_ready else None)
        for ensemble in catalog.ensembles
    )
    # The new revision supersedes every copy of an earlier catalog. The founding catalog keeps revision 0.
    revision = first_number if catalog.revision else 0
    last_id = max(*(item.last_id for item in catalogs), *(item.id for item in catalog.ensembles))
    original_revision, _ = get_precedence(catalog)
    return replace(
        catalog,
        revision=revision,
        last_id=last_id,
        ensembles=tuple(ensembles),
        original_revision=original_revision if revision else None,
        changed_at=max(item.changed_at for item in catalogs),
    )


def _rebuild_small_ensembles(catalog: Catalog, assessor: _ShardAssessor) -> Catalog:
    """Return to `building` each ensemble that lacks many records, so that it answers nothing until it has all.

    The promoted one does so only if another can replace it, which a deleted one never does.
    """
    counts = {ensemble.id: assessor.count_records(ensemble) for ensemble in catalog.ensembles}
    min_count = MIN_RECORD_SHARE * max(counts[item.id] for item in catalog.ensembles if item.is_ready)
    large_ensembles = [item for item in catalog.ensembles if item.is_ready and counts[item.id] >= min_count]
    promoted_id = catalog.promoted_id
    if counts[promoted_id] < min_count:
        candidate_ids = (item.id for item in large_ensembles if not item.was_deleted)
        promoted_id = max(candidate_ids, key=counts.__getitem__, default=promoted_id)
    ensembles = (
        item if item.id == promoted_id or counts[item.id] >= min_count else replace(item, ready_sequence=None)
        for item in catalog.ensembles
    )
    return replace(catalog, promoted_id=promoted_id, ensembles=tuple(ensembles))
