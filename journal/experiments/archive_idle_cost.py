"""Counts the bucket requests and the written bytes of an idle three-node cluster with a ledger archive."""

import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from expunge.cluster.temporary import TemporaryCluster
from tests.support.mock_s3 import run_mock_s3
from tests.support.system import create_config, create_records

IDLE_SECONDS = 60

with run_mock_s3() as server, tempfile.TemporaryDirectory() as directory:
    keys = ("endpoint", "bucket", "access_key_id", "secret_access_key")
    table = "[cluster.ledger_archive]\n" + "".join(f'{key} = "{getattr(server.config, key)}"\n' for key in keys)
    with TemporaryCluster(Path(directory), create_config(extra=table)) as cluster, cluster.create_client() as client:
        client.ingest(create_records())
        for index in range(10):
            client.erase([f"u{index}"], wait="purged")
        time.sleep(5)
        counts = Counter()
        server.intercept_request = lambda request: counts.update(
            ["LIST" if "list-type" in request.query else request.command]
        )
        processes = psutil.Process(cluster.supervisor.pid).children()
        start_bytes = sum(process.io_counters().write_bytes for process in processes)
        time.sleep(IDLE_SECONDS)
        written_bytes = sum(process.io_counters().write_bytes for process in processes) - start_bytes
        print(f"{dict(counts)} in {IDLE_SECONDS} s; {written_bytes / IDLE_SECONDS / 1000:.0f} KB/s written")
