"""The faults that involve an operator, who follows docs/operating/restore.md and docs/operating/runbooks.md under load.

Each is a context manager, like those of injection.py. A prescribed command that fails ends the run.
"""

import asyncio
import contextlib
import shutil
import signal
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

from faults.cluster import Cluster, signal_processes
from faults.history import Outage, Restore
from faults.injection import FaultKind, FaultMissedError, Target, copy_tree, freeze_processes
from faults.restore import (
    create_backup,
    list_surviving_texts,
    run_restore,
    select_backup,
    start_cluster,
    stop_cluster,
)
from faults.restored_copy import restore_copy


async def create_snapshots(target: Target, directories: list[Path]) -> dict[Path, Path]:
    """Copy `directories` at one instant, and return the copy of each once a later erasure is purged."""
    cluster, root_directory = target.cluster, target.cluster.run_directory / "snapshots" / "cluster"
    shutil.rmtree(root_directory, ignore_errors=True)
    snapshots = {directory: root_directory / str(index) for index, directory in enumerate(directories)}
    processes = cluster.list_processes() + ([cluster.existing_etcd.process] if cluster.existing_etcd else [])
    async with freeze_processes(processes):
        await asyncio.sleep(0.1)  # A thread stops only after its system call has ended.
        await asyncio.gather(*(copy_tree(directory, snapshot) for directory, snapshot in snapshots.items()))
    for log_directory in root_directory.glob("*/*/logs"):
        shutil.rmtree(log_directory)
    if target.after_snapshot:
        await target.after_snapshot()
    await target.workload.purge_user()
    return snapshots


async def replace_directories(cluster: Cluster, snapshots: dict[Path, Path | None]) -> None:
    """Replace the contents of each directory with its snapshot, or for None with nothing. No node may run."""
    has_existing_etcd = cluster.existing_etcd and cluster.existing_etcd.directory in snapshots
    if has_existing_etcd:
        cluster.existing_etcd.kill()
    for node in cluster.nodes:
        node.archive_logs()
        if node.disk_directory in snapshots:
            node.record_destroyed_disk()
    if not snapshots.keys() <= set(cluster.list_metadata_directories()):
        cluster.ledger_lost_at = time.monotonic()
    for directory, snapshot in snapshots.items():
        shutil.rmtree(directory, ignore_errors=True)  # A mount point itself stays.
        if snapshot:
            await copy_tree(snapshot, directory)
    for node in cluster.nodes:
        node.flush_disk()
    if has_existing_etcd:
        cluster.existing_etcd.start()


async def _draw_snapshots(target: Target, directories: list[Path]) -> tuple[str, dict[Path, Path | None]]:
    if target.generator.random() < 0.5 and not target.after_snapshot:
        return "emptied", dict.fromkeys(directories)
    return "rolled back", await create_snapshots(target, directories)


@asynccontextmanager
async def back_up_cluster(target: Target) -> AsyncIterator[str]:
    """Other faults overlap this backup. Later actions restore it."""
    yield (await create_backup(target)).directory.name


@asynccontextmanager
async def restore_cluster(target: Target) -> AsyncIterator[str]:
    """Every disk survives, so nothing may be lost."""
    has_backup, is_from_disks = target.generator.choice([(True, False), (False, True), (True, True)])
    flags = []
    if has_backup:
        backup = await select_backup(target)
        flags = ["--backup", backup.directory]
        flags += ["--allow-lost-ledger"] * (backup.started_at < target.cluster.ledger_lost_at)
    async with stop_cluster(target, Restore()):
        detail = await run_restore(target, *flags, *["--from-disks"] * is_from_disks)
    yield detail


@asynccontextmanager
async def lose_ledger(target: Target) -> AsyncIterator[str]:
    """All copies of the ledger fall behind the metadata store. The cluster repairs them from the archive."""
    directories = [node.node_directory / "ledger" for node in target.cluster.list_quorum_nodes()]
    detail, snapshots = await _draw_snapshots(target, directories)
    async with stop_cluster(target, None):
        await replace_directories(target.cluster, snapshots)
    yield detail


@asynccontextmanager
async def lose_metadata(target: Target) -> AsyncIterator[str]:
    """The runbook "Metadata store rolled back": the cluster refuses to serve, and a restore loses no record."""
    detail, snapshots = await _draw_snapshots(target, target.cluster.list_metadata_directories())
    async with stop_cluster(target, Restore(has_lost_metadata=True)):
        await replace_directories(target.cluster, snapshots)
        await start_cluster(target, "metadata_rolled_back")
        detail += ", " + await run_restore(target, "--from-disks")
    yield detail


@asynccontextmanager
async def lose_disks(survivor_count: int, target: Target) -> AsyncIterator[str]:
    """The runbook "etcd majority loss". No erasure is sent again, because the ledger archive must hold them."""
    cluster, backup = target.cluster, await select_backup(target)
    lost_nodes = target.generator.sample(cluster.nodes, len(cluster.nodes) - survivor_count)
    is_replacement = all(node in lost_nodes for node in cluster.list_quorum_nodes())
    directories = [node.disk_directory for node in lost_nodes]
    if not cluster.existing_etcd:
        directories += cluster.list_metadata_directories()
    restore = Restore(
        has_lost_metadata=not cluster.existing_etcd,
        has_lost_ledger=True,
        records_lost_since=None if cluster.bucket else backup.started_at,
    )
    async with stop_cluster(target, restore):
        if not cluster.bucket:
            restore.lost_directory_ids = [item for node in lost_nodes for item in node.list_directory_ids()]
        await replace_directories(cluster, dict.fromkeys(directories))
        restore.surviving_texts = await asyncio.to_thread(list_surviving_texts, cluster)
        detail = await run_restore(
            target, "--backup", backup.directory, "--allow-lost-ledger", *["--replace"] * is_replacement
        )
    yield f"{sorted(node.name for node in lost_nodes)}, {detail}"


