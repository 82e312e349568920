"""The first commit of a recovered cluster, which replaces the whole control state.

A start keeps the shards and batches of the old state, fences those that are out of date, and adds the batches of its
open ingests. A restore replaces them with the shards that it has written.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from expunge.catalog import Routes
from expunge.control.nodes.membership import Membership, save_restored_members, save_unknown_disks
from expunge.control.nodes.placement import OWNER_TABLE_PREFIX
from expunge.control.nodes.unread_disks import (
    FINDING_PREFIX,
    UnreadDiskTracker,
    load_findings,
    may_hold_unread_data,
    save_finding,
)
from expunge.control.retention import RETENTION_KEY
from expunge.control.shards import fence_stored_shard, load_shards
from expunge.control.state.entities import (
    ERASURE_PREFIX,
    HEADER_KEY,
    UNREAD_DATA_KEY,
    ErasureRecord,
    HeaderRecord,
    Shard,
    ShardRecord,
    create_erasure_record,
    get_batch_key,
    get_erasure_key,
    get_result_key,
    get_shard_key,
)
from expunge.control.state.recovery_report import RECOVERY_KEY
from expunge.control.state.results import RESULT_PREFIXES
from expunge.control.state.shard_table import CATALOG_KEY, ShardTable
from expunge.control.state.write_batch import Changes, WriteBatch
from expunge.control.versions.acknowledgment import save_recovered_leases
from expunge.control.versions.tracker import VersionTracker
from expunge.data.tombstones.listed_shards import is_shard_listed
from expunge.formats import ShardCopy
from expunge.migrations.old_control_states import may_have_retained_values
from expunge.recovery.evidence import Evidence
from expunge.recovery.plan import RecoveryPlan


def create_recovery_commit(evidence: Evidence, plan: RecoveryPlan) -> Changes:
    """The caller has moved the old state's history of versions to the ledger."""
    old_state, write_batch = evidence.metadata, WriteBatch()
    records, stored = _create_erasure_records(evidence, plan), _add_archived_disks(evidence)
    if evidence.consent.is_restore:
        # A cluster without records accepts any retention setting, which must not count for the records of a backup.
        kept_keys = [RETENTION_KEY] if old_state.header.last_batch_number else []
        kept_keys += [key for key in stored if key.startswith(OWNER_TABLE_PREFIX)]
        header = HeaderRecord(last_batch_number=plan.first_number, change_number=plan.first_number)
        shards = _create_restored_shards(evidence, plan)
        disk_ids = evidence.inventory.written_disk_ids
        save_restored_members(write_batch, evidence.config.cluster.nodes, stored, disk_ids)
    else:
        kept_keys = [key for key in stored if not key.startswith((ERASURE_PREFIX, *RESULT_PREFIXES, FINDING_PREFIX))]
        # The report covers the lost changes, so a later rollback to this commit has not lost them again.
        change_number = max([old_state.header.change_number, *(item.change_number or 0 for item in evidence.archives)])
        header = replace(old_state.header, change_number=change_number, open_ingest_ids=())
        if not header.last_batch_number:
            # At 0, retention accepts any limit and clock. The cutoff would reach the archive, and from there the
            # records of the lost history, on an unmounted disk or in a backup.
            header.last_batch_number = 1
            kept_keys = [key for key in kept_keys if key != RETENTION_KEY]
        _commit_open_batches(write_batch, header, evidence)
        shards = _fence_old_shards(evidence, plan, records)
        _repeat_finalization(shards, plan.shards.catalog.cluster_version)
        if not stored:
            save_unknown_disks(write_batch, evidence.config.cluster.nodes)
    kept_values = {key: stored[key] for key in kept_keys if key in stored}

    header.ledger_head, header.cutoff_day = plan.history.ledger.head, plan.cutoff_day
    # The lost history used the attempt ids that follow the old state's, and object keys are never reused.
    header.reserved_attempt_id, header.saved_at = plan.get_last_attempt_id(evidence.inventory), evidence.unix_time
    write_batch.save(HEADER_KEY, header)
    write_batch.save(CATALOG_KEY, shards.catalog)
    write_batch.save(UNREAD_DATA_KEY, plan.unread_data)
    for disk_id, has_unread_data in sorted(_select_findings(evidence, plan).items()):
        save_finding(write_batch, disk_id, has_unread_data)
    write_batch.save(RECOVERY_KEY, plan.record)
    save_recovered_leases(write_batch, stored, kept_values, [item.lease_seconds for item in evidence.archives])
    for shard in shards:
        write_batch.save(get_shard_key(shard.record.index), shard.record)
    for record in records:
        write_batch.save(get_erasure_key(record.status.id), record)
        for result in plan.erasures.erasures[record.status.id].results:
            write_batch.save(get_result_key(result), result)
    versions = VersionTracker(write_batch, kept_values, shards, evidence.config.serving.threshold)
    versions.forget_history(versions.header.version)
    versions.start_version(plan.first_number, set(range(len(versions.header.page_versions))))
    changes = write_batch.take_changes()
    state: dict[str, bytes | None] = {**kept_values, **changes.state}
    return Changes({key: value for key, value in state.items() if value is not None}, changes.serving)


