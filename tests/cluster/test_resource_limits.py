"""The default number of trainer slots follows the usable CPUs."""

import os
from collections import Counter

import pytest

from expunge.cluster.deployment import resolve_local_deployment
from expunge.cluster.resource_limits import count_usable_cpus, count_usable_memory_bytes


def write_cgroup_files(root_directory, membership, files):
    contents = {"proc/self/cgroup": membership} | {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in contents.items():
        (root_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (root_directory / name).write_text(f"{text}\n")


@pytest.mark.parametrize(
    ("membership", "file_name"), [("0::/app", "app/memory.max"), ("4:memory:/app", "memory/app/memory.limit_in_bytes")]
)
def test_cgroup_limits_the_memory(tmp_path, membership, file_name):
    write_cgroup_files(tmp_path, membership, {file_name: "1000000"})
    assert count_usable_memory_bytes(tmp_path) == 1_000_000


def set_cpu_count(monkeypatch, cpu_count):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(cpu_count)), raising=False)


@pytest.mark.parametrize(
    ("membership", "files", "expected_count"),
    [
        ("0::/", {}, 16),
        ("0::/", {"cpu.max": "max 100000"}, 16),
        ("0::/", {"cpu.max": "250000 100000"}, 3),
        ("0::/", {"cpu.max": "6400000 100000"}, 16),
        ("0::/pod/app", {"pod/cpu.max": "50000 100000", "pod/app/cpu.max": "400000 100000"}, 1),
        ("3:cpu:/app", {"cpu/app/cpu.cfs_quota_us": "-1", "cpu/app/cpu.cfs_period_us": "100000"}, 16),
        # A container sees the host's name of its group, and that group mounted as the root.
        ("4:memory:/a/b\n3:cpu:/a/b", {"cpu/cpu.cfs_quota_us": "200000", "cpu/cpu.cfs_period_us": "100000"}, 2),
    ],
)
def test_lowest_cgroup_quota_limits_the_cpus(tmp_path, monkeypatch, membership, files, expected_count):
    set_cpu_count(monkeypatch, 16)
    write_cgroup_files(tmp_path, membership, files)
    assert count_usable_cpus(tmp_path) == expected_count


@pytest.mark.parametrize(("cpu_count", "node_count", "expected_count"), [(8, 1, 8), (32, 4, 8), (2, 3, 1)])
def test_nodes_of_up_share_the_cpus(tmp_path, monkeypatch, cpu_count, node_count, expected_count):
    monkeypatch.setattr("expunge.cluster.resource_limits.count_usable_cpus", lambda: cpu_count)
    processes = resolve_local_deployment(tmp_path, node_count=node_count).list_processes()
    trainer_counts = Counter(process.node for process in processes if process.role == "trainer")
    assert list(trainer_counts.values()) == [expected_count] * node_count
    assert {process.trainer_count for process in processes} == {expected_count}
