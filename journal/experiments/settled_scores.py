"""Ask every predictor for scores at the moment when an import settles, with each kind of version token.

A reply at the settled version must equal independent training. With --slow-store, the stores of node-0 run for a tenth
of each 1.5 s near the end of the import, so that its predictor loads models late. See
journal/decisions/final-measurements.md.
"""

import json
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.clusters import Endpoints, import_tables
from benchmarks.harness.profiles import Profile
from benchmarks.harness.verification import compute_scores
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import Config, EnsembleConfig
from expunge.files.synthetic import SyntheticData
from expunge.training.audit import train_records

profile = Profile(shards=1024)
synthetic = SyntheticData(profile.scale, profile.seed)
table = pa.concat_tables(synthetic.iterate_chunks())
texts = synthetic.generate_held_out(profile.message_count)["text"].to_pylist()[:64]
specification = Config(EnsembleConfig(shard_count=profile.shards)).get_specification()
expected_scores = compute_scores(specification, train_records(table, specification), texts)


def describe_reply(url, token, min_version):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    if min_version is not None:
        headers["Expunge-Min-Version"] = str(min_version)
    request = urllib.request.Request(f"{url}/v1/predict", json.dumps({"texts": texts}).encode(), headers)
    started_at = time.monotonic()
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
            reply = json.load(response)
    except urllib.error.HTTPError as error:
        return f"{url} {min_version=}: HTTP {error.code}"
    is_equal = np.array_equal(reply["scores"], expected_scores)
    milliseconds = round((time.monotonic() - started_at) * 1000)
    return (
        f"{url} {min_version=}: version={reply['version']} voters={reply['voting_shards']} {is_equal=} {milliseconds=}"
    )


def throttle_stores(description, endpoints, is_finished):
    stores = [
        psutil.Process(entry.pid) for entry in description.processes if (entry.role, entry.node) == ("store", "node-0")
    ]
    with endpoints.create_client() as client:
        while client.get_status().voting_shards < 990:
            time.sleep(0.1)
    while not is_finished.is_set():
        for store in stores:
            store.suspend()
        time.sleep(1.35)
        for store in stores:
            store.resume()
        time.sleep(0.15)


with (
    tempfile.TemporaryDirectory() as directory,
    TemporaryCluster(Path(directory), profile.format_config(), metadata="etcd") as cluster,
    ThreadPoolExecutor(10) as executor,
):
    description = cluster.read_description()
    endpoints = Endpoints(description.gateway_urls, description.token)
    is_finished = threading.Event()
    if "--slow-store" in sys.argv:
        executor.submit(throttle_stores, description, endpoints, is_finished)
    try:
        with endpoints.create_client() as client:
            print(import_tables(endpoints, [table], profile.timeout_seconds))
            version = client.get_status().version
    finally:
        is_finished.set()
    requests = [(url, description.token, token) for url in description.predictor_urls for token in (0, version, None)]
    replies = executor.map(lambda request: describe_reply(*request), requests)
    print(f"settled version: {version}", *replies, sep="\n")
