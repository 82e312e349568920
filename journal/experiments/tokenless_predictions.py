"""Measures predictions with and without the version token, on a three-node cluster with etcd.

Run it from the root of each checkout to compare: PYTHONPATH=src:. python journal/experiments/tokenless_predictions.py
An argument replaces the rate of 40,000 requests a second.
"""

import asyncio
import dataclasses
import itertools
import os
import sys
import threading
from collections import Counter

import psutil

from benchmarks.harness.checks import check_predictions
from benchmarks.harness.clusters import open_loaded_cluster
from benchmarks.harness.load import summarize_requests
from benchmarks.harness.profiles import Profile
from benchmarks.harness.wave import create_prediction_load
from benchmarks.prediction_load import list_predictor_urls
from expunge.files.synthetic import SyntheticData

SECONDS = 4
RATE = int(sys.argv[1]) if sys.argv[1:] else 40_000
ROLES = ("predictor", "controller", "etcd", "grantor")
# The request rate, the number of predictors that get requests, and whether live ingest causes swaps.
CASES = {"quiet": (RATE, 3, False), "swaps": (RATE, 3, True), "one_process": (1.5 * RATE, 1, False)}


def measure_cpu_seconds():
    totals = Counter()
    for process in psutil.Process().children(recursive=True):
        name = process.name() if process.name() == "etcd" else " ".join(process.cmdline()[3:4])
        totals[next((role for role in ROLES if role in name), None)] += sum(process.cpu_times()[:2])
    return totals


def ingest_records(client, data, indexes, stop):
    while not stop.wait(0.05):
        records = data.generate_live(50, next(indexes)).select(["user_id", "text", "label", "created_at"])
        client.ingest(records.to_pylist())


def main():
    profile = Profile(scale=0.0001, slots_per_node=1)
    data, indexes = SyntheticData(profile.scale, profile.seed), itertools.count()
    messages = data.generate_held_out(20_000)["text"].to_pylist()
    with open_loaded_cluster(profile, data.iterate_chunks()) as (endpoints, _), endpoints.create_client() as client:
        urls = asyncio.run(list_predictor_urls(endpoints))
        for (name, (rate, url_count, has_swaps)), has_token in itertools.product(CASES.items(), (True, False)):
            options = dataclasses.replace(profile, rate=rate, version_token=has_token)
            stop = threading.Event()
            ingest = threading.Thread(target=ingest_records, args=(client, data, indexes, stop))
            if not has_swaps:
                stop.set()
            ingest.start()
            version, start_seconds = client.get_status().version, measure_cpu_seconds()
            with create_prediction_load(options, urls[:url_count], endpoints.token, messages, SECONDS) as load:
                records = load.wait()
            cpu_seconds, summary = measure_cpu_seconds() - start_seconds, summarize_requests(records)
            stop.set()
            ingest.join()
            print(
                f"{name:11} token={has_token:d} load={os.getloadavg()[0]:.0f}",
                f"versions={client.wait_until_settled(60).version - version}",
                *(f"{key}={summary[key]}" for key in ("answered_per_second", "p50_ms", "p99_ms", "failed_count")),
                *(f"{role}_us={cpu_seconds[role] / len(records) * 1e6:.1f}" for role in ROLES),
                f"violations={check_predictions(records)}",
                flush=True,
            )


if __name__ == "__main__":
    main()
