"""The cost of the hop in a cluster of three nodes: single erasures with the agents paused and running, in turn."""

import os
import signal
import statistics
import tempfile
import time
from pathlib import Path

from expunge.cluster.temporary import TemporaryCluster

ERASURE_COUNT = 20
CONFIG = 'model.name = "logistic"\nensemble.shard_count = 16\ntraining.slots_per_node = 2'

with (
    tempfile.TemporaryDirectory() as directory,
    TemporaryCluster(Path(directory), CONFIG, metadata="etcd") as cluster,
    cluster.create_client() as client,
):
    client.ingest([{"user_id": f"u{index}", "text": f"w{index}", "label": index % 2} for index in range(5000)])
    client.wait_until_settled(120)
    user_indexes = iter(range(5000))
    for name, signal_number in 3 * [("direct", signal.SIGSTOP), ("agent", signal.SIGCONT)]:
        for agent in cluster.read_description().agents:
            os.kill(agent.pid, signal_number)
        time.sleep(3)
        durations = []
        for _ in range(ERASURE_COUNT):
            start_time = time.monotonic()
            erasure = client.erase([f"u{next(user_indexes)}"])
            acknowledged_seconds = time.monotonic() - start_time
            erasure.wait_until("retrained", 60)
            durations.append((acknowledged_seconds, time.monotonic() - start_time))
            time.sleep(0.2)
        acknowledged, retrained = (1000 * statistics.median(column) for column in zip(*durations, strict=True))
        print(f"{name}: acknowledged {acknowledged:.1f} ms, retrained {retrained:.1f} ms", flush=True)
