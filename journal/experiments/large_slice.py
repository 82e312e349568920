"""Train, erase from and audit one slice of 720,000 vectors of 768 floats (2.2 GB), and print the trainer's peak memory.

Run it from the repository root, on Linux, with 8 GB of free disk: python -m journal.experiments.large_slice
"""

import re
import tempfile
import time
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pyarrow as pa

from expunge.cli.bulk_ingest import send_tables
from expunge.cluster.temporary import TemporaryCluster

CONFIG = "ensemble = { shard_count = 1, feature_count = 768 }\ntraining = { slots_per_node = 1 }"
VECTORS = pa.FixedSizeListArray.from_arrays(np.random.default_rng(0).standard_normal(20_000 * 768, np.float32), 768)

with tempfile.TemporaryDirectory() as name, closing(TemporaryCluster(Path(name), CONFIG, 1, "sqlite")) as cluster:
    cluster.start()
    client, start_time = cluster.create_client(), time.monotonic()
    (pid,) = (process.pid for process in cluster.read_description().processes if process.role == "trainer")

    def print_step(step: object) -> None:
        peak_kilobytes = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
        print(f"{step}: {time.monotonic() - start_time:.0f} s, peak {peak_kilobytes // 1000} MB", flush=True)

    for first_id in range(0, 720_000, 20_000):
        ids, dates = np.arange(first_id, first_id + 20_000), [datetime(2024, 1, 1, tzinfo=UTC)] * 20_000
        table = pa.table({"user_id": ids, "features": VECTORS, "label": ids % 2, "created_at": dates})
        list(send_tables(client, [table], 96 * 1024**2, 1))
    print_step("ingested")
    client.wait_until_settled(400)
    print_step(f"trained on {client.get_status().record_count} records")
    client.erase(["7"]).wait_until("purged", timeout_seconds=200)
    print_step("purged")
    print_step(f"audit matches: {client.audit_shard(0).is_match}")
