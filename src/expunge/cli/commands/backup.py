"""`expunge backup`."""

from collections.abc import Callable
from datetime import timedelta
from pathlib import Path

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import create_progress, print_result
from expunge.client.sync_client import Client
from expunge.cluster.backup.download import create_backup
from expunge.errors import InvalidInputError

MAX_KEEP_DAYS = 36_500
SECRETS_REMINDER = "A restore also needs the cluster's secrets file."


def convert_days(keep_days: float) -> timedelta:
    if not 0 < keep_days <= MAX_KEEP_DAYS:
        raise InvalidInputError(f"--keep-days must be above 0 and at most {MAX_KEEP_DAYS:,}, not {keep_days}")
    return timedelta(days=keep_days)


def run_backup(
    *,
    output: Path | None = None,
    bucket: Path | None = None,
    keep_days: float | None = None,
    full: bool = False,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Write the records, models and ledger of a running cluster to a directory, or incrementally to a bucket.

    Later erasures do not reach a backup; a restore applies them. The secrets are not included.

    Parameters
    ----------
    output
        A new or empty directory, or that of an interrupted backup. It gets backup.json once it is verified.
    bucket
        A TOML file with the table `bucket`, in place of --output.
    keep_days
        Required with --bucket. After a success, delete each full backup that is older than this, with its increments.
    full
        With --bucket, write a full backup, although the last one is newer than half of --keep-days.
    json
        Print the summary as JSON.
    """
    if (output is None) == (bucket is None):
        raise InvalidInputError("pass either --output DIR or --bucket FILE")
    if output and (keep_days is not None or full):
        raise InvalidInputError("--keep-days and --full are for --bucket; a directory holds one full backup")
    if bucket and keep_days is None:
        raise InvalidInputError("--bucket needs --keep-days, because erased users stay in a backup until it is deleted")
    keep_duration = None if keep_days is None else convert_days(keep_days)
    with open_client(connection) as client, create_progress() as progress:
        task_id = progress.add_task("Backing up shards", total=None)

        def report_progress(count: int, total: int) -> None:
            progress.update(task_id, completed=count, total=total)

        if output:
            result, text = _back_up_to_directory(client, output, report_progress)
        else:
            assert bucket and keep_duration is not None
            result, text = _back_up_to_bucket(client, bucket, keep_duration, full, report_progress)
    print_result(result, text, json)


def _back_up_to_directory(
    client: Client, directory: Path, report_progress: Callable[[int, int], None]
) -> tuple[object, str]:
    summary = create_backup(client, directory, report_progress)
    return summary, (
        f"Wrote and verified {summary.record_count:,} records and {summary.model_count} models to {directory}"
        f" ({summary.size_bytes / 1e6:,.1f} MB). {SECRETS_REMINDER}"
    )


def _back_up_to_bucket(
    client: Client, path: Path, keep_duration: timedelta, is_full: bool, report_progress: Callable[[int, int], None]
) -> tuple[object, str]:
    # A backup to a directory needs no obstore.
    from expunge.cluster.backup.bucket import open_backup_bucket
    from expunge.cluster.backup.bucket_run import create_bucket_backup

    bucket = open_backup_bucket(path)
    result = create_bucket_backup(client, bucket, keep_duration, is_full, report_progress)
    lines = [
        f"Wrote and verified {result.record_count:,} records and {result.model_count} models to {bucket.url}, as the"
        f" {'full' if result.id == result.full_id else 'incremental'} backup {result.id}. It stores"
        f" {result.stored_bytes / 1e6:,.1f} MB for {result.size_bytes / 1e6:,.1f} MB of archives."
        f" Deleted {len(result.deleted_ids)} older backup(s). {SECRETS_REMINDER}"
    ]
    if result.warnings:
        lines.append(
            f"Warning: {len(result.warnings)} object(s) of earlier backups are unreadable, so those may not be"
            f" restorable. This one does not need them. The first: {result.warnings[0]}"
        )
    return result, "\n".join(lines)
