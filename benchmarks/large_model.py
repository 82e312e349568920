"""Measure the memory and the bytes that erasures cost with a large fused model, on a local cluster.

Exits 1 if a score is wrong. It stops the cluster once the processes together exceed `--max-total-gb` of memory.
"""

import argparse
import contextlib
import math
import os
import re
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

import psutil

sys.path.insert(0, str(REPOSITORY_DIRECTORY := Path(__file__).resolve().parents[1]))

from benchmarks.harness.output import print_progress, print_result
from expunge.client.sync_client import Client
from expunge.cluster.temporary import TemporaryCluster

USER_COUNT = 200
TIMEOUT_SECONDS = 300
SAMPLE_SECONDS = 0.5


def list_processes(cluster: TemporaryCluster) -> list[tuple[str, psutil.Process]]:
    """Return each process with its role. A plug-in's own process counts as its parent's role."""
    processes = []
    for entry in cluster.read_description().processes:
        with contextlib.suppress(psutil.Error):
            parent = psutil.Process(entry.pid)
            role = "reducer" if "/reducer" in " ".join(parent.cmdline()) else entry.role
            processes += [(role, process) for process in (parent, *parent.children(recursive=True))]
    return processes


def measure_peak_megabytes(cluster: TemporaryCluster) -> dict[str, int]:
    """Return the highest resident size that the kernel has recorded for any process of each role."""
    peaks: dict[str, int] = {}
    for role, process in list_processes(cluster):
        with contextlib.suppress(OSError):
            if match := re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{process.pid}/status").read_text()):
                peaks[role] = max(peaks.get(role, 0), round(int(match[1]) * 1024 / 1e6))
    return peaks


def count_written_bytes(cluster: TemporaryCluster) -> Counter[str]:
    """Return the bytes that each role has written to sockets and files, calls within a node included."""
    counts: Counter[str] = Counter()
    for role, process in list_processes(cluster):
        with contextlib.suppress(psutil.Error):
            counts[role] += process.io_counters().write_chars
    return counts


def limit_memory(cluster: TemporaryCluster, max_bytes: float, is_done: threading.Event) -> None:
    while not is_done.wait(SAMPLE_SECONDS):
        with contextlib.suppress(psutil.Error):
            if sum(process.memory_full_info().pss for _, process in list_processes(cluster)) > max_bytes:
                print_progress(f"stopping above {max_bytes=:.3g}; peak MB: {measure_peak_megabytes(cluster)}")
                cluster.signal_processes(signal.SIGKILL)
                os.kill(os.getpid(), signal.SIGINT)
                return


def check_scores(client: Client, erased_count: int, shard_count: int) -> None:
    """Each user has one record, whose text adds 1 to that text's logit in one shard."""
    scores = client.predict([str(index) for index in range(1, USER_COUNT + 1)]).scores
    expected = [0.5] * erased_count + [1 / (1 + math.exp(-1 / shard_count))] * (USER_COUNT - erased_count)
    if not all(math.isclose(score, value, abs_tol=1e-6) for score, value in zip(scores, expected, strict=True)):
        raise SystemExit(f"a score is wrong after {erased_count} erasures")


def measure_erasures(cluster: TemporaryCluster, client: Client, arguments: argparse.Namespace) -> dict[str, Any]:
    indexes = range(1, USER_COUNT + 1)
    client.ingest([{"user_id": f"u{index}", "text": str(index), "label": index % 2} for index in indexes])
    client.wait_until_settled(TIMEOUT_SECONDS)
    check_scores(client, 0, arguments.shards)
    print_progress(f"trained; peak MB: {measure_peak_megabytes(cluster)}")
    initial_counts, acknowledged_seconds, retrained_seconds = count_written_bytes(cluster), [], []
    for index in indexes[: arguments.erasures]:
        start_time = time.monotonic()
        erasure = client.erase([f"u{index}"])
        acknowledged_seconds.append(time.monotonic() - start_time)
        erasure.wait_until("retrained", TIMEOUT_SECONDS)
        retrained_seconds.append(time.monotonic() - start_time)
        client.wait_until_settled(TIMEOUT_SECONDS)
        check_scores(client, index, arguments.shards)
    counts = count_written_bytes(cluster) - initial_counts
    return {
        "peak_mb": measure_peak_megabytes(cluster),
        "written_mb_per_erasure": {role: round(count / arguments.erasures / 1e6) for role, count in counts.items()},
        "median_seconds": {
            "acknowledged": round(statistics.median(acknowledged_seconds), 2),
            "retrained": round(statistics.median(retrained_seconds), 2),
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=float, default=50)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--erasures", type=int, default=4)
    parser.add_argument("--max-total-gb", type=float, default=14)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    config_text = f"""
        ensemble = {{ shard_count = {arguments.shards}, undated_slice_count = 2, aggregation = "mean_logit" }}
        model.name = "benchmarks.harness.large_model:LargeLinearModel"
        model.options.megabytes = {arguments.megabytes}
        training.slots_per_node = 1
    """
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), str(REPOSITORY_DIRECTORY)]))
    is_done = threading.Event()
    with (
        tempfile.TemporaryDirectory() as directory,
        TemporaryCluster(Path(directory), config_text, arguments.nodes, metadata="etcd") as cluster,
        cluster.create_client() as client,
    ):
        threading.Thread(target=limit_memory, args=(cluster, arguments.max_total_gb * 1e9, is_done)).start()
        try:
            print_result(measure_erasures(cluster, client, arguments), arguments.json)
        finally:
            is_done.set()


if __name__ == "__main__":
    main()