@asynccontextmanager
async def roll_back_cluster(target: Target) -> AsyncIterator[str]:
    """Every disk returns to a snapshot. The cluster recovers by itself, unless a bucket has kept later objects."""
    cluster, snapshot_time = target.cluster, time.monotonic()
    directories = [node.disk_directory for node in cluster.nodes]
    if cluster.existing_etcd:
        directories.append(cluster.existing_etcd.directory)
    snapshots = await create_snapshots(target, directories)
    restore = Restore(
        has_lost_metadata=True,
        has_lost_ledger=True,
        records_lost_since=None if cluster.bucket else snapshot_time,
        disks_rolled_back_to=snapshot_time,
    )
    detail = "recovered by itself"
    async with stop_cluster(target, restore):
        await replace_directories(cluster, snapshots)
        if cluster.bucket:
            await start_cluster(target, "metadata_rolled_back")
            detail = await run_restore(target, "--from-disks")
    yield detail


@asynccontextmanager
async def roll_back_most_disks(target: Target) -> AsyncIterator[str]:
    """The snapshots omit one node, or the existing etcd. A restore must keep the records of every disk."""
    cluster, snapshot_time = target.cluster, time.monotonic()
    if not cluster.existing_etcd:
        raise FaultMissedError
    is_metadata_kept = target.generator.random() < 0.5
    directories = [node.disk_directory for node in cluster.nodes if is_metadata_kept or node is not target.node]
    snapshots = await create_snapshots(target, directories + [cluster.existing_etcd.directory] * (not is_metadata_kept))
    restore = Restore(
        has_lost_metadata=not is_metadata_kept,
        has_lost_ledger=True,
        records_lost_since=snapshot_time,
        disks_rolled_back_to=snapshot_time,
    )
    async with stop_cluster(target, restore):
        await replace_directories(cluster, snapshots)
        restore.surviving_texts = await asyncio.to_thread(list_surviving_texts, cluster)
        await start_cluster(target, None if is_metadata_kept else "metadata_rolled_back")
        await asyncio.sleep(3)  # A leader's stores would sweep the old objects in this time.
        detail = await run_restore(target, "--from-disks")
    yield f"all but {'etcd' if is_metadata_kept else target.node.name}, {detail}"


@asynccontextmanager
async def lose_leader(outlasts_deadline: bool, target: Target) -> AsyncIterator[str]:
    """No controller can lead while a wave is queued, for a few leases or until after the wave's deadline."""
    cluster = target.cluster
    ledgers = cluster.list_processes("ledger")
    variants = {
        "frozen controllers": cluster.list_processes("controller"),
        "a frozen majority of the ledger": target.generator.sample(ledgers, len(ledgers) // 2 + 1),
    }
    detail = target.generator.choice(list(variants))
    is_killed = target.generator.random() < 0.5
    async with contextlib.AsyncExitStack() as leaderless_period:
        # Without trainers, the shards that the floor keeps in the vote are not retrained, so the wave stays queued.
        async with freeze_processes(cluster.list_processes("trainer")):
            if await target.workload.submit_wave() != "queued":
                raise FaultMissedError
            started_at = time.monotonic()
            await leaderless_period.enter_async_context(freeze_processes(variants[detail]))
        await asyncio.sleep(cluster.config.erasure.deadline_seconds * outlasts_deadline)
        yield detail + ", then killed" * is_killed
        signal_processes(variants[detail] * is_killed, signal.SIGKILL)
    await target.workload.wait_for_leader()
    target.history.add_event(
        Outage(started_at=started_at, ended_at=time.monotonic(), stops_predictions=outlasts_deadline)
    )


_define_exclusive_kind = partial(FaultKind, lease_counts=(0, 0), is_exclusive=True)

# A campaign deals these from a shuffled list, in which each occurs `weight` times.
OPERATOR_KINDS = {
    "back_up_cluster": FaultKind(back_up_cluster, 2, (0, 0), reports_impairment=True),
    "restore_copy": FaultKind(restore_copy, 2, (0, 0), reports_impairment=True),
    "restore_cluster": _define_exclusive_kind(restore_cluster, 1),
    "lose_ledger": _define_exclusive_kind(lose_ledger, 2),
    "lose_metadata": _define_exclusive_kind(lose_metadata, 2),
    "lose_most_disks": _define_exclusive_kind(partial(lose_disks, 1), 1, needs_peers=True),
    "lose_all_disks": _define_exclusive_kind(partial(lose_disks, 0), 1),
    "roll_back_cluster": _define_exclusive_kind(roll_back_cluster, 2),
    "roll_back_most_disks": _define_exclusive_kind(roll_back_most_disks, 1, needs_peers=True),
    "lose_leader": _define_exclusive_kind(partial(lose_leader, False), 2, lease_counts=(1, 3), reports_impairment=True),
    "outlast_deadline": _define_exclusive_kind(partial(lose_leader, True), 1, lease_counts=(1, 2)),
}
