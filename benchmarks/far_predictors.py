"""Measure the SDK's sequential predictions with one local predictor and two behind a delay line."""

import argparse
import asyncio
import contextlib
import functools
import json
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.load import summarize_seconds
from expunge import AsyncClient
from expunge.cluster.temporary import TemporaryCluster

TIMEOUT_SECONDS = 120


async def forward_connection(
    url: str, round_trip_seconds: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    async def forward_bytes(source: asyncio.StreamReader, destination: asyncio.StreamWriter) -> None:
        with contextlib.closing(destination), contextlib.suppress(ConnectionError, RuntimeError):
            while data := await source.read(65536):
                await asyncio.sleep(round_trip_seconds / 2)
                destination.write(data)

    address = urlsplit(url)
    far_reader, far_writer = await asyncio.open_connection(address.hostname, address.port)
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.gather(forward_bytes(reader, far_writer), forward_bytes(far_reader, writer))


async def measure_predictions(cluster: TemporaryCluster, round_trip_seconds: float, count: int) -> dict[str, float]:
    description = cluster.read_description()
    local_url, *far_urls = description.predictor_urls
    urls, durations = [local_url], []
    for url in far_urls:
        server = await asyncio.start_server(functools.partial(forward_connection, url, round_trip_seconds), "127.0.0.1")
        urls.append(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    async with AsyncClient(description.gateway_urls, token=description.token, predictor_urls=urls) as client:
        for _ in range(count):
            start_time = time.perf_counter()
            await client.predict(["word1"])
            durations.append(time.perf_counter() - start_time)
    slow_count = sum(seconds > round_trip_seconds / 4 for seconds in durations)
    return summarize_seconds(durations) | {"slow_count": slow_count}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-trip-seconds", type=float, default=0.15)
    parser.add_argument("--prediction-count", type=int, default=300)
    arguments = parser.parse_args()
    records = [{"user_id": f"u{index}", "text": f"word{index % 97}", "label": index % 2} for index in range(1000)]
    with tempfile.TemporaryDirectory() as directory, TemporaryCluster(Path(directory), "") as cluster:
        with cluster.create_client() as client:
            client.ingest(records)
            client.wait_until_settled(TIMEOUT_SECONDS)
        for _ in range(3):
            run = measure_predictions(cluster, arguments.round_trip_seconds, arguments.prediction_count)
            print(json.dumps(uvloop.run(run)))


if __name__ == "__main__":
    main()
