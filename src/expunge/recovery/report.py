"""What a recovery has lost or changed. The report includes the previous one, unless the operator has dealt with it."""

from datetime import UTC, datetime

from msgspec.structs import replace

from expunge.api import RecoveryReport
from expunge.control.replicas import REPLICA_COUNT
from expunge.control.state.recovery_report import RecoveryRecord, describe_findings
from expunge.formats import EPOCH_SHIFT
from expunge.migrations.old_control_states import has_change_number
from expunge.recovery.erasures import ErasurePlan
from expunge.recovery.evidence import Evidence
from expunge.recovery.history import History, get_attempt_id
from expunge.recovery.shards import ShardPlan, get_complete_epoch


def plan_report(
    evidence: Evidence, history: History, shards: ShardPlan, erasures: ErasurePlan, has_lost_ledger: bool
) -> RecoveryRecord:
    old_state, catalog, newest = evidence.metadata, shards.catalog, shards.newest_catalog
    served = (old_state.shards.catalog if old_state.stored else newest).get_ensemble(None)
    lost_since = _find_start_of_lost_changes(evidence, shards)
    report = RecoveryReport(
        version=history.epoch_start + 1,
        recovered_at=datetime.fromtimestamp(evidence.unix_time, UTC),
        ensemble=catalog.get_ensemble(None).name,
        lost_erasure_ids=sorted(erasures.lost_ids),
        lost_sequence=history.lost_sequence,
        changes_lost_since=None if lost_since is None else datetime.fromtimestamp(lost_since, UTC),
        missing_keys=sorted(shards.missing_keys),
        previous_ensemble=None if served.id == catalog.promoted_id else served.name,
        rebuilt_ensembles=[
            item.name
            for item in catalog.ensembles
            if not item.is_ready and (previous := newest.find_ensemble(item.id)) and previous.is_ready
        ],
        undeleted_ensembles=[item.name for item in catalog.ensembles if not newest.find_ensemble(item.id)],
        has_unread_archive=evidence.has_unread_archive,
        erasures_unknown_since=_find_start_of_unknown_erasures(evidence, history) if has_lost_ledger else None,
        changes_unknown_since=_find_start_of_unknown_changes(evidence, history) if lost_since is None else None,
    )
    has_all_records = shards.is_metadata_current and not shards.missing_keys and lost_since is None
    has_all_records &= not evidence.consent.discards_newer_records
    record = RecoveryRecord(
        report,
        "new" if any(describe_findings(report)) else "accepted",
        complete_epoch=get_complete_epoch(evidence) if has_all_records else history.epoch,
    )
    if (previous_record := old_state.recovery) is None or previous_record.state == "accepted":
        return record
    report = _add_previous_findings(report, previous_record, evidence, erasures)
    has_findings = record.state == "accepted" and any(describe_findings(report))
    return replace(record, report=report, state=previous_record.state if has_findings else record.state)


def _find_start_of_unknown_erasures(evidence: Evidence, history: History) -> datetime | None:
    """Return None if an archive has the end of the lost ledger. One that is later than the backup may not have it."""
    backup = evidence.backup
    if history.has_objects_without_ledger and (backup is None or backup.is_known):
        return datetime.fromtimestamp(0, UTC)  # The archive and the backup belong to the new history.
    if evidence.archives and not evidence.has_unread_archive and (backup is None or backup.ledger.has_archive):
        return None
    return datetime.fromtimestamp(backup.started_at if backup else 0, UTC)


def _find_start_of_unknown_changes(evidence: Evidence, history: History) -> datetime | None:
    """An ingest is acknowledged without the archive in its outage, so no archive proves that a rollback lost none."""
    if not history.is_rollback_archived:
        return None
    saved_at = evidence.metadata.header.saved_at if evidence.metadata.list_root_keys() else 0
    return datetime.fromtimestamp(max(saved_at, evidence.backup.started_at if evidence.backup else 0), UTC)


