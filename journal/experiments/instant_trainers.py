"""Time a wave of 1,024 jobs on a real cluster whose trainers take no time, which leaves the leader as the limit.

The real trainers are frozen. This process polls for 64 others, and reports each shard's old model as the new one.
"""

import asyncio
import contextlib
import signal
import tempfile
import time
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from expunge import protocol
from expunge.cluster.deployment import resolve_local_deployment
from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import AttemptClosedError
from expunge.services.leader_client import LeaderClient
from expunge.transport.rpc import RpcPool

CONFIG = 'ensemble = { shard_count = 1024 }\nmodel = { name = "logistic" }\ntraining = { slots_per_node = 2 }'


async def run_job(leader, job, models):
    snapshot = job.snapshot
    model = replace(models.setdefault(snapshot.shard_index, snapshot.model), erasure_sequence=snapshot.erasure_sequence)
    with contextlib.suppress(AttemptClosedError):
        await leader.call(protocol.AnnounceJobEnd(job.attempt_id))
        await leader.call(protocol.FinishShardJob(job.attempt_id, snapshot.manifest, model.record_count, False, model))


async def run_trainer(leader, index, models, tasks):
    attempt_ids = []
    while True:
        assignment = await leader.call(protocol.PollJobs(f"instant-{index}", f"node-{index % 3}", attempt_ids))
        attempt_ids = assignment.attempt_ids
        tasks += [asyncio.create_task(run_job(leader, job, models)) for job in assignment.new_jobs]


def time_wave(cluster, seed):
    with cluster.create_client() as client:
        (pid,) = cluster.signal_processes(0, client.get_status().leader_node, "controller")
        start_time, start_cpu_seconds = time.monotonic(), sum(psutil.Process(pid).cpu_times()[:2])
        client.erase([f"absent-{seed}-{index}" for index in range(10_000)]).wait_until("retrained", 60)
        cpu_seconds = sum(psutil.Process(pid).cpu_times()[:2]) - start_cpu_seconds
        print(f"{time.monotonic() - start_time:.2f} s, leader's CPU {cpu_seconds:.2f} s", flush=True)


async def time_waves(cluster):
    settings = resolve_local_deployment(cluster.data_directory).list_processes()[0]
    leader, models, tasks = LeaderClient(RpcPool(settings.secrets.internal_token, None), settings), {}, []
    for shard_index in range(1024):  # The job of a dropped shard names no model.
        tasks.append(asyncio.create_task(leader.call(protocol.PinShard(shard_index))))
        if len(tasks) == 128:
            pins, tasks = await asyncio.gather(*tasks), []
            models |= {pin.snapshot.shard_index: pin.snapshot.model for pin in pins}
            await asyncio.gather(*(leader.call(protocol.ReleasePin(pin.id)) for pin in pins))
    cluster.signal_processes(signal.SIGSTOP, role="trainer")
    tasks += [asyncio.create_task(run_trainer(leader, index, models, tasks)) for index in range(64)]
    for seed in range(3):
        await asyncio.sleep(4)
        await asyncio.to_thread(time_wave, cluster, seed)
    cluster.signal_processes(signal.SIGCONT, role="trainer")


def main():
    with tempfile.TemporaryDirectory() as directory, TemporaryCluster(Path(directory), CONFIG, 3, "etcd") as cluster:
        with cluster.create_client() as client:
            client.ingest({"user_id": f"u{index}", "text": f"w{index}", "label": index % 2} for index in range(20_000))
            client.wait_until_settled(300)
        uvloop.run(time_waves(cluster))


if __name__ == "__main__":
    main()
