"""`expunge restore`."""

import asyncio
import contextlib
import dataclasses
import sys
from pathlib import Path
from typing import Literal

from expunge.cli.output import create_progress, print_result
from expunge.client.description import DEFAULT_DATA_DIRECTORY
from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.restoration import RestoreObserver, RestoreOptions, RestoreResult
from expunge.cluster.backup.restore_archives import read_cluster_id
from expunge.cluster.backup.restore_processes import restore_deployment
from expunge.cluster.deployment import (
    SECRETS_FILE_NAME,
    load_cluster_config,
    read_stored_cluster,
    resolve_local_deployment,
)
from expunge.cluster.discovery import resolve_restore_deployment
from expunge.cluster.files import lock_data_directory
from expunge.cluster.identity import apply_restore_mode
from expunge.config import ClusterConfig
from expunge.control.state.recovery_report import describe_findings, join_names
from expunge.errors import InvalidInputError
from expunge.identity.claims import RestoreMode
from expunge.storage.objects.restore_files import write_restore_marker


def run_restore(
    *,
    backup: Path | None = None,
    backup_bucket: Path | None = None,
    backup_id: str | None = None,
    from_disks: bool = False,
    replace: bool = False,
    original_stopped: bool = False,
    copy: bool = False,
    data_directory: Path = DEFAULT_DATA_DIRECTORY,
    config: Path | None = None,
    nodes: int | None = None,
    metadata: Literal["sqlite", "etcd"] | None = None,
    base_port: int | None = None,
    allow_lost_ledger: bool = False,
    skip_archive_check: bool = False,
    discard_newer_records: bool = False,
    discard_unread: bool = False,
    replace_metadata: bool = False,
    json: bool = False,
) -> None:
    """Rebuild a stopped cluster from its surviving disks, a backup or both, less everything that was erased.

    If the command is interrupted, run it again.

    Parameters
    ----------
    backup
        A directory from `expunge backup`. Its records are merged with those on the disks.
    backup_bucket
        In place of --backup, the TOML file that `expunge backup --bucket` was given.
    backup_id
        Which backup of the bucket, as `expunge list-backups` shows it. The default is the newest complete one.
    from_disks
        Restore from what the nodes still hold, which needs no backup.
    replace
        Away from the cluster's disks: take its place. It keeps its id and its archive, and the old disks stop serving.
    original_stopped
        With --replace: the original is off or destroyed, and so cannot confirm its stop. If it runs after all, it
        can serve erased users.
    copy
        Away from the cluster's disks: create a second cluster with its own id, which does not affect the original.
    data_directory
        The directory of `expunge up`, which may be a new one with the secrets, or of this machine's `expunge node`.
    config
        The cluster's TOML file. If it lists nodes, they must be running `expunge node --restore`.
    nodes
        As for `expunge up`.
    metadata
        As for `expunge up`.
    base_port
        As for `expunge up`.
    allow_lost_ledger
        Continue with the erasures that any node, the backup or the ledger archive has. Other erased users return.
    skip_archive_check
        Continue although a ledger archive is absent or unreadable. Users whose erasure only it has return.
    discard_newer_records
        Restore only the records of the backup, and delete all others.
    discard_unread
        Delete the records that the health reports as `unread_data`, instead of merging them. Also delete damaged
        objects and those of nodes that do not answer, which otherwise block purges.
        Also continue without the backup of an interrupted restore.
    replace_metadata
        For `expunge up`: replace a metadata store that does not start. The old one is renamed.
    json
        Print the result as JSON.
    """
    if not (backup or backup_bucket or from_disks):
        raise InvalidInputError("pass --backup DIR, --from-disks or both; --backup-bucket FILE can replace --backup")
    if backup and backup_bucket:
        raise InvalidInputError("a restore reads one backup: pass --backup or --backup-bucket, not both")
    if backup_id is not None and not backup_bucket:
        raise InvalidInputError("--backup-id needs --backup-bucket")
    if discard_newer_records and from_disks:
        raise InvalidInputError("--discard-newer-records discards the records that --from-disks restores: pass one")
    if replace and copy:
        raise InvalidInputError("a restore is a replacement or a copy: pass --replace or --copy, not both")
    if original_stopped and not replace:
        raise InvalidInputError("--original-stopped needs --replace")
    options = RestoreOptions(
        accepts_lost_ledger=allow_lost_ledger,
        discards_newer_records=discard_newer_records,
        discards_unread_data=discard_unread,
        replaces_metadata=replace_metadata,
        is_original_stopped=original_stopped,
    )
    mode: RestoreMode | None = "replace" if replace else "copy" if copy else None
    stored = read_stored_cluster(data_directory)
    cluster = load_cluster_config(config).cluster if config else ClusterConfig()
    with contextlib.ExitStack() as stack:
        if config and (cluster.nodes or cluster.seeds):
            if (nodes, metadata, base_port) != (None, None, None) or replace_metadata:
                raise InvalidInputError("--nodes, --metadata, --base-port and --replace-metadata are for `expunge up`")
            deployment = asyncio.run(resolve_restore_deployment(data_directory, config))
        else:
            has_secrets = cluster.secrets_file or (data_directory / SECRETS_FILE_NAME).exists()
            if stored.node_name if stored else not ((backup or backup_bucket) and has_secrets):
                raise InvalidInputError(
                    f"{data_directory} holds no cluster of `expunge up`. Pass --data-directory, or the --config of a"
                    f" multi-machine cluster. A new directory needs --backup and the cluster's {SECRETS_FILE_NAME}"
                )
            stack.enter_context(lock_data_directory(data_directory))
            if stored is None:
                write_restore_marker(data_directory)
            deployment = resolve_local_deployment(data_directory, config, nodes, metadata, base_port, restore_mode=mode)
        deployment = dataclasses.replace(deployment, skips_archive_check=skip_archive_check)
        progress = stack.enter_context(create_progress())
        task_id = progress.add_task("Restoring shards", total=None)

        def report_progress(count: int, total: int) -> None:
            progress.update(task_id, completed=count, total=total)

        def report_result(result: RestoreResult) -> None:
            progress.stop()
            print_result(result, _describe_result(result), json)
            sys.stdout.flush()

        observer = RestoreObserver(report_progress, report_result)
        source = _open_bucket_backup(backup_bucket, backup_id) if backup_bucket else Backup(backup) if backup else None
        deployment = apply_restore_mode(deployment, mode, read_cluster_id(source) if source else None)
        restore_deployment(deployment, source, options, observer)


