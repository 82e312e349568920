"""Measure what a ledger archive in a shared directory adds to the acknowledgment of an individual erasure.

Two clusters run side by side, one with its archive on the local disk, and get the same erasures alternately, so that
both see the same background load.
"""

import argparse
import json
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from expunge.cluster.temporary import TemporaryCluster

USER_COUNT = 5000
TIMEOUT_SECONDS = 120


def measure_acknowledgments(directory: Path, archive_directory: Path, erasure_count: int) -> dict[str, list[float]]:
    """Return the seconds from each request to its acknowledgment, for each of the two clusters."""
    records = [{"user_id": f"u{index}", "text": f"word{index % 97}", "label": index % 2} for index in range(USER_COUNT)]
    with ExitStack() as stack:
        clients = {}
        for name, location in {"local": directory / "archive", "shared": archive_directory}.items():
            config_text = f'model.name = "logistic"\n[cluster]\nledger_archive = "{location}"\n'
            cluster = TemporaryCluster(directory / name, config_text, metadata="etcd")
            clients[name] = stack.enter_context(stack.enter_context(cluster).create_client())
            clients[name].ingest(records)
            clients[name].wait_until_settled(TIMEOUT_SECONDS)
        durations: dict[str, list[float]] = {name: [] for name in clients}
        for index in range(erasure_count):
            for name, client in clients.items():
                start_time = time.perf_counter()
                erasure = client.erase([f"u{index}"])
                durations[name].append(time.perf_counter() - start_time)
                erasure.wait_until("purged", TIMEOUT_SECONDS)
        return durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--erasure-count", type=int, default=100)
    parser.add_argument("--archive-directory", type=Path, required=True)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        archive_directory = arguments.archive_directory.absolute()
        durations = measure_acknowledgments(Path(directory), archive_directory, arguments.erasure_count)
    summary = {
        name: {f"p{rank}_ms": round(float(np.percentile(seconds, rank)) * 1000, 1) for rank in (10, 50, 90)}
        for name, seconds in durations.items()
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
