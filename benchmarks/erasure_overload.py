"""Offer a cluster more single erasures than it can admit, through its gateways, and then few again.

The load is open-loop, and no request is repeated. Exits 1 after an election, if an acknowledged erasure suppresses no
record, or if a refused one does.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.failover import count_terms
from benchmarks.harness.load import LoadGenerator, LoadOptions, summarize_seconds
from benchmarks.harness.output import print_result
from expunge.cluster.temporary import TemporaryCluster

QUIET_RATE = 20
QUIET_SECONDS = 10
RECORD_COUNT = 100_000
TIMEOUT_SECONDS = 120


def create_records(user_ids: Iterable[int]) -> list[dict[str, Any]]:
    return [
        {"user_id": str(user_id), "text": f"message {user_id % 1000}", "label": user_id % 2} for user_id in user_ids
    ]


def send_erasures(cluster: TemporaryCluster, first_id: int, options: LoadOptions) -> np.ndarray:
    """The erasure with `message_index` i names the user `first_id + i`."""
    description, count = cluster.read_description(), int(2 * options.rate * options.max_seconds)
    bodies = (b'{"user_ids": ["%d"]}' % user_id for user_id in range(first_id, first_id + count))
    with LoadGenerator(description.gateway_urls, description.token, bodies, options) as load:
        return load.wait()


def summarize_replies(records: np.ndarray) -> dict[str, Any]:
    seconds = (records["replied_at"] - records["scheduled_at"]) / 1e9
    return {str(code): summarize_seconds(seconds[records["status"] == code]) for code in np.unique(records["status"])}


def slow_down_leader(
    cluster: TemporaryCluster, leader_node: str, competitor_count: int, stack: contextlib.ExitStack
) -> None:
    """The leader gets the first CPU, and shares it with busy processes, as it would with the work for many nodes."""
    cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    for process in cluster.read_description().processes:
        is_leader = (process.node, process.role) == (leader_node, "controller")
        os.sched_setaffinity(process.pid, [cpu] if is_leader else other_cpus or [cpu])
    for _ in range(competitor_count):
        competitor = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
        stack.callback(competitor.kill)
        os.sched_setaffinity(competitor.pid, [cpu])


def measure_overload(cluster: TemporaryCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    phases = {
        "before": (QUIET_RATE, QUIET_SECONDS),
        "overload": (arguments.rate, arguments.seconds),
        "after": (QUIET_RATE, QUIET_SECONDS),
    }
    result: dict[str, Any] = {}
    user_ids: dict[int, list[int]] = {200: [], 429: []}
    with cluster.create_client() as client:
        client.ingest(create_records(range(RECORD_COUNT)))
        leader_node, first_id = client.wait_until_settled(TIMEOUT_SECONDS).leader_node, 0
        with contextlib.ExitStack() as stack:
            slow_down_leader(cluster, leader_node, arguments.leader_competitors, stack)
            for name, (rate, seconds) in phases.items():
                options = LoadOptions(
                    rate=rate,
                    max_seconds=seconds,
                    path="/v1/erasures",
                    connection_count=min(int(30 * rate), arguments.connections),
                    is_sequential=True,
                    has_version_token=False,
                    timeout_seconds=TIMEOUT_SECONDS,
                )
                start_time, records = time.monotonic(), send_erasures(cluster, first_id, options)
                result[name] = summarize_replies(records) | {"seconds": round(time.monotonic() - start_time, 1)}
                for status, ids in user_ids.items():
                    ids += (first_id + records["message_index"][records["status"] == status]).tolist()
                first_id += len(records)
        counts = {key: client.ingest(create_records(ids)).suppressed for key, ids in user_ids.items() if ids}
    violations = []
    if lost_count := len(user_ids[200]) - counts[200]:
        violations.append(f"P1: {lost_count} acknowledged erasures suppress no record")
    if counts.get(429):
        violations.append(f"P1: {counts[429]} refused erasures were applied")
    if election_count := count_terms(cluster.data_directory) - 1:
        violations.append(f"{election_count} elections")
    return result | {"violations": violations}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=3000, help="erasures a second")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--connections", type=int, default=15_000)
    parser.add_argument("--leader-competitors", type=int, default=3, help="busy processes on the leader's CPU")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    config_text = f'ensemble.shard_count = {arguments.shards}\nmodel.name = "logistic"\ntraining.slots_per_node = 1'
    with (
        tempfile.TemporaryDirectory(prefix="expunge-overload-") as directory,
        TemporaryCluster(Path(directory), config_text, 3, "etcd", 3) as cluster,
    ):
        result = measure_overload(cluster, arguments)
    print_result(result, arguments.json)
    sys.exit(bool(result["violations"]))


if __name__ == "__main__":
    main()