def _open_bucket_backup(config_path: Path, backup_id: str | None) -> Backup:
    from expunge.cluster.backup.bucket import open_backup_bucket  # Other restores need no obstore.

    backup = open_backup_bucket(config_path).open_backup(backup_id)
    print(f"Restoring the backup of {backup.summary.started_at:%Y-%m-%d %H:%M:%S} UTC.", file=sys.stderr)
    return backup


def _describe_result(result: RestoreResult) -> str:
    lines = [
        f"Restored {result.record_count:,} records as version {result.version} of the cluster {result.cluster_id}, and"
        f" left out {result.removed_record_count:,} erased ones. {result.voting_shards} shards vote at once"
        f" and {result.dropped_shards} will be retrained. Start the cluster as usual."
    ]
    if result.renumbered_erasure_count:
        lines.append(f"Merged {result.renumbered_erasure_count:,} erasures from another history of the ledger.")
    lines += (f"Warning: {finding}" for finding in describe_findings(result.report))
    if unread_names := [*result.unread_nodes, *result.unread_keys]:
        lines.append(
            f"Warning: could not read {join_names(unread_names)}. That data is kept, and blocks every purge until"
            " `expunge restore --from-disks` merges it, or deletes it with --discard-unread."
        )
    return "\n".join(lines)
