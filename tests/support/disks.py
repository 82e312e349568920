"""Inspects and damages the directories of a real cluster."""

import contextlib
import re
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import psutil

from expunge import Client
from expunge.cluster.temporary import TemporaryCluster
from tests.support.in_memory_shard import Record, create_record
from tests.support.system import SHARD_COUNT
from tests.support.waiting import wait_until


def create_canary(user_id: str, slice_offset: int = 1) -> Record:
    """Return a record whose text `find_canary` looks for."""
    return create_record(user_id, slice_offset, "canary") | {"text": f"canary-of-{user_id}-end"}


def read_files(directory: Path, pattern: str = "**/*") -> dict[Path, bytes]:
    contents, paths = {}, None
    while paths is None:
        with contextlib.suppress(FileNotFoundError):  # A running node has deleted a directory during the listing.
            paths = list(directory.glob(pattern))
    for path in paths:
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            contents[path] = path.read_bytes()
    return contents


def find_canary(directory: Path, user_id: str) -> list[Path]:
    token = create_canary(user_id)["text"].encode()
    return [path for path, data in read_files(directory).items() if token in data]


def wait_until_flushed(cluster: TemporaryCluster) -> None:
    """Wait for the stores' write delay, until each shard's checkpoints and three copies of its model are files."""

    def count_files(shard_index: int, name: str) -> int:
        return len(list(cluster.data_directory.glob(f"node-*/objects/shard-{shard_index}/[0-9]*-{name}")))

    wait_until(
        lambda: all(
            count_files(index, "checkpoint*") and count_files(index, "model") == 3 for index in range(SHARD_COUNT)
        )
    )


def list_metadata_directories(cluster: TemporaryCluster) -> list[Path]:
    if cluster.metadata == "sqlite":
        return [cluster.data_directory / "metadata"]
    return sorted(cluster.data_directory.glob("node-*/etcd"))


def replace_directory(directory: Path, source: Path | None) -> None:
    """Make `directory` a copy of `source`, or delete it if that is None."""
    shutil.rmtree(directory)
    if source is not None:
        shutil.copytree(source, directory)


def list_unswept_directory_ids(client: Client) -> list[str]:
    messages = [problem.message for problem in client.get_status().problems if problem.code == "unswept_directory"]
    return re.findall(r"`expunge remove-node (\S+@\w+)`", " ".join(messages))


def declare_disks_destroyed(client: Client, disk_count: int = 1) -> None:
    """Wait until the status names `disk_count` previous disks, and run the `remove-node` that it gives for each."""
    wait_until(lambda: len(list_unswept_directory_ids(client)) == disk_count)
    for directory_id in list_unswept_directory_ids(client):
        client.remove_node(directory_id)


def is_running(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@contextlib.contextmanager
def keep_node_down(cluster: TemporaryCluster, node: str) -> Iterator[None]:
    """Kill the processes of `node`. The supervisor is frozen, so it restarts them only after the block."""
    cluster.supervisor.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: psutil.Process(cluster.supervisor.pid).status() == psutil.STATUS_STOPPED)
        pids = cluster.signal_processes(signal.SIGKILL, node)
        wait_until(lambda: not any(map(is_running, pids)))
        yield
    finally:
        cluster.supervisor.send_signal(signal.SIGCONT)
