"""Measures what clients see when a machine of an existing cluster fails at peak load: `python -m faults.peak_load`.

`record` sends the load while the faults come from outside, and `report` summarizes the 10 s after each. The load
generator supplies the volume, and SDK clients in their own processes supply the predictions that must not fail.
"""

import asyncio
import itertools
import json
import multiprocessing
import ssl
import tempfile
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import aiohttp
import numpy as np
import uvloop
from cyclopts import App

from benchmarks.harness.clusters import check_cluster_is_empty
from benchmarks.harness.load import LoadGenerator, LoadOptions, create_predict_bodies, summarize_seconds
from expunge import AsyncClient, Client
from expunge.cli.bulk_ingest import send_tables
from expunge.cluster.credentials import read_secrets
from expunge.cluster.deployment import load_cluster_config
from expunge.config import Config, Secrets
from expunge.errors import ExpungeError
from expunge.files.synthetic import SyntheticData
from expunge.storage.metadata.etcd_connection import get_managed_url, issue_managed_credentials

WINDOW_SECONDS = 10
_SDK_PREDICTIONS_PER_SECOND = 500
_ERASURES_PER_SECOND = 5

app = App(name="peak_load")


async def _time_calls(send: Callable[[int], Awaitable[object]], rate: float, seconds: float) -> np.ndarray:
    """Send open-loop. Return a row for each call: its scheduled Unix time, its latency, and 1 if it failed."""
    rows, start_time = [], time.time()

    async def time_call(index: int, scheduled_at: float) -> None:
        try:
            await send(index)
            rows.append((scheduled_at, time.time() - scheduled_at, 0))
        except ExpungeError:
            rows.append((scheduled_at, time.time() - scheduled_at, 1))

    async with asyncio.TaskGroup() as tasks:
        for index in range(int(rate * seconds)):
            await asyncio.sleep(start_time + index / rate - time.time())
            tasks.create_task(time_call(index, start_time + index / rate))
    return np.array(rows)


def _run_sdk_client(urls: list[str], token: str, seconds: float, texts: list[str] | None) -> np.ndarray:
    """Predict `texts`, or erase users if it is None."""

    async def run_calls() -> np.ndarray:
        async with AsyncClient(urls, token) as client:
            if texts is None:
                user_ids = SyntheticData().select_wave("uniform", int(_ERASURES_PER_SECOND * seconds), int(time.time()))
                return await _time_calls(lambda index: client.erase([user_ids[index]]), _ERASURES_PER_SECOND, seconds)
            return await _time_calls(
                lambda index: client.predict([texts[index % len(texts)]]), _SDK_PREDICTIONS_PER_SECOND, seconds
            )

    return uvloop.run(run_calls())


async def _watch_leaders(config: Config, secrets: Secrets, seconds: float) -> list[tuple[float, str, str]]:
    """Return samples of the Unix time, the controllers' leader and etcd's leader."""
    nodes, samples, end_time = config.cluster.list_initial_members(), [], time.time() + seconds
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    authority, certificate, key = issue_managed_credentials(nodes[0], secrets)
    context.load_verify_locations(cadata=authority.decode())
    with tempfile.NamedTemporaryFile() as file:
        file.write(certificate + key)
        file.flush()
        context.load_cert_chain(file.name)
    urls = config.cluster.list_urls("gateway")
    async with (
        aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=0.5)) as session,
        AsyncClient(urls, secrets.token) as client,
    ):

        async def read_metrics(url: str) -> str:
            async with session.get(f"{url}/metrics", ssl=context) as response:
                return await response.text()

        while time.time() < end_time:
            status, *metrics = await asyncio.gather(
                client.get_status(), *(read_metrics(get_managed_url(node)) for node in nodes), return_exceptions=True
            )
            is_leader = ["etcd_server_is_leader 1\n" in str(text) for text in metrics]
            etcd_leader = ",".join(node.name for node in itertools.compress(nodes, is_leader))
            samples.append((time.time(), getattr(status, "leader_node", ""), etcd_leader))
            await asyncio.sleep(0.5)
    return samples


@app.command(name="record")
def record_load(
    *, config: Path, output: Path, seconds: float, rate: float = 40_000, sdk_process_count: int = 3
) -> None:
    """Load the small profile into the cluster of `config`, send the load for `seconds`, and write the .npz `output`."""
    cluster_config = load_cluster_config(config)
    cluster, secrets = cluster_config.cluster, read_secrets(Path(cluster_config.cluster.secrets_file))
    gateway_urls, predictor_urls = cluster.list_urls("gateway"), cluster.list_urls("predictor")
    with Client(gateway_urls, token=secrets.token, timeout_seconds=180) as client:
        check_cluster_is_empty(client)
        list(send_tables(client, SyntheticData().iterate_chunks()))
        client.wait_until_settled()
    texts = SyntheticData().generate_held_out(10_000)["text"].to_pylist()
    options = LoadOptions(rate=rate, max_seconds=seconds, hedge_seconds=0.05, connection_count=2048, thread_count=3)
    with (
        ProcessPoolExecutor(sdk_process_count + 1, multiprocessing.get_context("spawn")) as pool,
        LoadGenerator(predictor_urls, secrets.token, create_predict_bodies(texts), options) as generator,
    ):
        clock_offset = time.time() - time.monotonic()
        erasures, *predictions = (
            pool.submit(_run_sdk_client, gateway_urls, secrets.token, seconds, inputs)
            for inputs in [None, *[texts] * sdk_process_count]
        )
        print("the load is running", flush=True)
        leaders = uvloop.run(_watch_leaders(cluster_config, secrets, seconds))
        requests = generator.wait()
    latencies = (requests["replied_at"] - requests["scheduled_at"]) / 1e9
    np.savez(
        output,
        generator=np.column_stack(
            [requests["scheduled_at"] / 1e9 + clock_offset, latencies, requests["status"] != 200]
        ),
        sdk=np.concatenate([future.result() for future in predictions]),
        erasures=erasures.result(),
        leaders=np.array(leaders),
    )


@app.command(name="report")
def report_faults(file: Path, /, *fault_times: float) -> None:
    """Print one line of JSON for the 10 s after each of `fault_times` (Unix seconds), and one for the whole run."""
    arrays = dict(np.load(file))
    leaders = arrays.pop("leaders")
    for start_time, end_time in [*((item, item + WINDOW_SECONDS) for item in fault_times), (0, np.inf)]:
        line = {
            "start_time": start_time,
            "leaders": leaders[leaders[:, 0].astype(float) < start_time][-1:, 1:].tolist(),
        }
        for name, rows in arrays.items():
            rows = rows[(rows[:, 0] >= start_time) & (rows[:, 0] < end_time)]
            line[name] = summarize_seconds(rows[:, 1]) | {"failed_count": int(rows[:, 2].sum())}
        print(json.dumps(line))


if __name__ == "__main__":
    app()
