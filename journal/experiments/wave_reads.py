"""Counts the CPU time and the bytes that each role spends on a large wave, with 4,096 shards of a few records.

PYTHONPATH=. python journal/experiments/wave_reads.py NODE_COUNT SLOT_COUNT SHARD_COUNT ID_COUNT
The model has four weights, so that the tombstones are nearly all of the data. The run ends with an audit.
"""

import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
from role_usage import measure_phase

from benchmarks.harness.clusters import Endpoints, wait_until_settled
from benchmarks.harness.stages import summarize_stages
from expunge.cluster.temporary import TemporaryCluster

NODE_COUNT, SLOT_COUNT, SHARD_COUNT, ID_COUNT = map(int, sys.argv[1:5])
RECORD_COUNT = 8 * SHARD_COUNT
REQUEST_COUNT = 10
CONFIG = f"""
    ensemble = {{ shard_count = {SHARD_COUNT}, feature_count = 4 }}
    model.name = "logistic"
    training.slots_per_node = {SLOT_COUNT}
    serving.processes_per_node = 1
"""


def scrape_metrics(endpoints: Endpoints) -> dict[str, tuple[int, bytes]]:
    headers = {"Authorization": f"Bearer {endpoints.token}"}
    with urllib.request.urlopen(
        urllib.request.Request(f"{endpoints.gateway_urls[0]}/metrics", headers=headers)
    ) as reply:
        return {"": (0, reply.read())}


def main() -> None:
    random = np.random.default_rng(0)
    features = pa.FixedSizeListArray.from_arrays(random.random(4 * RECORD_COUNT, np.float32), 4)
    user_ids = [f"u{number}" for number in range(RECORD_COUNT)]
    table = pa.table({"user_id": user_ids, "features": features, "label": random.integers(0, 2, RECORD_COUNT)})
    wave = [*user_ids[::2], *(f"w{number}" for number in range(ID_COUNT - RECORD_COUNT // 2))]
    with (
        tempfile.TemporaryDirectory() as directory,
        TemporaryCluster(Path(directory), CONFIG, NODE_COUNT, "etcd") as cluster,
        cluster.create_client() as client,
        ThreadPoolExecutor(REQUEST_COUNT) as executor,
    ):
        description = cluster.read_description()
        endpoints = Endpoints(description.gateway_urls, description.token)
        client.ingest(table.to_pylist())
        wait_until_settled(endpoints, 300)
        first_scrape = scrape_metrics(endpoints)
        with measure_phase(cluster, "until retrained"):
            lists = [wave[start::REQUEST_COUNT] for start in range(REQUEST_COUNT)]
            erasures = list(executor.map(lambda ids: client.erase(user_ids=ids).wait_until("retrained"), lists))
        assert client.ingest(table[:1000].to_pylist()).suppressed == 500
        assert sum(erasure.matched_records for erasure in erasures) == RECORD_COUNT // 2
        print(summarize_stages(first_scrape, scrape_metrics(endpoints)))
        with measure_phase(cluster, "until purged, and 30 s more"):
            for erasure in erasures:
                erasure.wait_until("purged")
            time.sleep(30)
        assert client.get_status().record_count == RECORD_COUNT // 2
        with measure_phase(cluster, "audit"):
            command = [sys.executable, "-m", "expunge", "audit", "--data-directory", directory]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
