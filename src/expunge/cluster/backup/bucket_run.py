"""One run of `expunge backup --bucket`: a full or an incremental backup, and then the deletion of the old chains."""

from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import msgspec

from expunge.client.sync_client import Client
from expunge.cluster.backup.bucket import (
    BackupBucket,
    BackupName,
    BucketDestination,
    BucketSummary,
    Listing,
    create_backup_name,
    list_complete_names,
)
from expunge.cluster.backup.directory import SUMMARY_FILE_NAME, Backup, BackupSummary
from expunge.cluster.backup.download import describe_omission, download_archives, finish_backup
from expunge.cluster.backup.restore_archives import read_archive_record
from expunge.errors import ExpungeError, InvalidInputError, UnavailableError
from expunge.format_versions import BUCKET_BACKUP_FORMAT
from expunge.formats import EPOCH_SHIFT
from expunge.storage.ledger.client import CHANGE_NUMBER_KEY, WATERMARK_KEY

# A backup that is dated later than this would stay the newest, and would be deleted too late.
MAX_CLOCK_DIFFERENCE = timedelta(hours=1)


class BucketBackupResult(msgspec.Struct, frozen=True):
    id: str
    # Equal to `id` for a full backup.
    full_id: str
    started_at: datetime
    record_count: int
    model_count: int
    # Of the archives, as in a directory.
    size_bytes: int
    stored_bytes: int
    deleted_ids: list[str]
    # About the earlier backups. This one does not depend on what is damaged.
    warnings: list[str]


def create_bucket_backup(
    client: Client,
    bucket: BackupBucket,
    keep_duration: timedelta,
    is_full: bool,
    report_progress: Callable[[int, int], None],
) -> BucketBackupResult:
    """A new chain starts after half of `keep_duration`, so the other half always has restorable backups."""
    start_time, listing, warnings = datetime.now(UTC), bucket.list_backups(), list[str]()
    if listing and (newest := max(listing)).get_start_time() > start_time + MAX_CLOCK_DIFFERENCE:
        raise InvalidInputError(
            f"{bucket.url}/{newest.full_id}/{newest.id} is dated in the future. Correct this machine's clock, or else"
            " delete that directory of the bucket"
        )
    bucket.check_versioning()
    full_names = [name for name in list_complete_names(listing) if name.is_full()]
    previous_name, previous = _read_newest_summary(bucket, full_names, warnings)
    is_full = is_full or not previous_name or previous_name.get_start_time() < start_time - keep_duration / 2
    name = create_backup_name(start_time, None if is_full else previous_name)
    destination = BucketDestination(bucket, name, previous.piece_counts if previous and not is_full else {})
    try:
        summary = download_archives(client, destination, report_progress)
        problems = client.get_status().problems
        # These are the checks of a restore, on what the bucket returns.
        backup = Backup(destination, summary)
        stored = _create_bucket_summary(backup, destination)
        omission = describe_omission(problems) or _describe_lost_history(bucket, listing, backup, stored)
        if previous:
            _check_same_cluster(bucket, previous, summary, stored.cluster_id)
    except BaseException:
        with suppress(ExpungeError):  # What remains is deleted with its chain.
            listing = bucket.list_backups()
            bucket.delete_backups(listing, listing.keys() & {name})
        raise
    stored = msgspec.structs.replace(stored, is_partial=omission is not None)
    bucket.write_object(name.get_key(SUMMARY_FILE_NAME), msgspec.json.encode(stored))
    # obstore takes an error document with status 200 for a success, and another run may have deleted the full backup.
    if name not in list_complete_names(bucket.list_backups()):
        raise UnavailableError(f"{destination.location} or its full backup is absent after its upload; back up again")
    # This raises if the backup may lack records that an older one has, so nothing is deleted then.
    finish_backup(client, destination.location, summary, omission)
    try:
        deleted_ids = bucket.delete_old_chains(datetime.now(UTC) - keep_duration, kept_name=name)
    except UnavailableError as error:
        raise UnavailableError(f"the backup {name.id} is complete, but older ones were not deleted: {error}") from error
    return BucketBackupResult(
        name.id,
        name.full_id,
        summary.started_at,
        summary.record_count,
        summary.model_count,
        summary.size_bytes,
        stored.stored_bytes,
        deleted_ids,
        warnings + destination.damage_messages,
    )


def _create_bucket_summary(backup: Backup, destination: BucketDestination) -> BucketSummary:
    record = read_archive_record(backup)
    watermark, change = backup.find_ledger_item(WATERMARK_KEY), backup.find_ledger_item(CHANGE_NUMBER_KEY)
    return BucketSummary(
        BUCKET_BACKUP_FORMAT.version,
        record.cluster_id if record else None,
        backup.summary,
        destination.piece_counts,
        sum(destination.stored_sizes.values()),
        marker_key=backup.ledger.marker_key,
        epoch=watermark.rank >> EPOCH_SHIFT if watermark else 0,
        archive_marker=record.marker if record else "",
        change_number=change.rank if change else 0,
    )


def _describe_lost_history(
    bucket: BackupBucket, listing: Listing, backup: Backup, current: BucketSummary
) -> str | None:
    """Empty disks that find no ledger archive found a new cluster, which reports no loss.

    Its ledger lacks the marker of the previous backup. In a later epoch, a recovery has reported that. A rollback
    that loses only that marker causes no recovery, and keeps the archive's marker and the change number.
    """
    if (whole := bucket.find_whole_backup(list_complete_names(listing))) is None:
        return None
    name, previous = whole
    if not previous.marker_key or current.epoch > previous.epoch or backup.find_ledger_item(previous.marker_key):
        return None
    is_same_archive = bool(current.archive_marker) and current.archive_marker == previous.archive_marker
    if is_same_archive and current.change_number >= previous.change_number:
        return None
    return (
        f"those of the backup {name.id}, which the cluster's ledger does not know. Restore that backup, or give the"
        " bucket another prefix if this is a new cluster."
    )


def _read_newest_summary(
    bucket: BackupBucket, names: list[BackupName], warnings: list[str]
) -> tuple[BackupName, BucketSummary] | tuple[None, None]:
    """A damaged summary must not prevent every later backup."""
    for name in reversed(names):
        try:
            return name, bucket.read_summary(name)
        except InvalidInputError as error:
            warnings.append(str(error))
    return None, None


def _check_same_cluster(
    bucket: BackupBucket, previous: BucketSummary, summary: BackupSummary, cluster_id: str | None
) -> None:
    if (previous.backup.key_fingerprint, previous.cluster_id) != (summary.key_fingerprint, cluster_id):
        raise InvalidInputError(
            f"{bucket.url} has the backups of another cluster, with other secrets or another id"
            f" ({previous.cluster_id}). Give each cluster its own prefix, or one would delete the other's backups"
        )
