"""Follow the erasure feed through a flood of single-user erasures and a failover, and time a replay afterwards.

The erasures go straight to the leader, 2,000 in a call, which is faster than any number of HTTP clients.
Usage: python journal/experiments/erasure_feed_flood.py ERASURE_COUNT
"""

import asyncio
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from expunge import AsyncClient
from expunge.cluster.credentials import read_secrets
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import PORTS_PER_NODE, EnsembleConfig, NodeConfig
from expunge.errors import ExpungeError
from expunge.protocol import SubmitErasures
from expunge.services.gateway.erasure_requests import ErasureTargets, create_requests
from expunge.transport.rpc import RpcPool

CONFIG = '[model]\nname = "logistic"\n[ensemble]\nshard_count = 16\n[training]\nslots_per_node = 1\n'
CALL_ERASURE_COUNT = 2000


async def submit_erasures(cluster, client, erasure_count):
    secrets = read_secrets(cluster.data_directory / "secrets.json")
    pool, key, has_killed = RpcPool(secrets.internal_token, None), bytes.fromhex(secrets.tombstone_key), False
    for start in range(0, erasure_count, CALL_ERASURE_COUNT):
        group = [ErasureTargets([f"u{start + row}"], [None], time.monotonic()) for row in range(CALL_ERASURE_COUNT)]
        request = SubmitErasures(create_requests(group, key, EnsembleConfig(shard_count=16)))
        while True:
            try:
                name = (await client.get_status()).leader_node
                node = NodeConfig(name, base_port=cluster.base_port + PORTS_PER_NODE * int(name[-1]))
                await pool.call(node.host, node.get_port("controller"), request, 60)
                break
            except ExpungeError:
                await asyncio.sleep(0.5)
        if start >= erasure_count // 2 and not has_killed:
            has_killed = bool(cluster.signal_processes(signal.SIGKILL, name, "controller"))
    await pool.close()


async def read_feed(client, erasure_count):
    """Return the number of items, once every erasure has been seen in all four states."""
    seen, item_count = set(), 0
    async for erasure, _ in client.iterate_erasures():
        seen.add((erasure.id, erasure.state))
        item_count += 1
        if len(seen) == 4 * erasure_count:
            break
    return item_count


def read_cpu_seconds(cluster):
    seconds = Counter()
    for process in cluster.read_description().processes:
        seconds[process.role] += sum(psutil.Process(process.pid).cpu_times()[:2])
    return seconds


async def run_experiment(cluster, erasure_count):
    description = cluster.read_description()
    async with AsyncClient(description.gateway_urls, description.token, timeout_seconds=300) as client:
        start_time = time.monotonic()
        _, item_count = await asyncio.gather(
            submit_erasures(cluster, client, erasure_count), read_feed(client, erasure_count)
        )
        last_purge_seconds = (await client.get_erasure_report()).purged.worst_seconds
        print(f"live: {item_count=}, seconds={time.monotonic() - start_time:.1f}, {last_purge_seconds=:.1f}")
        start_time, start_seconds = time.monotonic(), read_cpu_seconds(cluster)
        item_count = await read_feed(client, erasure_count)
        cpu_seconds = {role: round(value, 2) for role, value in (read_cpu_seconds(cluster) - start_seconds).items()}
        print(f"replay: {item_count=}, seconds={time.monotonic() - start_time:.1f}, {cpu_seconds=}")


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        TemporaryCluster(Path(directory), CONFIG, metadata="etcd") as temporary_cluster,
    ):
        asyncio.run(run_experiment(temporary_cluster, int(sys.argv[1])))
