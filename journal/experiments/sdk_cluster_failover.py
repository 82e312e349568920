"""The real-cluster measurements of journal/decisions/sdk-failover.md: one node is frozen or killed under load."""

import asyncio
import signal
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from expunge import AsyncClient
from expunge.cli.bulk_ingest import send_tables
from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import ExpungeError
from expunge.files.synthetic import SyntheticData

FAULT_SECONDS = 10


async def measure_latencies(send_request, requests_per_second):
    """Send open-loop, and time each request from its scheduled send."""

    async def time_request(scheduled_time):
        try:
            await send_request()
            latencies.append(1000 * (time.monotonic() - scheduled_time))
        except ExpungeError as error:
            errors.append(error)

    latencies, errors, start_time = [], [], time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        for index in range(requests_per_second * FAULT_SECONDS):
            scheduled_time = start_time + index / requests_per_second
            await asyncio.sleep(scheduled_time - time.monotonic())
            tasks.create_task(time_request(scheduled_time))
    return (
        f"{len(errors)} failed, p50/p99/p99.9/max {np.percentile(latencies, [50, 99, 99.9, 100]).round().tolist()} ms"
    )


async def measure_fault(cluster, user_ids, signal_number, role):
    description = cluster.read_description()
    async with AsyncClient(description.gateway_urls, description.token) as client:
        node = (await client.wait_until_settled()).leader_node
        await asyncio.gather(*(client.predict(["free money"]) for _ in range(9)))
        cluster.signal_processes(signal_number, node=node, role=role)
        predictions, erasures = await asyncio.gather(
            measure_latencies(lambda: client.predict(["free money"]), 1000),
            measure_latencies(lambda: client.erase([next(user_ids)]), 3),
        )
        cluster.signal_processes(signal.SIGCONT, node=node)
        await asyncio.sleep(3)
    print(f"{signal_number.name} {role or 'leader node'}: predictions {predictions}; erasures {erasures}")


def main():
    user_ids = iter(range(1, 90_000))
    with tempfile.TemporaryDirectory() as directory, TemporaryCluster(Path(directory), metadata="etcd") as cluster:
        with cluster.create_client() as client:
            list(send_tables(client, SyntheticData().iterate_chunks()))
        for signal_number, role in [(signal.SIGSTOP, "gateway"), (signal.SIGSTOP, None), (signal.SIGKILL, None)] * 3:
            uvloop.run(measure_fault(cluster, user_ids, signal_number, role))


if __name__ == "__main__":
    main()
