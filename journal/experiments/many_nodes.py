"""Measures the control plane with many nodes on one machine: start-up, idle CPU, individual erasures and one wave.

PYTHONPATH=src:. python journal/experiments/many_nodes.py COUNT
Every node caches every model, so 100 nodes and 128 shards write 6.4 GB for each generation of models.
"""

import json
import os
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil
import uvloop

from benchmarks.harness.clusters import Endpoints, import_tables
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.load import summarize_seconds
from benchmarks.harness.profiles import Profile
from benchmarks.wave_recovery import measure_wave
from expunge.cluster.temporary import TemporaryCluster

INDIVIDUAL_ERASURE_COUNT = 30
PROFILE = Profile(
    nodes=int(sys.argv[1]),
    slots_per_node=1,
    shards=128,
    scale=0.003,
    shapes=("uniform",),
    rate=2000,
    individual_rate=0,
    ingest_rate=0,
    timeout_seconds=150,
)


def read_cpu_seconds(cluster: TemporaryCluster) -> Counter[str]:
    """Return the CPU time of each controller and etcd member, and the sum of each other role."""
    totals: Counter[str] = Counter()
    for entry in cluster.read_description().processes:
        name = f"{entry.role}/{entry.node}" if entry.role in ("controller", "etcd") else entry.role
        totals[name] += sum(psutil.Process(entry.pid).cpu_times()[:2])
    return totals


@contextmanager
def measure_phase(cluster: TemporaryCluster, name: str) -> Iterator[None]:
    initial_seconds, started_at = read_cpu_seconds(cluster), time.monotonic()
    yield
    elapsed = time.monotonic() - started_at
    cores = {
        role: round((total - initial_seconds[role]) / elapsed, 2) for role, total in read_cpu_seconds(cluster).items()
    }
    print(f"{name}: {elapsed:.1f} s, load average {os.getloadavg()[0]:.0f}, {cores=}", flush=True)


def main() -> None:
    dataset = Dataset(PROFILE)
    started_at = time.monotonic()
    with (
        tempfile.TemporaryDirectory() as directory,
        TemporaryCluster(Path(directory), PROFILE.format_config(), PROFILE.nodes, "etcd") as cluster,
        cluster.create_client() as client,
    ):
        description = cluster.read_description()
        print(f"started {len(description.processes)} processes in {time.monotonic() - started_at:.1f} s", flush=True)
        endpoints = Endpoints(description.gateway_urls, description.token)
        with measure_phase(cluster, "import"):
            imported = import_tables(endpoints, dataset.iterate_initial_records(), PROFILE.timeout_seconds)
        with measure_phase(cluster, "idle"):
            time.sleep(10)
        latencies = []
        with measure_phase(cluster, "individual erasures"):
            for _ in range(INDIVIDUAL_ERASURE_COUNT):
                user_id = next(dataset.individual_user_ids)
                dataset.erased_user_ids.add(user_id)
                sent_at = time.monotonic()
                client.erase(user_ids=[user_id])
                latencies.append(time.monotonic() - sent_at)
                time.sleep(0.5)
        status = client.get_status()
        print(summarize_seconds(latencies), f"{status.median_commit_seconds=}, {len(status.nodes)=}", flush=True)
        with measure_phase(cluster, "wave, purge and checks"):
            result = uvloop.run(measure_wave(PROFILE, dataset, endpoints, "uniform", imported.record_count))
        del result["timeline"]
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
