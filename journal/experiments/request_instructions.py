"""Count the instructions of the predictor's Python path for 12,800 requests, without sockets or a model.

    PYTHONHASHSEED=0 valgrind --tool=callgrind --instr-atstart=no python request_instructions.py BATCH_SIZE

Divide the "Collected" total by 12,800. The script also runs on release 0.1.0.
"""

import asyncio
import gc
import itertools
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import uvloop

from expunge.services.predictor import batcher, connections, predict_route, versions
from expunge.services.predictor.metrics import PredictorMetrics

REQUEST_COUNT = 12_800
REQUEST = b"POST /v1/predict HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %b\r\nContent-Length: %d\r\n\r\n%b"


class NullTransport:
    is_closing = bool
    write = len


def create_server(batch_size: int, directory: Path, tasks: asyncio.TaskGroup) -> connections.HttpServer:
    scores = np.random.default_rng(0).random(batch_size)
    ensemble = SimpleNamespace(voter_count=16, compute_scores=lambda inputs: scores)
    lease = SimpleNamespace(
        started_sync_number=1, can_answer=lambda *_: True, is_held=lambda now: True, applied_version=123
    )
    loader = SimpleNamespace(
        load_listeners=[], progress_listeners=[], ensemble=ensemble, pin_version=int, unpin_version=int
    )
    if hasattr(versions, "LoadedEnsemble"):
        loaded = versions.LoadedEnsemble(0, predict_route.ServedVersion(123, 16, 16, 0.5), ensemble)
        loader.find_ensemble = lambda name: loaded
    config = SimpleNamespace(
        ensemble=SimpleNamespace(feature_count=0, shard_count=16), serving=SimpleNamespace(threshold=0.5)
    )
    metrics, peer = PredictorMetrics(directory, 0, 1), SimpleNamespace(finish_listeners=[])
    queue = batcher.PredictionBatcher(config, lease, loader, peer, peer, metrics, batcher.WaitLimits(), tasks)
    handler = predict_route.create_predict_handler(queue, 0, 100)
    return connections.HttpServer(lambda *_: handler, connections.HttpLimits(batch_size), metrics)


def set_instrumentation(state: str) -> None:
    subprocess.run(["callgrind_control", "-i", state, str(os.getpid())], check=True, capture_output=True)


async def send_requests(batch_size: int, directory: Path) -> None:
    async with asyncio.TaskGroup() as tasks:
        server, requests = create_server(batch_size, directory, tasks), []
        for index in range(batch_size):
            connection, body = server.create_connection(), b'{"texts": ["%b"]}' % (b"hello you " * (5 + index % 7))
            connection.connection_made(NullTransport())
            requests.append((connection.data_received, REQUEST % (b"a" * 64, len(body), body)))

        async def send_batches(batch_count: int, delay_seconds: float) -> None:
            for _ in range(batch_count):
                for receive_data, data in requests:
                    receive_data(data)
                await asyncio.sleep(delay_seconds)

        await send_batches(30, 0.01)
        gc.freeze()
        gc.set_threshold(50_000)
        set_instrumentation("on")
        await send_batches(REQUEST_COUNT // batch_size, 0)
        set_instrumentation("off")


if __name__ == "__main__":
    # With the real clocks, Valgrind's slowdown would send every batch to a thread.
    time.perf_counter = time.thread_time = itertools.count(0, 1e-6).__next__
    with tempfile.TemporaryDirectory() as metrics_directory:
        uvloop.run(send_requests(int(sys.argv[1]), Path(metrics_directory)))