def _may_have_lost_all_replicas(evidence: Evidence) -> bool:
    """Return whether the cluster has had records, and has lost as many disks as an object has replicas."""
    for archive in evidence.archives:
        # The list has each member's current disk before its previous directories.
        disk_ids = {record.node.name: record.disk_id for record in reversed(archive.disks)}
        if archive.change_number != 0 and len({*disk_ids.values()} - evidence.inventory.disk_ids) >= REPLICA_COUNT:
            return not evidence.config.cluster.s3
    return False


def _find_start_of_lost_changes(evidence: Evidence, shards: ShardPlan) -> float | None:
    """Return the time of the latest source of records, if an archive knows of later ingests or changes of ensembles."""
    old_state, backup = evidence.metadata, evidence.backup
    if not shards.has_old_references and _may_have_lost_all_replicas(evidence):
        # No surviving object refers to a lost shard or batch, so `missing_keys` cannot list it.
        return backup.started_at if backup else 0
    # An interrupted restore has written its objects in an epoch that no leader has put into an archive.
    last_epoch = max((item.version for item in evidence.archives), default=0) >> EPOCH_SHIFT
    attempt_ids = map(get_attempt_id, evidence.inventory.readable_keys)
    if any(old_state.header.reserved_attempt_id < item < (last_epoch + 1) << EPOCH_SHIFT for item in attempt_ids):
        # The objects are newer than the metadata. The ledger on the same disks dates them, but not those of a bucket.
        disk_number = None if evidence.config.cluster.s3 else evidence.nodes.change_number
        has_lost_changes = disk_number is not None and any(
            (item.change_number or 0) > disk_number for item in evidence.archives
        )
    else:
        has_lost_changes = any(
            evidence.is_archive_ahead()
            if item.change_number is None or not has_change_number(old_state.header.format_version)
            else item.change_number > old_state.header.change_number
            for item in evidence.archives
        )
    # A state without records may be that of a cluster which has just been started on empty disks.
    saved_at = old_state.header.saved_at if old_state.list_root_keys() else 0
    return max(saved_at, backup.started_at if backup else 0) if has_lost_changes else None


def _add_previous_findings(
    report: RecoveryReport, record: RecoveryRecord, evidence: Evidence, erasures: ErasurePlan
) -> RecoveryReport:
    previous, backup = record.report, evidence.backup
    # An erasure stays lost until it is sent again.
    lost_ids = {*report.lost_erasure_ids, *previous.lost_erasure_ids} - erasures.erasures.keys()
    report = replace(report, lost_erasure_ids=sorted(lost_ids))
    if record.state == "printed" and evidence.metadata.header.change_number > previous.version:
        return report  # The operator has seen the rest, and has used the cluster since.
    lost_since = previous.changes_lost_since
    if lost_since and backup and backup.ledger.commit_number >> EPOCH_SHIFT < previous.version >> EPOCH_SHIFT:
        lost_since = max(lost_since, datetime.fromtimestamp(backup.started_at, UTC))
    unknown_times = [previous.erasures_unknown_since, report.erasures_unknown_since]
    previous_name = previous.previous_ensemble or report.previous_ensemble
    return replace(
        report,
        lost_sequence=previous.lost_sequence or report.lost_sequence,
        changes_lost_since=min(filter(None, [lost_since, report.changes_lost_since]), default=None),
        changes_unknown_since=min(
            filter(None, [previous.changes_unknown_since, report.changes_unknown_since]), default=None
        ),
        erasures_unknown_since=min(filter(None, unknown_times), default=None),
        missing_keys=sorted({*report.missing_keys, *(set(previous.missing_keys) - evidence.inventory.readable_keys)}),
        previous_ensemble=None if previous_name == report.ensemble else previous_name,
        rebuilt_ensembles=sorted({*report.rebuilt_ensembles, *previous.rebuilt_ensembles}),
        undeleted_ensembles=sorted({*report.undeleted_ensembles, *previous.undeleted_ensembles}),
        has_unread_archive=report.has_unread_archive or previous.has_unread_archive,
    )
