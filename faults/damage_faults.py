"""Faults that damage the files which a running node is using, or the ledger archive."""

import asyncio
import contextlib
import itertools
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import psutil

from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.services.tombstone_follower import MAX_PRIVATE_TOMBSTONES
from faults.cluster import Node, signal_processes
from faults.injection import FaultKind, FaultMissedError, Target
from faults.operator_actions import roll_back_cluster
from faults.replication import DAMAGE_KINDS, damage_file, damage_object, list_object_keys

_POLL_SECONDS = 0.1
_MAPPING_TIMEOUT_SECONDS = 40
_BLOCK_BYTES = 4096
_MAX_DAMAGED_ARCHIVE_FILES = 4


def _list_mapped_runs(node: Node) -> list[Path]:
    """Return the tombstone files that the node's gateway has mapped."""
    paths = set()
    for process in node.list_processes("gateway"):
        with contextlib.suppress(psutil.Error):
            paths |= {Path(mapping.path) for mapping in process.memory_maps()}
    return sorted(paths.intersection((node.node_directory / "tombstones").glob("*.run*")))


@asynccontextmanager
async def damage_tombstones(target: Target) -> AsyncIterator[str]:
    """Damage the runs that the node has mapped and used. Its gateway then gets every erased user's records again."""
    node, workload, generator = target.node, target.workload, target.generator
    url = target.cluster.config.cluster.get_url(node.config, "gateway")
    if not _list_mapped_runs(node):
        await workload.erase_absent_users(MAX_PRIVATE_TOMBSTONES + 1)
    try:
        async with asyncio.timeout(_MAPPING_TIMEOUT_SECONDS):
            while not (paths := _list_mapped_runs(node)):
                await asyncio.sleep(5 * _POLL_SECONDS)
    except TimeoutError:
        raise FaultMissedError from None
    await workload.replay_erased_records(url)
    kind = generator.choice(["zero", "zero", "corrupt", "truncate", "delete"])
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # A merge has replaced it.
            block_count = path.stat().st_size // _BLOCK_BYTES // 4 if kind in ("zero", "corrupt") else 1
            for _ in range(block_count):
                damage_file(path, kind, generator)
    await workload.replay_erased_records(url)
    await workload.submit_wave()
    yield f"{kind} {len(paths)} runs"


@asynccontextmanager
async def damage_new_objects(target: Target) -> AsyncIterator[str]:
    """During a wave, damage each of the node's objects of one kind, and each new one soon after it is written."""
    node, generator = target.node, target.generator
    has_markers = target.workload.has_corrections
    object_kind = generator.choice([kind for kind in ObjectKind if has_markers or kind is not ObjectKind.MARKERS])
    damage_kind, damaged_keys = generator.choice(DAMAGE_KINDS), set()

    def damage_objects() -> None:
        keys = list_object_keys(node)
        for key in sorted(set(keys) - damaged_keys):
            if get_object_kind(str(key)) is object_kind:
                damage_object(node, key, damage_kind, generator.choice(keys), generator)
                damaged_keys.add(key)

    is_lifted = asyncio.Event()

    async def keep_damaging() -> None:
        while not is_lifted.is_set():
            await asyncio.to_thread(damage_objects)
            await asyncio.sleep(_POLL_SECONDS)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(keep_damaging())
        tasks.create_task(target.workload.submit_wave())
        yield f"{damage_kind} each {object_kind.name.lower()}"
        is_lifted.set()


def _has_gap(entry_directory: Path, first_sequence: int, last_sequence: int) -> bool:
    """The name of an entry file starts with its first and last sequence."""
    ranges = sorted(tuple(map(int, path.name.split("_")[:2])) for path in entry_directory.glob("[0-9]*"))
    covered_ends = list(itertools.accumulate((end for _, end in ranges), max))
    has_inner_gap = any(start > end + 1 for (start, _), end in zip(ranges[1:], covered_ends, strict=False))
    return has_inner_gap or not ranges or ranges[0][0] > first_sequence or covered_ends[-1] < last_sequence


@asynccontextmanager
async def damage_archive(target: Target) -> AsyncIterator[str]:
    """Damage the newest files, which the leader must repair. Every disk then returns to an earlier snapshot."""
    cluster, generator = target.cluster, target.generator
    if cluster.bucket:
        raise FaultMissedError
    kind = generator.choice(["delete", "corrupt", "truncate", "zero"])

    def list_newest_files(directory: Path) -> list[Path]:
        times = {}
        for path in directory.glob("[!.]*"):
            with contextlib.suppress(FileNotFoundError):
                times[path] = path.stat().st_mtime_ns
        return sorted(times, key=times.get)[-3 * _MAX_DAMAGED_ARCHIVE_FILES :]

    async def damage_and_wait() -> None:
        await target.workload.purge_user()
        directories = (cluster.run_directory / "ledger-archive").glob("*/*/*_entries_*")
        entry_directory = max(directories, key=lambda path: path.stat().st_mtime_ns)
        erasure_directory = entry_directory.with_name(entry_directory.name.replace("_entries_", "_erasures_"))
        entry_paths, erasure_paths = list_newest_files(entry_directory), list_newest_files(erasure_directory)
        first_sequence = min(int(path.name.split("_")[0]) for path in entry_paths)
        last_sequence = max(int(path.name.split("_")[1]) for path in entry_paths)
        damaged_contents = {}
        for paths in (entry_paths, erasure_paths):
            for path in generator.sample(paths, min(len(paths), generator.randint(1, _MAX_DAMAGED_ARCHIVE_FILES))):
                damage_file(path, kind, generator)
                damaged_contents[path] = _read_file(path)
        if kind != "delete":
            # Only the scrub finds these. It takes hours for a whole archive, and a new leader starts with this block.
            signal_processes(target.get_leader_node().list_processes("controller"), signal.SIGKILL)
        while _has_gap(entry_directory, first_sequence, last_sequence) or any(
            data is not None and _read_file(path) == data for path, data in damaged_contents.items()
        ):
            await asyncio.sleep(5 * _POLL_SECONDS)

    async with roll_back_cluster(target._replace(after_snapshot=damage_and_wait)) as detail:
        yield f"{kind}, {detail}"


def _read_file(path: Path) -> bytes | None:
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return None


DAMAGE_FAULT_KINDS = {
    "damage_tombstones": FaultKind(damage_tombstones, 6, (0.5, 1), is_disk_fault=True, reports_impairment=True),
    "damage_new_objects": FaultKind(damage_new_objects, 14, (1, 2), is_disk_fault=True, reports_impairment=True),
}
ARCHIVE_KINDS = {"damage_archive": FaultKind(damage_archive, 3, (0, 0), is_exclusive=True)}
