"""`expunge backup`."""

from pathlib import Path

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import create_progress, print_result
from expunge.cluster.backup.directory import create_backup


def run_backup(*, output: Path, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False) -> None:
    """Write the records, models, checkpoints and ledger of a running cluster to a directory.

    Later erasures do not reach the directory; a restore applies them. The secrets are not included.

    Parameters
    ----------
    output
        A new or empty directory, or that of an interrupted backup. It gets backup.json once it is verified.
    json
        Print the summary as JSON.
    """
    with open_client(connection) as client, create_progress() as progress:
        task_id = progress.add_task("Backing up shards", total=None)
        summary = create_backup(
            client, output, lambda count, total: progress.update(task_id, completed=count, total=total)
        )
    text = (
        f"Wrote and verified {summary.record_count:,} records and {summary.model_count} models to {output}"
        f" ({summary.size_bytes / 1e6:,.1f} MB). A restore also needs the cluster's secrets file."
    )
    print_result(summary, text, json)
