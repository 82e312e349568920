"""`expunge delete-backups`."""

from datetime import UTC, datetime
from pathlib import Path

from expunge.cli.commands.backup import convert_days
from expunge.cli.output import print_result
from expunge.cluster.backup.bucket import open_backup_bucket


def run_delete_backups(*, bucket: Path, keep_days: float, json: bool = False) -> None:
    """Delete the old backups in a bucket, as a successful `expunge backup` does, even if no other backup remains.

    Parameters
    ----------
    bucket
        The TOML file that `expunge backup --bucket` was given.
    keep_days
        Delete each full backup that is older than this, and the incremental ones that depend on it.
    json
        Print the result as JSON.
    """
    end_time, backups = datetime.now(UTC) - convert_days(keep_days), open_backup_bucket(bucket)
    backups.check_versioning()
    deleted_ids = backups.delete_old_chains(end_time)
    print_result({"deleted_ids": deleted_ids}, f"Deleted {len(deleted_ids)} backup(s) from {backups.url}.", json)
