"""Measures one predictor process with wrk, and with one optimization at a time removed.

Run from the repository root: PYTHONPATH=. python journal/experiments/predictor_throughput.py [VARIANT...]
The leader and the stores are in-memory fakes. A sync takes 3 ms, as a commit on etcd does, and costs no CPU.
"""

import asyncio
import gc
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from expunge.config import EnsembleConfig
from expunge.services.predictor import batcher, connections, listener
from tests.support.fake_serving import FakeControlPlane, create_config, find_free_port, start_predictor

# The version token, the texts in a request, and the connections.
VARIANTS = {
    "nginx": (True, 1, 256),
    "token": (True, 1, 256),
    "no_head_cache": (True, 1, 256),
    "no_batching": (True, 1, 256),
    "one_accept_per_iteration": (True, 1, 256),
    "no_freeze": (True, 1, 256),
    "1024_shards": (True, 1, 256),
    "64_texts": (True, 64, 64),
    "no_token": (False, 1, 256),
    "no_token_1024_connections": (False, 1, 1024),
}
WRK_SCRIPT = """
local requests, index = {}, 0
function init()
  for i = 1, 2000 do
    local texts = {}
    for t = 1, %d do
      local words = {}
      for w = 1, math.random(4, 24) do words[w] = "w" .. math.floor(50000 ^ math.random()) end
      texts[t] = '"' .. table.concat(words, " ") .. '"'
    end
    local headers = {Authorization = "Bearer predict", ["Content-Type"] = "application/json", %s}
    requests[i] = wrk.format("POST", "/v1/predict", headers, '{"texts":[' .. table.concat(texts, ",") .. ']}')
  end
end
function request() index = index %% #requests + 1; return requests[index] end
"""
NGINX_CONFIG = """daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
http { access_log off; keepalive_requests 100000000; server { listen 127.0.0.1:%d; location / { return 200; } } }"""


async def serve_variant(variant: str, directory: Path) -> None:
    if variant == "no_head_cache":
        connections.MAX_CACHED_HEAD_BYTES = 0
    if variant == "one_accept_per_iteration":
        listener.MAX_ACCEPTS_PER_ITERATION = 1
    if variant == "no_batching":
        submit_request = batcher.PredictionBatcher.submit_request
        batcher.PredictionBatcher._schedule_flush = lambda self: None
        batcher.PredictionBatcher.submit_request = lambda self, *args: (submit_request(self, *args), self._flush())
    shard_count = 1024 if variant == "1024_shards" else 16
    config = create_config(5, EnsembleConfig(shard_count=shard_count))
    plane = FakeControlPlane(config)
    models = [plane.create_model(seed) for seed in range(16)]
    plane.commit_version({index: models[index % 16] for index in range(shard_count)})
    read = plane.read
    plane.read = lambda keys: asyncio.ensure_future(delay_reply(read(keys)))
    async with start_predictor(directory, config, plane, connections.HttpLimits(4096)) as running:
        if variant != "no_freeze":
            gc.collect()
            gc.freeze()
        print(running.port, flush=True)
        await running.task


async def delay_reply(read):
    snapshot = await read
    await asyncio.sleep(0.003)
    return snapshot


def measure_variant(variant: str, directory: Path) -> str:
    has_token, text_count, connection_count = VARIANTS[variant]
    if variant == "nginx":
        port = find_free_port()
        (directory / "nginx.conf").write_text(NGINX_CONFIG % port)
        server = subprocess.Popen(["nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"])
        time.sleep(0.3)
    else:
        server = subprocess.Popen([sys.executable, __file__, "--serve", variant, directory], stdout=subprocess.PIPE)
        port = int(server.stdout.readline())
    script = directory / "requests.lua"
    script.write_text(WRK_SCRIPT % (text_count, '["Expunge-Min-Version"] = "1"' if has_token else ""))
    command = ["wrk", "-t2", f"-c{connection_count}", "-d3s", "--latency", "-s", script, f"http://127.0.0.1:{port}"]
    try:
        before = psutil.Process(server.pid).cpu_times()
        output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        after = psutil.Process(server.pid).cpu_times()
    finally:
        server.kill()
        server.wait()
    assert "Non-2xx" not in output and "Socket errors" not in output, output
    count, rate, p99 = (re.search(p, output)[1] for p in (r"(\d+) requests in", r"sec: +(\d+)", r"99% +(\S+)"))
    user, system = (1e6 * (after[index] - before[index]) / int(count) for index in (0, 1))
    return f"{variant:26} {rate:>7}/s p99={p99:8} user={user:.1f}us system={system:.1f}us load={os.getloadavg()[0]:.0f}"


if __name__ == "__main__":
    if sys.argv[1:2] == ["--serve"]:
        uvloop.run(serve_variant(sys.argv[2], Path(sys.argv[3])))
    with tempfile.TemporaryDirectory() as directory_name:
        for variant_name in (sys.argv[1:] or list(VARIANTS)) * 3:
            print(measure_variant(variant_name, Path(directory_name)), flush=True)
