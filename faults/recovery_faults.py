"""Recoveries in which the machines have changed, or one of them is ahead of the others. They run on every backend."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

from expunge.api import ClusterStatus
from expunge.control.quorum.changes import MIN_MEMBER_COUNT
from faults.clients import RETRY_DELAY_SECONDS
from faults.cluster import Node
from faults.history import Restore
from faults.injection import FaultKind, Target, remove_node
from faults.operator_actions import create_snapshots, lose_disks, replace_directories, roll_back_cluster
from faults.quorum_faults import change_membership
from faults.restore import create_backup, list_surviving_texts, run_restore, start_cluster, stop_cluster

# A leader's stores would sweep the later objects in this time.
_SWEEP_SECONDS = 3
_ELECTION_SECONDS = 10


async def _wait_for_status(target: Target, is_expected: Callable[[ClusterStatus], bool]) -> None:
    while not is_expected(await target.workload.clients.sdk.get_status()):
        await asyncio.sleep(RETRY_DELAY_SECONDS)


async def _replace_members(target: Target) -> None:
    """Follow docs/operating/replace-a-machine.md twice. Each old machine then rejoins empty, as no member."""
    cluster, workload = target.cluster, target.workload
    while len(members := cluster.list_quorum_nodes()) > MIN_MEMBER_COUNT:
        await change_membership(target, members[-1], is_added=False)
    spare_nodes = [node for node in cluster.nodes if node not in members]
    for old_node, new_node in zip(target.generator.sample(members, 2), spare_nodes, strict=False):
        await change_membership(target, new_node, is_added=True)
        await change_membership(target, old_node, is_added=False)
        async with remove_node(target._replace(node=old_node)):
            # The purge needs a sweep of every store, so the count that follows it is of the remaining nodes.
            await workload.purge_user()
            await _wait_for_status(target, lambda status: not any(node.missing_copy_count for node in status.nodes))
        await cluster.wait_until_ready()
        old_node.removed_disk_ids.clear()  # A recovery from before the removal undoes it.
    cluster.write_config(cluster.list_quorum_nodes())
    await workload.record_listing()


@asynccontextmanager
async def replace_two_machines(is_rolled_back: bool, target: Target) -> AsyncIterator[str]:
    """Most members change. Then every disk returns to before that, or is lost, so only the archive has the erasures."""
    if is_rolled_back:
        recovery = roll_back_cluster(target._replace(after_snapshot=partial(_replace_members, target)))
    else:
        await create_backup(target)
        await _replace_members(target)
        recovery = lose_disks(0, target)
    async with recovery as detail:
        if is_rolled_back:  # A purge has completed, so the disks that replaced the old ones are declared destroyed.
            *_, restore = target.history.select_events(Restore)
            restore.unread_disk_until = time.monotonic()
        yield detail


async def _snapshot_other_disks(target: Target, node: Node) -> tuple[dict[Path, Path], Restore]:
    """Return the snapshots of everything but `node`, and the event of a rollback to them."""
    cluster, snapshot_time = target.cluster, time.monotonic()
    directories = [other.disk_directory for other in cluster.nodes if other is not node]
    if cluster.existing_etcd:
        directories.append(cluster.existing_etcd.directory)
    return await create_snapshots(target, directories), Restore(
        has_lost_metadata=True,
        has_lost_ledger=True,
        records_lost_since=None if cluster.bucket else snapshot_time,
        disks_rolled_back_to=snapshot_time,
    )


def _draw_node(target: Target, is_member: bool) -> Node:
    members = target.cluster.list_quorum_nodes()
    nodes = [node for node in target.cluster.nodes if (node in members) == is_member]
    return target.generator.choice(nodes or members)


@asynccontextmanager
async def roll_back_other_nodes(is_member: bool, target: Target) -> AsyncIterator[str]:
    """All disks but one return to a snapshot. A restore must keep the later records of that one."""
    cluster, node = target.cluster, _draw_node(target, is_member)
    snapshots, restore = await _snapshot_other_disks(target, node)
    async with stop_cluster(target, restore):
        await replace_directories(cluster, snapshots)
        restore.surviving_texts = await asyncio.to_thread(list_surviving_texts, cluster)
        if has_lost_majority := is_member and not cluster.existing_etcd:
            # The member shows the others that their disks are old, so etcd has no majority, as in the runbook.
            cluster.start_nodes(cluster.nodes)
            await cluster.wait_until_listening("store")
            await asyncio.sleep(_ELECTION_SECONDS + _SWEEP_SECONDS)
            await asyncio.gather(*(other.stop() for other in cluster.nodes))
            await replace_directories(cluster, dict.fromkeys(cluster.list_metadata_directories()))
        else:
            await start_cluster(target, "metadata_rolled_back")
            await asyncio.sleep(_SWEEP_SECONDS)
        detail = await run_restore(target, "--from-disks", *["--allow-lost-ledger"] * has_lost_majority)
    yield f"all but {node.name}, {detail}"


async def _serve_and_start_absent_node(target: Target) -> None:
    cluster = target.cluster
    urls = [cluster.config.cluster.get_url(node.config, "gateway") for node in cluster.list_present_nodes()]
    await target.workload.retrain_wave(urls)
    node, cluster.absent_node = cluster.absent_node, None
    cluster.start_nodes([node])
    await cluster.wait_until_ready()


@asynccontextmanager
async def start_late_after_restore(target: Target) -> AsyncIterator[str]:
    """A node misses a restore. The old metadata proves that its records were restored, so purges resume with it."""
    node = _draw_node(target, is_member=False)
    async with stop_cluster(target, Restore()):
        target.cluster.absent_node = node
        detail = await run_restore(target, "--from-disks")
    await _serve_and_start_absent_node(target)
    await target.workload.purge_user()
    yield f"{node.name}, {detail}"


@asynccontextmanager
async def start_late_after_rollback(target: Target) -> AsyncIterator[str]:
    """A node is off while the others recover from a rollback. It must keep its later records for a restore."""
    cluster, workload, node = target.cluster, target.workload, _draw_node(target, is_member=False)
    snapshots, restore = await _snapshot_other_disks(target, node)
    restore.unread_disk_until = math.inf
    async with stop_cluster(target, restore):
        cluster.absent_node = node
        await replace_directories(cluster, snapshots)
        texts = await asyncio.to_thread(list_surviving_texts, cluster)
        await start_cluster(target, "metadata_rolled_back")
        await run_restore(target, "--from-disks")
    await _serve_and_start_absent_node(target)
    if not cluster.bucket:
        await _wait_for_status(target, lambda status: any(item.code == "unread_data" for item in status.problems))
    await asyncio.sleep(_SWEEP_SECONDS)
    async with stop_cluster(target, Restore(recovered_texts=texts)):
        detail = await run_restore(target, "--from-disks")
    await asyncio.gather(workload.purge_user(), workload.wait_until_purged_again(restore.disks_rolled_back_to))
    yield f"{node.name}, {detail}"


_define_kind = partial(FaultKind, weight=1, lease_counts=(0, 0), is_exclusive=True, needs_peers=True)

# A run that can draw one of these founds a quorum of three, so that a fourth and a fifth node are no members.
RECOVERY_KINDS = {
    "replace_two_and_roll_back": _define_kind(partial(replace_two_machines, True), min_node_count=5),
    "replace_two_and_lose_disks": _define_kind(partial(replace_two_machines, False), min_node_count=5),
    "roll_back_all_but_member": _define_kind(partial(roll_back_other_nodes, True)),
    "roll_back_all_but_non_member": _define_kind(partial(roll_back_other_nodes, False), min_node_count=4),
    "start_late_after_restore": _define_kind(start_late_after_restore, min_node_count=4),
    "start_late_after_rollback": _define_kind(start_late_after_rollback, min_node_count=4),
}