def _add_archived_disks(evidence: Evidence) -> Mapping[str, bytes]:
    """Return the old state, with each disk that only the lost history has used as a previous directory."""
    stored = evidence.metadata.stored
    archive = max(evidence.archives, key=lambda item: (item.version, item.change_number or 0), default=None)
    # Without an old state, a restore takes the disk lists of the stores, or the operator's word that they are lost.
    if not (archive and archive.disks and evidence.is_archive_ahead()) or (evidence.consent.is_restore and not stored):
        return stored
    write_batch = WriteBatch()
    Membership(write_batch, stored, evidence.config.cluster, 0).add_listed_disks(archive.disks)
    return {key: value for key, value in {**stored, **write_batch.take_changes().state}.items() if value is not None}


def _select_findings(evidence: Evidence, plan: RecoveryPlan) -> dict[str, bool]:
    """Return the findings of `control/nodes/unread_disks.py` that hold after the recovery."""
    old_state, inventory = evidence.metadata, evidence.inventory
    findings = load_findings(old_state.stored)
    if evidence.config.cluster.s3:
        return {} if evidence.consent.is_restore else findings
    if evidence.consent.is_restore:
        if plan.unread_data is None or plan.unread_data.epoch_start == plan.history.epoch_start:
            return {}
        # The restore has left the same objects unread on the disks that it has not read.
        return {disk_id: value for disk_id, value in findings.items() if disk_id not in inventory.disk_ids}
    if inventory.last_attempt_id > old_state.header.reserved_attempt_id:
        return {}
    # The disks that have answered hold no object of the lost history.
    return {disk_id: may_hold_unread_data(disk_id, findings, old_state.unread_data) for disk_id in inventory.disk_ids}


def _commit_open_batches(write_batch: WriteBatch, header: HeaderRecord, evidence: Evidence) -> None:
    """A batch from a partial copy may repeat the records of another, which is harmless because the data is a set."""
    disk_records = evidence.inventory.open_batches.values()
    records = {record.batch.object.reference.key: record for items in disk_records for record in items}
    for _, record in sorted(records.items()):
        header.last_batch_number += 1
        batch = replace(record.batch, number=header.last_batch_number)
        write_batch.save(get_batch_key(batch.number), replace(record, batch=batch))


def _create_erasure_records(evidence: Evidence, plan: RecoveryPlan) -> list[ErasureRecord]:
    """Return the unfinished erasures, in the order of the chain."""
    # The shards of a restore have no history that routes could refer to.
    old_records = {} if evidence.consent.is_restore else evidence.metadata.erasure_records
    records, had_unread_data = [], _may_have_had_unread_data(evidence)
    for entry in plan.history.ledger.chain.values():
        for erasure in entry.erasures:
            if (status := plan.erasures.erasures[erasure.id].status).purged_at is None:
                record = old_records.get(erasure.id) or create_erasure_record(erasure, entry.sequence)
                is_earlier = not had_unread_data or evidence.metadata.precedes_unread_data(erasure.id)
                records.append(replace(record, status=status, pending_times=None, precedes_unread_data=is_earlier))
    return records


