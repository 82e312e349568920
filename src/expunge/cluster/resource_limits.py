"""The CPUs and the memory that this process may use."""

import math
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

MAX_DEFAULT_SLOT_COUNT = 256


def count_usable_cpus(root_directory: Path = Path("/")) -> int:
    """Return the size of the affinity mask, or a cgroup's quota if that is lower. A fraction of a CPU counts as one."""
    cpu_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    limits = _read_cgroup_limits(root_directory, ["cpu.cfs_quota_us", "cpu.cfs_period_us"], ["cpu.max"])
    return min([cpu_count, *(math.ceil(quota / period) for quota, period in limits)])


def count_usable_memory_bytes(root_directory: Path = Path("/")) -> int:
    """Return the physical memory, or a cgroup's limit if that is lower."""
    limits = _read_cgroup_limits(root_directory, ["memory.limit_in_bytes"], ["memory.max"])
    return min([int(psutil.virtual_memory().total), *(byte_count for (byte_count,) in limits)])


def compute_default_slot_count(node_count: int) -> int:
    """Return the trainer slots of each of `node_count` nodes that share this machine.

    A job waits for the stores during a part of its time, which leaves CPU time to the other processes of its node.
    """
    return min(max(round(count_usable_cpus() / node_count), 1), MAX_DEFAULT_SLOT_COUNT)


def _read_cgroup_limits(root_directory: Path, v1_names: list[str], v2_names: list[str]) -> Iterator[list[int]]:
    """Yield the numbers in the named files, for this process's cgroup and for each ancestor that has a limit."""
    membership_path = root_directory / "proc/self/cgroup"
    for line in membership_path.read_text().splitlines() if membership_path.exists() else []:
        _, controllers, group_name = line.split(":", 2)
        file_names = v1_names if controllers else v2_names
        group = Path(group_name.lstrip("/"))
        for ancestor in (group, *group.parents):
            directory = root_directory / "sys/fs/cgroup" / controllers / ancestor
            # Without a limit, the files are absent, or hold "max" or -1.
            with suppress(OSError, ValueError):
                values = [int(word) for name in file_names for word in (directory / name).read_text().split()]
                if values[0] > 0:
                    yield values
