"""The steps of a backup and of a restore, with the commands of docs/operating/restore.md for several machines."""

import asyncio
import logging
import shutil
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import ExitStack, asynccontextmanager
from pathlib import Path

from expunge.data.objects.batches import decode_shard_range, read_batch_version
from expunge.data.objects.object_kinds import PARTIAL_COPY_GROUP
from expunge.formats import EPOCH_SHIFT
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.partial_copies import split_partial_copy
from faults.cluster import Backup, Cluster
from faults.commands import CommandError, interrupt_command, run_command
from faults.disk_search import decode_file, read_assembled_file
from faults.history import Outage, Restore
from faults.injection import Target
from faults.replication import list_object_keys
from faults.workload import RecoveryError

logger = logging.getLogger(__name__)

_RETAINED_BACKUP_COUNT = 3
_INTERRUPTION_PROBABILITY = 0.3


async def create_backup(target: Target) -> Backup:
    """Another fault may fail the command, which is then repeated with the same directory."""
    cluster, started_at = target.cluster, time.monotonic()
    directory = cluster.run_directory / "backups" / f"backup-{started_at:.3f}"
    arguments = ["backup", "--output", directory]
    variables = {
        "EXPUNGE_GATEWAY_URLS": ",".join(cluster.config.cluster.list_urls("gateway")),
        "EXPUNGE_TOKEN": cluster.secrets.token,
    }
    if target.generator.random() < _INTERRUPTION_PROBABILITY:
        await interrupt_command(arguments, variables, target.generator.uniform(0.5, 2))
    while not (directory / "backup.json").exists():
        try:
            await run_command(arguments, variables)
        except CommandError as error:
            logger.warning("%s; repeating it", error)
    cluster.backups.append(backup := Backup(directory, started_at))
    if len(cluster.backups) > _RETAINED_BACKUP_COUNT:
        shutil.rmtree(cluster.backups.pop(0).directory)
    return backup


async def select_backup(target: Target) -> Backup:
    """Return an earlier backup, or a new one. The workload continues for a while after either."""
    if target.generator.random() < 0.5 and target.cluster.backups:
        return target.generator.choice(target.cluster.backups)
    backup = await create_backup(target)
    await asyncio.sleep(target.generator.uniform(0, 5))
    return backup


@asynccontextmanager
async def stop_cluster(target: Target, restore: Restore | None) -> AsyncIterator[None]:
    """Kill every node before the block, and start them after it. With `restore`, a new epoch must begin.

    A recovery takes `purged` back until rolled back disks are swept, so they are searched from the start.
    """
    cluster, workload, started_at = target.cluster, target.workload, time.monotonic()
    old_epoch = (await workload.clients.sdk.get_status()).version >> EPOCH_SHIFT
    await asyncio.gather(*(node.kill() for node in cluster.nodes))
    stopped_at = time.monotonic()

    def record_restore(event: Restore) -> None:
        """The event precedes the start, so that the checker has it even if the start fails."""
        event.restored_at, event.version = time.monotonic(), (old_epoch + 1) << EPOCH_SHIFT
        event.stopped_at = stopped_at
        target.history.add_event(event)

    is_rollback = restore is not None and restore.disks_rolled_back_to is not None
    with ExitStack() as suspended_searches:
        suspended_searches.enter_context(cluster.suspend_searches(cluster.nodes * is_rollback))
        yield
        if restore:
            record_restore(restore)
        suspended_searches.close()
        try:
            # The archive lacks an entry that was committed just before the crash. Its erasure was only queued.
            if await start_cluster(target, None, *["ledger_rolled_back"] * (restore is None)):
                await run_restore(target, "--from-disks", "--allow-lost-ledger", expects_lost_erasures=True)
                record_restore(Restore(has_lost_ledger=True))
                await start_cluster(target, None)
        finally:
            target.history.add_event(Outage(started_at=started_at, ended_at=time.monotonic()))
        if is_rollback and not cluster.absent_node:  # Purges wait for every node.
            await asyncio.gather(workload.purge_user(), workload.wait_until_purged_again(restore.disks_rolled_back_to))
    await workload.record_listing()


async def start_cluster(target: Target, *expected_codes: str | None) -> str | None:
    """Start every node as usual. Return None once there is a leader, or else the error code of the refusal."""
    target.cluster.start_nodes(target.cluster.nodes)
    error = await target.workload.wait_for("a leader or a refusal", target.workload.wait_for_leader())
    if (code := error and error.code) not in expected_codes:
        raise RecoveryError(f"the cluster started with {error=}, and the documentation gives {expected_codes}")
    return code


async def run_restore(target: Target, *flags: object, expects_lost_erasures: bool = False) -> str:
    """Follow "On several machines" up to the last start, and return a description."""
    cluster = target.cluster
    await asyncio.gather(*(node.stop() for node in cluster.nodes))
    node = next((node for node in cluster.list_present_nodes() if node.read_disk_id()), cluster.nodes[0])
    cluster.start_nodes(cluster.nodes, "--restore")
    await cluster.wait_until_listening("store")
    arguments = ["restore", *flags, "--config", cluster.config_path, "--data-directory", node.disk_directory]
    if is_interrupted := target.generator.random() < _INTERRUPTION_PROBABILITY:
        await interrupt_command(arguments, {}, target.generator.uniform(2, 7))
    result = await run_command(arguments, {})
    if expects_lost_erasures and not result["lost_erasure_ids"]:
        raise RecoveryError("the cluster refused to repair its ledger, although the archive had every entry")
    if warnings := {name: value for name, value in result.items() if isinstance(value, list) and value}:
        logger.info("the restore warns of %s", warnings)
    await asyncio.gather(*(node.stop() for node in cluster.nodes))
    for node in cluster.nodes:
        node.forget_other_disks()
    names = [flag for flag in flags if isinstance(flag, str)]
    return f"restore {' '.join(names)}" + " after an interrupted attempt" * is_interrupted


def list_surviving_texts(cluster: Cluster) -> list[str]:
    """Return the canary tokens in the complete objects of the stopped nodes."""
    paths = (node.objects_directory / key for node in cluster.nodes for key in list_object_keys(node))
    paths = (path for path in paths if "~" not in path.name)  # A base counts only as a part of its overlay.
    return sorted({token for path in paths for token in _list_complete_tokens(cluster, path)})


def _list_complete_tokens(cluster: Cluster, path: Path) -> Iterable[str]:
    """A partial copy is written in place, so a kill can leave its last range torn.

    Its ranges are decoded, because Arrow pads the texts of one shard with those of the next, which are no records here.
    """
    if path.parent.name != PARTIAL_COPY_GROUP:
        return decode_file(read_assembled_file(path)).tokens
    index, *ranges = map(bytes, split_partial_copy(path.read_bytes()) or [b""])
    ensemble = cluster.config.get_specification().ensemble
    return [
        text
        for data in ranges
        if compute_digest(data) in index
        for text in decode_shard_range(data, ensemble, read_batch_version(index))["text"].to_pylist()
    ]
