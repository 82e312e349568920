"""The kinds of faults. Each is a context manager that holds the fault during its block and yields a description."""

import asyncio
import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

import psutil

from expunge import AsyncClient
from expunge.errors import UnavailableError
from faults import namespaces
from faults.cluster import Cluster, Node, signal_processes
from faults.disk_search import list_files
from faults.history import History
from faults.hooks import CRASH_POINTS
from faults.replication import DAMAGE_KINDS, damage_file, damage_objects
from faults.workload import Workload

_ROLES = ("gateway", "predictor", "trainer", "store", "ledger", "reducer", "controller", "grantor", "etcd")
_CRASH_POINT_TIMEOUT_SECONDS = 8


class FaultMissedError(Exception):
    """The fault found no process or file to act on, so it does not count."""


class Target(NamedTuple):
    cluster: Cluster
    node: Node
    generator: random.Random
    history: History
    workload: Workload
    # Those of the round. See `Round`.
    impaired_services: set[str]
    # Runs between an operator fault's snapshot and its rollback.
    after_snapshot: Callable[[], Awaitable[None]] | None = None

    def report_impairment(self, node: Node, role: str | None = None) -> None:
        """Without `role`, the whole node is impaired."""
        self.impaired_services.update(f"{node.name}/{name}" for name in ([role] if role else ["predictor", "grantor"]))

    def get_leader_node(self) -> Node:
        return next(node for node in self.cluster.nodes if node.name == self.workload.clients.leader_node)


Injection = Callable[[Target], AbstractAsyncContextManager[str]]


def _select_process(target: Target) -> tuple[str, list[psutil.Process]]:
    by_role = target.node.group_processes(_ROLES)
    role = target.generator.choice([role for role in _ROLES if by_role[role]] or _ROLES)
    if not (processes := by_role[role]):
        raise FaultMissedError
    index = target.generator.randrange(len(processes))
    target.report_impairment(target.node, role)
    return f"{role} ({index + 1} of {len(processes)})", [processes[index]]


