"""Erase and ingest without pause, and report whether disk use, memory, open files and the metadata store level off.

Each step ingests one new user and erases the oldest one, so the number of records is constant. The exit status is 1 if
anything but the ledger, the logs and etcd's directory is more than a quarter larger in the last third of the run than
in the middle third.
"""

import argparse
import contextlib
import itertools
import random
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.output import print_progress, print_result
from expunge import Client
from expunge.cluster.temporary import TemporaryCluster

USER_COUNT = 2000
RECORDS_PER_USER = 3
SLICE_COUNT = 4
WORKER_COUNT = 4
SAMPLE_COUNT = 30
MAX_GROWTH_RATIO = 1.25
TIMEOUT_SECONDS = 300
DISK_PATTERNS = {
    "objects": "node-*/objects/*/*",
    "ledger": "node-0/ledger/ledger.sqlite",
    "logs": "node-*/logs/*",
    "etcd_database": "node-0/etcd/member/snap/db",
    "etcd_directory": "node-0/etcd/**/*",
    "sqlite": "metadata/*",
}
# The ledger grows by design. Logs are rotated, and etcd's log moves in steps of 64 MB, at sizes that take hours.
UNCHECKED_NAMES = ("ledger_mb", "logs_mb", "etcd_directory_mb", "swaps", "erasures")


def create_user_records(user_index: int, seed: int) -> list[dict[str, object]]:
    generator = random.Random(f"{seed}/{user_index}")
    return [
        {
            "user_id": user_index,
            "text": " ".join(f"word{generator.randrange(5000)}" for _ in range(12)),
            "label": generator.randrange(2),
            "created_at": datetime(2024, 1, 1, tzinfo=UTC) + timedelta(days=30 * generator.randrange(SLICE_COUNT)),
        }
        for _ in range(RECORDS_PER_USER)
    ]


def measure_resources(cluster: TemporaryCluster) -> dict[str, float]:
    """Return the size of each kind of file, and the private memory and open files of each role's processes."""
    usage: Counter[str] = Counter()
    for name, pattern in DISK_PATTERNS.items():
        for path in cluster.data_directory.glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                usage[f"{name}_mb"] += path.stat().st_size / 1e6
    for description in cluster.read_description().processes:
        process = psutil.Process(description.pid)
        memory = process.memory_info()
        usage[f"{description.role}_memory_mb"] += (memory.rss - memory.shared) / 1e6
        usage[f"{description.role}_open_files"] += process.num_fds()
    return dict(usage)


def count_swaps(client: Client) -> int:
    return sum(shard.training_count for shard in client.get_status().shards)


def run_soak(cluster: TemporaryCluster, swap_count: int, seed: int) -> list[dict[str, float]]:
    """Return SAMPLE_COUNT samples, evenly spaced over `swap_count` published models."""
    user_indexes, erased_indexes, is_finished = itertools.count(), [], threading.Event()
    with cluster.create_client() as client, ThreadPoolExecutor(WORKER_COUNT) as executor:

        def replace_users() -> None:
            while not is_finished.is_set():
                index = next(user_indexes)
                client.ingest(create_user_records(USER_COUNT + index, seed))
                client.erase([index], wait="retrained")
                client.predict(["word1 word2"], timeout_seconds=TIMEOUT_SECONDS)
                erased_indexes.append(index)

        client.ingest(record for index in range(USER_COUNT) for record in create_user_records(index, seed))
        client.wait_until_settled(TIMEOUT_SECONDS)
        workers, samples = [executor.submit(replace_users) for _ in range(WORKER_COUNT)], []
        try:
            while len(samples) < SAMPLE_COUNT and not any(worker.done() for worker in workers):
                time.sleep(0.2)
                if (swaps := count_swaps(client)) >= swap_count * (len(samples) + 1) / SAMPLE_COUNT:
                    samples.append(measure_resources(cluster) | {"swaps": swaps, "erasures": len(erased_indexes)})
                    print_progress(" ".join(f"{name}={value:.5g}" for name, value in samples[-1].items()))
        finally:
            is_finished.set()
        for worker in workers:
            worker.result()
        if (record_count := client.wait_until_settled(TIMEOUT_SECONDS).record_count) != USER_COUNT * RECORDS_PER_USER:
            raise AssertionError(f"{record_count=}, expected {USER_COUNT * RECORDS_PER_USER}")
    return samples


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--swaps", type=int, default=10_000, help="the number of models to publish")
    parser.add_argument("--metadata", choices=["etcd", "sqlite"], default="etcd")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="expunge-soak-") as directory,
        TemporaryCluster(
            Path(directory), 'model.name = "logistic"\n[training]\nslots_per_node = 1', metadata=arguments.metadata
        ) as cluster,
    ):
        samples = run_soak(cluster, arguments.swaps, arguments.seed)
    size = SAMPLE_COUNT // 3
    thirds = {"first": samples[:size], "middle": samples[size : 2 * size], "last": samples[2 * size :]}
    medians = {
        name: {third: round(statistics.median(item.get(name, 0) for item in part), 2) for third, part in thirds.items()}
        for name in samples[-1]
    }
    growing_names = [
        name
        for name, values in medians.items()
        if name not in UNCHECKED_NAMES and values["last"] > MAX_GROWTH_RATIO * values["middle"]
    ]
    first, last = samples[size], samples[-1]
    ledger_bytes = (last["ledger_mb"] - first["ledger_mb"]) * 1e6 / max(last["erasures"] - first["erasures"], 1)
    result = {
        "seconds": round(time.monotonic() - start_time),
        "swaps": last["swaps"],
        "erasures": last["erasures"],
        "medians": medians,
        "ledger_bytes_per_erasure": round(ledger_bytes),
        "growing": growing_names,
    }
    print_result(result, arguments.json)
    return 1 if growing_names else 0


if __name__ == "__main__":
    sys.exit(main())
