"""Freezes every third node of nine, with and without zones, and times a wave."""

import signal
import sys
import tempfile
import time
from pathlib import Path

from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import ExpungeError
from tests.support.system import create_config, create_records

SHARD_COUNT = 256
config_text = create_config().replace("shard_count = 4", f"shard_count = {SHARD_COUNT}")
zone_count = int(sys.argv[1]) or None
with (
    tempfile.TemporaryDirectory() as directory,
    TemporaryCluster(Path(directory), config_text, 9, "etcd", zone_count) as cluster,
    cluster.create_client() as client,
):
    client.ingest(create_records(6000))
    client.wait_until_settled(300)
    while client.get_status().health != "healthy":
        time.sleep(1)
    names = [f"node-{index}" for index in (2, 5, 8)]
    for name in names:
        cluster.signal_processes(signal.SIGSTOP, name)
    start_time = time.monotonic()
    erasure = client.erase([f"u{index}" for index in range(2000)], wait="queued")
    try:
        erasure.wait_until("retrained", 90)
    except (ExpungeError, TimeoutError) as error:
        print(f"not retrained: {error}")
    status = client.get_status()
    print(f"{zone_count=}: {time.monotonic() - start_time:.1f} s, {status.voting_shards} vote, {status.problems}")
    for name in names:
        cluster.signal_processes(signal.SIGCONT, name)
