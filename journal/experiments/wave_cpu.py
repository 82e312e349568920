"""Print the CPU time and the wake-ups of each role for one full-size shard, in a wave and in its purge.

It sends no predictions, and checks the result only by an audit. It uses the harness of the current directory, so that
it also measures an older checkout: PYTHONPATH=src:. python PATH/wave_cpu.py
"""

import argparse
import contextlib
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.harness.clusters import Endpoints, import_tables
from benchmarks.harness.gateway import GatewayClient
from expunge.cluster import ports
from expunge.cluster.temporary import TemporaryCluster

try:
    from expunge.files.synthetic import SyntheticData
except ImportError:
    from expunge.data.synthetic import SyntheticData


def sample_counters() -> Counter:
    counters = Counter()
    for role, process in processes:
        for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
            counters[f"{role}_ms"] += (milliseconds := int(path.read_text().split()[0]) / 1e6)
            counters[f"{role}_loop_ms"] += milliseconds * (path.parent.name == str(process.pid))
            status = path.with_name("status").read_text()
            counters[f"{role}_wakeups"] += int(status.partition("\nvoluntary_ctxt_switches:")[2].split()[0])
        counters[f"{role}_faults"] += int(Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[7])
    counters["wall_ms"] = 1000 * time.monotonic()
    return counters


@contextlib.contextmanager
def measure_stage(stage: str):
    profiler = None
    if stage == arguments.profile_stage:
        pids = ",".join(str(process.pid) for _, process in processes)
        command = ["perf", "record", "-q", "-F", "4000", "-p", pids, "-o", f"{stage}-{len(results)}.perf"]
        profiler = subprocess.Popen(command, cwd=tempfile.gettempdir())
        time.sleep(1)
    before = sample_counters()
    yield
    after = sample_counters()
    results.append((stage, {name: (after[name] - before[name]) / arguments.shards for name in sorted(after)}))
    print(stage, *(f"{name}={value:.1f}" for name, value in results[-1][1].items()), flush=True)
    if profiler:
        profiler.send_signal(signal.SIGINT)
        profiler.wait()


async def run_waves() -> None:
    user_ids = np.arange(synthetic.user_count) + 1
    users = iter(np.random.default_rng(0).permutation(user_ids[-round(len(user_ids) * arguments.newest_share) :]))
    async with GatewayClient(endpoints) as gateway:
        time.sleep(arguments.settle_seconds)
        for wave_number in range(arguments.waves):
            user_ids = [str(next(users)) for _ in range(arguments.users * arguments.shards)]
            if arguments.live_records:
                records = synthetic.generate_live(arguments.live_records * arguments.shards, wave_number).to_pylist()
                with endpoints.create_client() as client:
                    for index in range(arguments.live_batches):
                        client.ingest(records[index :: arguments.live_batches])
            with measure_stage("wave"):
                trace = await gateway.erase(msgspec.json.encode({"user_ids": user_ids}), "retrained")
            with measure_stage("purge"):
                await gateway.wait_until(trace, "purged")
                time.sleep(arguments.pause_seconds)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--model", default="subword")
parser.add_argument("--shards", type=int, default=16)
parser.add_argument("--records", type=int, default=244_000, help="of each shard")
parser.add_argument("--users", type=int, default=122, help="erased from each shard")
parser.add_argument("--live-records", type=int, default=0, help="ingested for each shard before each wave")
parser.add_argument("--live-batches", type=int, default=1, help="the number of requests that hold them")
parser.add_argument("--slots", type=int, default=1, help="of each of the three nodes")
parser.add_argument("--newest-share", type=float, default=1, help="of the users, from which the waves draw")
parser.add_argument("--waves", type=int, default=3)
parser.add_argument("--settle-seconds", type=float, default=8)
parser.add_argument("--pause-seconds", type=float, default=1, help="25 includes the checkpoints' writes")
parser.add_argument("--profile-stage", choices=["wave", "purge"], help="record this stage with perf")
parser.add_argument("--ports", type=int, nargs=2, default=ports._PORT_RANGE)
arguments = parser.parse_args()
ports._PORT_RANGE = tuple(arguments.ports)
signal.signal(signal.SIGTERM, signal.default_int_handler)
synthetic, results = SyntheticData(arguments.shards * arguments.records / 3e8, 0), []
config_text = f"""
    ensemble.shard_count = {arguments.shards}
    model.name = "{arguments.model}"
    training.slots_per_node = {arguments.slots}
"""
with (
    tempfile.TemporaryDirectory(prefix="wave-cpu-") as directory,
    contextlib.closing(TemporaryCluster(Path(directory), config_text, 3, "etcd", 3)) as cluster,
):
    cluster.start()
    description = cluster.read_description()
    endpoints = Endpoints(description.gateway_urls, description.token)
    print(import_tables(endpoints, synthetic.iterate_chunks(), 600), flush=True)
    processes = [
        (role, process)
        for process in (psutil.Process(entry.pid) for entry in description.processes)
        for role in ("trainer", "store", "reducer")
        if f"/{role}" in " ".join(process.cmdline()).rpartition("node-")[2]
    ]
    uvloop.run(run_waves())
    with endpoints.create_client() as client:
        assert all(client.audit_shard(index).is_match for index in range(arguments.shards))