def _may_have_had_unread_data(evidence: Evidence) -> bool:
    """Return whether the old state knew of a disk that may hold unread records."""
    old_state, cluster = evidence.metadata, evidence.config.cluster
    membership = Membership(WriteBatch(), old_state.stored, cluster, 0)
    unread = None if cluster.s3 else old_state.unread_data
    return UnreadDiskTracker(WriteBatch(), old_state.stored, membership, unread).may_have_unread_data()


def _fence_old_shards(evidence: Evidence, plan: RecoveryPlan, records: list[ErasureRecord]) -> ShardTable:
    """The lost history may have acknowledged any queued erasure, and may have finished any expiry."""
    shards = load_shards(evidence.metadata.stored, evidence.config, 0)
    old_records = evidence.metadata.erasure_records
    enforced_ids = {key for key, record in old_records.items() if record.status.acknowledged_at is not None}
    # In descending order, each shard is fenced once. The routes of the lost entries are unknown, so the first erasure
    # fences every shard that the ledger does not list, and the others need not visit those again.
    routes: Routes = {}
    for record in reversed([record for record in records if record.status.id not in enforced_ids]):
        for shard in shards.select_shards(record.shard_indexes, routes, record.status.sequence):
            if shard.record.required_sequence < record.status.sequence:
                fence_stored_shard(shard.record, record.status.sequence)
        routes = dict.fromkeys(shards.by_ensemble, b"")
    cutoff_day = plan.cutoff_day
    for shard in shards:
        if shard.record.trained_cutoff_day < cutoff_day:
            fence_stored_shard(shard.record, shard.record.required_sequence, cutoff_day)
    return shards


def _repeat_finalization(shards: ShardTable, cluster_version: int) -> None:
    """If the lost history has finalized an upgrade, the rewrite jobs that followed are lost with it."""
    if cluster_version > shards.catalog.cluster_version:
        if may_have_retained_values(shards.catalog.cluster_version):
            for shard in shards:
                shard.record.needs_migration = shard.record.manifest is not None
        shards.apply_catalog(replace(shards.catalog, cluster_version=cluster_version))


def _create_restored_shards(evidence: Evidence, plan: RecoveryPlan) -> ShardTable:
    catalog, cutoff_day = plan.shards.catalog, plan.cutoff_day
    shards: list[Shard] = []
    for ensemble in catalog.ensembles:
        target_ids = plan.shards.list_copy_target_ids(ensemble.id)
        copies = map(evidence.inventory.copies.__getitem__, ensemble.shard_indexes)
        shards += (
            Shard(_create_shard_record(copy, target_ids, plan.first_number, cutoff_day, evidence.unix_time))
            for copy in copies
        )
    return ShardTable(catalog, shards)


def _create_shard_record(
    copy: ShardCopy, copy_target_ids: tuple[int, ...], first_number: int, cutoff_day: int, unix_time: float
) -> ShardRecord:
    """A copy without a model is fenced."""
    model = copy.model
    if model and not is_shard_listed(copy.shard_index):
        # The restored erasures have no routes, and so cover this shard. The copy has kept its model only because no
        # tombstone names one of its users, so the model already enforces all of them.
        model = replace(model, erasure_sequence=copy.ledger_head.sequence)
    has_untrained_records = model is not None and model.record_count != copy.record_count
    needs_repair = copy.has_failed_audit and copy.record_count > 0
    return ShardRecord(
        copy.shard_index,
        manifest=copy.manifest,
        model=model,
        required_sequence=model.erasure_sequence if model else copy.ledger_head.sequence,
        trained_sequence=copy.trained_sequence,
        clean_sequence=copy.trained_sequence,
        compacted_batch_number=first_number,
        untrained_batch_number=model.batch_number + 1 if model and has_untrained_records else None,
        record_count=copy.record_count,
        slice_count=copy.slice_count,
        audited_at=unix_time,
        has_failed_audit=needs_repair,
        needs_full_retrain=needs_repair,
        needs_repair_audit=needs_repair,
        copy_target_ids=copy_target_ids if copy.record_count or copy.has_markers else (),
        cutoff_day=cutoff_day,
        trained_cutoff_day=cutoff_day,
        undated_count=copy.undated_count,
    )
