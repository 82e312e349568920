"""`expunge list-backups`."""

from datetime import datetime
from pathlib import Path

from msgspec import Struct

from expunge.cli.output import format_table, print_result
from expunge.cluster.backup.bucket import BackupName, list_complete_names, open_backup_bucket
from expunge.errors import InvalidInputError


class ListedBackup(Struct, frozen=True):
    id: str
    full_id: str
    started_at: datetime
    state: str
    record_count: int | None = None
    stored_bytes: int | None = None


def run_list_backups(*, bucket: Path, json: bool = False) -> None:
    """List the backups in a bucket, oldest first. This needs no cluster, and reads only their summaries.

    Parameters
    ----------
    bucket
        The TOML file that `expunge backup --bucket` was given.
    json
        Print the result as JSON.
    """
    backups = open_backup_bucket(bucket)
    listing = backups.list_backups()
    complete_names = set(list_complete_names(listing))

    def describe_backup(name: BackupName) -> ListedBackup:
        fields = name.id, name.full_id, name.get_start_time()
        if name not in complete_names:
            return ListedBackup(*fields, "incomplete")
        try:
            summary = backups.read_summary(name)
        except InvalidInputError:
            return ListedBackup(*fields, "unreadable")
        state = "partial" if summary.is_partial else "complete"
        return ListedBackup(*fields, state, summary.backup.record_count, summary.stored_bytes)

    items = list(map(describe_backup, sorted(listing)))
    rows = [
        (
            item.id,
            "full" if item.id == item.full_id else "incremental",
            item.state,
            "-" if item.record_count is None else f"{item.record_count:,}",
            "-" if item.stored_bytes is None else f"{item.stored_bytes / 1e6:,.1f}",
        )
        for item in items
    ]
    print_result({"backups": items}, format_table([("ID", "KIND", "STATE", "RECORDS", "STORED MB"), *rows]), json)
