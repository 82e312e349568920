"""Fill the admission queue with individual erasures, kill the leader, and time the failover.

A frozen store keeps the erasures from being purged, and frozen trainers keep them from being retrained. The failover
lasts from the SIGKILL until a status, which takes a commit, comes from a new leader. The run ends by resuming the
frozen processes and timing how long the queue takes to drain.
"""

import argparse
import asyncio
import contextlib
import signal
import sys
import tempfile
import time
from pathlib import Path

import msgspec

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.output import print_progress, print_result
from expunge import protocol
from expunge.api import ClusterStatus
from expunge.cluster.deployment import resolve_local_deployment
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import ProcessSettings
from expunge.control.leader.admission import MAX_ENTRY_ERASURES, MAX_UNFINISHED_ERASURES
from expunge.services.gateway.erasure_requests import ErasureTargets, create_requests
from expunge.services.leader_client import LeaderClient
from expunge.transport.rpc import RpcPool

TIMEOUT_SECONDS = 300
# The killed controller restarts and reads the state in this time, so that each failover has two standbys.
PAUSE_SECONDS = 8


async def get_status(leader: LeaderClient) -> ClusterStatus:
    return msgspec.json.decode(await leader.call(protocol.GetClusterStatus(), TIMEOUT_SECONDS), type=ClusterStatus)


async def fill_queue(leader: LeaderClient, settings: ProcessSettings, erasure_count: int, seed: int) -> None:
    """Submit what a gateway would for that many requests. Sending them over HTTP only takes longer."""
    key, ensemble = bytes.fromhex(settings.secrets.tombstone_key), settings.config.ensemble
    for start in range(0, erasure_count, MAX_ENTRY_ERASURES):
        numbers = range(start, min(start + MAX_ENTRY_ERASURES, erasure_count))
        targets = [ErasureTargets([f"erased-{seed}-{number}"], [None], time.monotonic()) for number in numbers]
        await leader.call(protocol.SubmitErasures(create_requests(targets, key, ensemble)), TIMEOUT_SECONDS)


async def measure_failovers(cluster: TemporaryCluster, arguments: argparse.Namespace) -> dict[str, object]:
    settings = resolve_local_deployment(cluster.data_directory).list_processes()[0]
    async with contextlib.AsyncExitStack() as stack:
        pool = RpcPool(settings.secrets.internal_token, None)
        stack.push_async_callback(pool.close)
        stack.callback(cluster.signal_processes, signal.SIGCONT)
        leader = LeaderClient(pool, settings)
        cluster.signal_processes(signal.SIGSTOP, "node-2" if arguments.frozen == "store" else None, arguments.frozen)
        await fill_queue(leader, settings, arguments.erasures, arguments.seed)
        failover_seconds = []
        for _ in range(arguments.failovers):
            await asyncio.sleep(arguments.pause_seconds)
            status = await get_status(leader)
            print_progress(f"killing the leader on {status.leader_node}: {status.unpurged_erasures=}")
            cluster.signal_processes(signal.SIGKILL, status.leader_node, "controller")
            start_time = time.monotonic()
            status = await get_status(leader)
            failover_seconds.append(round(time.monotonic() - start_time, 2))
            if status.unpurged_erasures != arguments.erasures:
                raise SystemExit(f"the new leader has {status.unpurged_erasures=}, expected {arguments.erasures}")
        cluster.signal_processes(signal.SIGCONT)
        start_time = time.monotonic()
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while (await get_status(leader)).unpurged_erasures:
                await asyncio.sleep(0.2)
    return {"failover_seconds": failover_seconds, "drain_seconds": round(time.monotonic() - start_time, 1)}


def count_terms(data_directory: Path) -> int:
    return sum(path.read_text().count('"leading"') for path in data_directory.glob("node-*/logs/controller.log*"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--erasures", type=int, default=MAX_UNFINISHED_ERASURES)
    parser.add_argument("--frozen", choices=["store", "trainer"], default="store")
    parser.add_argument("--failovers", type=int, default=3)
    parser.add_argument("--pause-seconds", type=float, default=PAUSE_SECONDS, help="the pause before each failover")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="expunge-failover-") as directory,
        TemporaryCluster(
            Path(directory), 'model.name = "logistic"\n[training]\nslots_per_node = 1', metadata="etcd"
        ) as cluster,
    ):
        with cluster.create_client() as client:
            client.ingest([{"user_id": f"u{index}", "text": f"w{index}", "label": index % 2} for index in range(500)])
            client.wait_until_settled(TIMEOUT_SECONDS)
        result = asyncio.run(measure_failovers(cluster, arguments))
        result["unplanned_terms"] = count_terms(cluster.data_directory) - arguments.failovers - 1
    print_result({"erasures": arguments.erasures, **result}, arguments.json)


if __name__ == "__main__":
    main()