@asynccontextmanager
async def freeze_processes(processes: list[psutil.Process]) -> AsyncIterator[None]:
    signal_processes(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_processes(processes, signal.SIGCONT)


@asynccontextmanager
async def kill_process(target: Target) -> AsyncIterator[str]:
    role, processes = _select_process(target)
    signal_processes(processes, signal.SIGKILL)
    yield role


@asynccontextmanager
async def freeze_process(target: Target) -> AsyncIterator[str]:
    role, processes = _select_process(target)
    async with freeze_processes(processes):
        yield role


@asynccontextmanager
async def kill_node(target: Target) -> AsyncIterator[str]:
    await target.node.kill()
    yield ""
    target.cluster.start_nodes([target.node])


@asynccontextmanager
async def restart_node(target: Target) -> AsyncIterator[str]:
    await target.node.stop()
    yield ""
    target.cluster.start_nodes([target.node])


@asynccontextmanager
async def freeze_node(target: Target) -> AsyncIterator[str]:
    async with freeze_processes(target.node.list_processes()):
        yield ""


@asynccontextmanager
async def kill_cluster(target: Target) -> AsyncIterator[str]:
    await asyncio.gather(*(node.kill() for node in target.cluster.nodes))
    yield ""
    target.cluster.start_nodes(target.cluster.nodes)


async def discard_unsynced_writes(nodes: list[Node]) -> None:
    for node in nodes:
        node.archive_logs()
    await asyncio.gather(
        *(asyncio.to_thread(namespaces.discard_unsynced_writes, node.name, node.disk_directory) for node in nodes)
    )


@asynccontextmanager
async def cut_power(is_whole_cluster: bool, target: Target) -> AsyncIterator[str]:
    nodes = target.cluster.nodes if is_whole_cluster else [target.node]
    await asyncio.gather(*(node.kill() for node in nodes))
    await discard_unsynced_writes(nodes)
    yield ""
    target.cluster.start_nodes(nodes)


def trigger_crash_point(action: str, target: Target) -> AbstractAsyncContextManager[str]:
    """Kill or freeze the first process, on any node, that reaches one side of a write, commit or swap."""
    name = f"{target.generator.choice(list(CRASH_POINTS))}-{target.generator.choice(['before', 'after'])}"
    return crash_at_point(name, action, target, _CRASH_POINT_TIMEOUT_SECONDS)


@asynccontextmanager
async def crash_at_point(name: str, action: str, target: Target, timeout_seconds: float) -> AsyncIterator[str]:
    directory = target.cluster.crash_directory
    if any(directory.glob(f"{name}*")):
        raise FaultMissedError
    (directory / "next").write_text(action)
    (directory / "next").rename(directory / name)
    deadline = time.monotonic() + timeout_seconds
    while (directory / name).exists() and time.monotonic() < deadline:
        await asyncio.sleep(0.02)
    (directory / name).unlink(missing_ok=True)
    if (claimed_path := next(directory.glob(f"{name}.*"), None)) is None:
        raise FaultMissedError
    processes = {process.pid: process for process in target.cluster.list_processes()}
    process_id, label = claimed_path.suffix[1:].split("@", 1)
    process = processes.get(int(process_id))
    target.impaired_services.add(label.replace("@", "/"))
    try:
        yield f"{name} in {label}"
    finally:
        claimed_path.unlink()
        signal_processes([process] if process else [], signal.SIGCONT)


@asynccontextmanager
async def drop_packets(faulty_node: Node, matches: dict[str, list[str]], verdict: str = "drop") -> AsyncIterator[None]:
    """`matches` holds nftables expressions, by the name of the receiving node."""
    table_name = f"fault_{faulty_node.name.replace('-', '_')}"
    for node_name, node_matches in matches.items():
        namespaces.add_drop_rules(node_name, table_name, node_matches, verdict)
    yield
    for node_name in matches:
        namespaces.delete_drop_rules(node_name, table_name)


def _list_peers(cluster: Cluster, node: Node) -> list[Node]:
    return [peer for peer in cluster.nodes if peer is not node]


def match_source(node: Node, server: Node | None = None) -> str:
    """With `server`, match only the connections that `node` has opened to it."""
    ports = f" tcp dport {server.config.base_port}-{server.config.base_port + 20}" if server else ""
    return f"ip saddr {node.config.host}{ports}"


def isolate_from_peers(cluster: Cluster, node: Node) -> AbstractAsyncContextManager[None]:
    """Clients still reach `node`, so its predictor could answer them from an old version."""
    peers = _list_peers(cluster, node)
    matches = {peer.name: [match_source(node)] for peer in peers}
    return drop_packets(node, matches | {node.name: [match_source(peer) for peer in peers]})


@asynccontextmanager
async def isolate_node(target: Target) -> AsyncIterator[str]:
    async with isolate_from_peers(target.cluster, target.node):
        yield ""


@asynccontextmanager
async def partition_one_way(target: Target) -> AsyncIterator[str]:
    """Lose the packets of one direction, or the connections that one side opens, or one link, or one service."""
    node, peers = target.node, _list_peers(target.cluster, target.node)
    peer, service = (
        target.generator.choice(peers),
        target.generator.choice(["controller", "store", "ledger", "reducer", "grantor", "etcd", "etcd_peer"]),
    )

    variants = {
        "incoming packets": {node.name: [match_source(other) for other in peers]},
        "incoming packets, clients too": {node.name: ["iifname eth0"]},
        "outgoing packets": {other.name: [match_source(node)] for other in peers},
        "incoming connections": {node.name: [match_source(other, node) for other in peers]},
        "outgoing connections": {other.name: [match_source(node, other)] for other in peers},
        f"link to {peer.name}": {node.name: [match_source(peer)], peer.name: [match_source(node)]},
        f"{service} port": {node.name: [f"iifname eth0 tcp dport {node.config.get_port(service)}"]},
    }
    name = target.generator.choice(list(variants))
    target.report_impairment(node, service if name.endswith(" port") else None)
    if name.startswith("link"):
        target.report_impairment(peer, "predictor")  # Another fault may have stopped the rest of its majority.
    async with drop_packets(node, variants[name]):
        yield name


@asynccontextmanager
async def wipe_node(target: Target) -> AsyncIterator[str]:
    await target.node.kill()
    target.node.wipe_disk()
    yield ""
    target.cluster.start_nodes([target.node])


@asynccontextmanager
async def remove_node(target: Target) -> AsyncIterator[str]:
    """Destroy the disk and declare that, so that purges proceed without the node. It rejoins empty."""
    cluster = target.cluster.config.cluster
    await target.node.kill()
    disk_id = target.node.read_disk_id()
    target.node.wipe_disk()
    async with AsyncClient(cluster.list_urls("gateway"), target.cluster.secrets.token, timeout_seconds=5) as client:
        detail = ""
        try:
            await client.remove_node(target.node.name)
        except UnavailableError:
            detail = "unconfirmed, because another fault leaves no quorum"
    assert disk_id is not None, f"{target.node.name} was ready without a disk id"
    target.node.removed_disk_ids[disk_id] = not detail
    yield detail
    target.cluster.start_nodes([target.node])


async def copy_tree(source: Path, destination: Path) -> None:
    destination.mkdir(parents=True, exist_ok=True)
    await asyncio.to_thread(subprocess.run, ["cp", "-a", f"{source}/.", destination], check=True)


async def create_snapshot(node: Node) -> None:
    shutil.rmtree(node.snapshot_directory, ignore_errors=True)
    async with freeze_processes(node.list_processes()):
        await asyncio.sleep(0.1)  # A thread stops only after its system call has ended.
        await copy_tree(node.disk_directory, node.snapshot_directory)
    shutil.rmtree(node.snapshot_directory / node.name / "logs")


async def restore_snapshot(node: Node) -> None:
    node.wipe_disk()
    await copy_tree(node.snapshot_directory, node.disk_directory)
    node.flush_disk()


@asynccontextmanager
async def roll_back_node(target: Target) -> AsyncIterator[str]:
    """Return the disk to a copy from a few seconds ago, or from the node's previous rollback."""
    node = target.node
    is_recent = target.generator.random() < 0.5 or not node.snapshot_directory.exists()
    if is_recent:
        try:
            await create_snapshot(node)
        except subprocess.CalledProcessError:
            # The end of an overlapping freeze resumed a process, which removed a file during the copy.
            await create_snapshot(node)
        await asyncio.sleep(target.generator.uniform(0.5, 4))
    await node.kill()
    await restore_snapshot(node)
    is_removed = node.read_disk_id() in node.removed_disk_ids
    yield "recent copy" if is_recent else "old copy" + " of a removed disk" * is_removed
    target.cluster.start_nodes([node])


@asynccontextmanager
async def damage_disk(target: Target) -> AsyncIterator[str]:
    """Damage objects under the running processes, or while the node is down."""
    kind, share = target.generator.choice(DAMAGE_KINDS), target.generator.choice([0.2, 1.0])
    if is_stopped := target.generator.random() < 0.4:
        await target.node.kill()
    count = await asyncio.to_thread(damage_objects, target.node, kind, share, target.generator)
    if is_stopped:
        target.cluster.start_nodes([target.node])
    yield f"{kind} {count} objects while {'stopped' if is_stopped else 'running'}"


@asynccontextmanager
async def damage_database(target: Target) -> AsyncIterator[str]:
    """Damage one file of the ledger or of etcd while the node is down. etcd has no checksums against changed bytes."""
    node = target.node
    directory, kind = target.generator.choice(
        [("ledger", "corrupt"), ("ledger", "truncate"), ("ledger", "delete"), ("etcd", "truncate"), ("etcd", "delete")]
    )
    if not (node.node_directory / directory).exists():
        raise FaultMissedError
    await node.kill()
    path = target.generator.choice(sorted(list_files(node.node_directory / directory)))
    damage_file(path, kind, target.generator)
    yield f"{kind} {path.relative_to(node.node_directory)}"
    target.cluster.start_nodes([node])


@asynccontextmanager
async def fill_disk(target: Target) -> AsyncIterator[str]:
    """Fill one disk to the last byte, or leave all disks less than the reserve at which ingest is refused."""
    is_single = target.generator.random() < 0.7
    free_bytes = 0 if is_single else namespaces.DISK_BYTES // 20
    paths = [node.disk_directory / "filler" for node in ([target.node] if is_single else target.cluster.nodes)]

    def grow_filler() -> None:
        for path in paths:
            with path.open("ab") as file, contextlib.suppress(OSError):
                status = os.fstatvfs(file.fileno())
                # This must never fill a file system other than the node's own.
                if status.f_blocks * status.f_frsize <= namespaces.DISK_BYTES:
                    os.posix_fallocate(file.fileno(), file.tell(), status.f_bavail * status.f_frsize - free_bytes)

    is_lifted = asyncio.Event()

    async def keep_full() -> None:
        while not is_lifted.is_set():
            await asyncio.sleep(0.05)
            await asyncio.to_thread(grow_filler)

    await asyncio.to_thread(grow_filler)
    task = asyncio.create_task(keep_full())
    try:
        yield "one disk" if is_single else "all disks, to the reserve"
    finally:
        is_lifted.set()
        await task
        for path in paths:
            path.unlink()


class FaultKind(NamedTuple):
    inject: Injection
    weight: float
    # The range of the time for which the fault is held, in leases.
    lease_counts: tuple[float, float] = (0.3, 3)
    needs_namespaces: bool = False
    needs_peers: bool = False
    # The assumptions allow one such fault at a time, and the next only after the repair.
    is_disk_fault: bool = False
    # No other fault overlaps it.
    is_exclusive: bool = False
    min_node_count: int = 1
    # It calls `Target.report_impairment` itself. Otherwise it impairs its node, or all nodes if it is exclusive.
    reports_impairment: bool = False


FAULT_KINDS = {
    "kill_process": FaultKind(kill_process, 10, (0, 1), reports_impairment=True),
    "freeze_process": FaultKind(freeze_process, 10, reports_impairment=True),
    "kill_node": FaultKind(kill_node, 6, (0, 2)),
    "restart_node": FaultKind(restart_node, 2, (0, 0.5)),
    "freeze_node": FaultKind(freeze_node, 7),
    "kill_cluster": FaultKind(kill_cluster, 1, (0, 0.5), is_exclusive=True),
    "cut_node_power": FaultKind(partial(cut_power, False), 4, (0, 1), needs_namespaces=True),
    "cut_cluster_power": FaultKind(partial(cut_power, True), 2, (0, 0.5), needs_namespaces=True, is_exclusive=True),
    "kill_at_crash_point": FaultKind(partial(trigger_crash_point, "kill"), 18, (0, 1), reports_impairment=True),
    "freeze_at_crash_point": FaultKind(partial(trigger_crash_point, "freeze"), 14, (1, 3), reports_impairment=True),
    "isolate_node": FaultKind(isolate_node, 7, (1.5, 4), needs_namespaces=True, needs_peers=True),
    "partition_one_way": FaultKind(
        partition_one_way, 11, (1, 4), needs_namespaces=True, needs_peers=True, reports_impairment=True
    ),
    "wipe_node": FaultKind(wipe_node, 3, (0, 1), is_disk_fault=True),
    "roll_back_node": FaultKind(roll_back_node, 4, (0, 1), is_disk_fault=True),
    "damage_disk": FaultKind(damage_disk, 5, (0.5, 1), is_disk_fault=True),
    "damage_database": FaultKind(damage_database, 3, (0, 1), is_disk_fault=True),
    "remove_node": FaultKind(remove_node, 2, (1, 3), is_disk_fault=True),
    "fill_disk": FaultKind(fill_disk, 3, (1, 3), needs_namespaces=True, is_disk_fault=True, reports_impairment=True),
}
