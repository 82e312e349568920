"""Measure one predictor beside an abusive client, beside `expunge evaluate`, and at three times its capacity.

`abusive`: `logistic` meets a client that loops the largest valid request, and 64 connections that pipeline 1,000
requests. Users are then erased while 2,000 clients send one-record ingests to one gateway.
Each model serves half of its capacity, alone, beside erasures and beside `evaluate`. It is then offered three times its
capacity on 4,096 connections while users are erased, with one message in a request and with 64.
`pytorch` needs PyTorch. The exit status is 1 if one version gave one message two scores.
"""

import contextlib
import dataclasses
import itertools
import math
import os
import socket
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pyarrow as pa

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

import asyncio

from benchmarks.harness.clusters import Endpoints, open_loaded_cluster, read_attached_endpoints
from benchmarks.harness.load import (
    LoadGenerator,
    LoadOptions,
    create_predict_bodies,
    summarize_requests,
    summarize_seconds,
)
from benchmarks.harness.output import print_result
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.prediction_load import list_predictor_urls
from expunge import Client
from expunge.api import MAX_PREDICT_INPUTS, MAX_TEXT_BYTES
from expunge.cli.scoring import score_records
from expunge.errors import ExpungeError
from expunge.files.synthetic import SyntheticData

# The fields of the profile, by scenario.
SCENARIOS = {
    "abusive": {"model": "logistic"},
    "built-in": {"model": "subword"},
    "plug-in": {"model": "benchmarks.harness.slow_model:TrigramModel"},
    "pytorch": {"model": "examples.pytorch_model.torch_model:TorchModel", "voters_per_prediction": 16},
}
DATA_SCALE = 0.0001
MESSAGE_COUNT = 4096
OTHER_CLIENTS_RATE = 1000
PIPELINED_CONNECTION_COUNT = 64
PIPELINED_REQUEST_COUNT = 1000
# A closed loop of this many messages saturates the model without filling its queue.
CAPACITY_MESSAGE_COUNT = 256
SATURATING_RATE = 200_000
OVERLOAD_CONNECTION_COUNT = 4096
INGEST_RATE = 20_000
INGEST_CONNECTION_COUNT = 2000
ERASURE_INTERVAL_SECONDS = 0.25


class Target:
    """The first predictor of a cluster. Each load lasts `seconds`."""

    def __init__(
        self, client: Client, endpoints: Endpoints, url: str, table: pa.Table, seed: int, seconds: float
    ) -> None:
        self.client, self.url, self.seed, self.seconds = client, url, seed, seconds
        self.gateway_url, self.token = endpoints.gateway_urls[0], endpoints.token
        self.table = table
        self.texts = self.table["text"].to_pylist()
        self.user_ids = iter(dict.fromkeys(self.table["user_id"].to_pylist()))
        self.answers: set[tuple[int, int, float]] = set()

    def repeat_for_duration(self) -> Iterator[int]:
        end_time = time.monotonic() + self.seconds
        return itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.count())

    def measure_load(
        self, rate: float, run_beside: Callable[[], Any], connection_count: int = 1024, message_count: int = 1
    ) -> dict[str, Any]:
        """Send `rate` requests a second, of `message_count` messages each, while `run_beside` runs."""
        options = LoadOptions(
            rate=rate,
            max_seconds=self.seconds,
            seed=self.seed,
            connection_count=connection_count,
            timeout_seconds=self.seconds,
        )
        bodies = create_predict_bodies(self.texts, message_count)
        with LoadGenerator([self.url], self.token, bodies, options) as load:
            beside = run_beside()
            records = load.wait()
        answered = records[records["status"] == 200]
        self.answers.update(answered[["version", "message_index", "score"]].tolist())
        # Replies that arrive after the load has ended do not count toward a rate.
        statuses = records["status"][records["replied_at"] <= records["scheduled_at"][-1]]
        summary = summarize_requests(records) | {
            "answered_per_second": round(np.count_nonzero(statuses == 200) / self.seconds),
            "refused_with_429_per_second": round(np.count_nonzero(statuses == 429) / self.seconds),
            "refused_with_503_count": int(np.count_nonzero(records["status"] == 503)),
            "answer_from_send_p99_ms": summarize_seconds((answered["replied_at"] - answered["sent_at"]) / 1e9).get(
                "p99_ms"
            ),
        }
        return {"predictions": summary, "beside": beside}

    def loop_largest_request(self) -> dict[str, float]:
        text = " ".join(self.texts).encode("ascii", "ignore")[:MAX_TEXT_BYTES].decode()
        return self._loop_requests(msgspec.json.encode({"texts": [text] * MAX_PREDICT_INPUTS}), 1, 1)

    def pipeline_requests(self) -> dict[str, float]:
        body = create_predict_bodies(self.texts[:1])[0]
        return self._loop_requests(body, PIPELINED_CONNECTION_COUNT, PIPELINED_REQUEST_COUNT)

    def _loop_requests(self, body: bytes, connection_count: int, request_count: int) -> dict[str, float]:
        address = urlsplit(self.url)
        head = (
            f"POST /v1/predict HTTP/1.1\r\nHost: expunge\r\nAuthorization: Bearer {self.token}\r\n"
            f"Expunge-Min-Version: 0\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        data = (head.encode() + body) * request_count

        def run_connection(_: int) -> int:
            answered_count = 0
            with socket.create_connection((address.hostname, address.port), timeout=120) as connection:
                for _ in self.repeat_for_duration():
                    connection.sendall(data)
                    replies, reply_count = bytearray(), 0
                    while reply_count < request_count and (part := connection.recv(2**18)):
                        replies += part
                        reply_count += part.count(b"}")
                    answered_count += replies.count(b"HTTP/1.1 200")
            return answered_count

        start_time = time.monotonic()
        with ThreadPoolExecutor(connection_count) as executor:
            answered_count = sum(executor.map(run_connection, range(connection_count)))
        return {"answered_per_second": round(answered_count / (time.monotonic() - start_time), 2)}

    def evaluate_records(self) -> dict[str, Any]:
        start_time = time.monotonic()
        try:
            scored = score_records(
                self.client, (self.table.slice(0, MAX_PREDICT_INPUTS) for _ in self.repeat_for_duration())
            )
        except ExpungeError as error:
            return {"error": str(error)}
        return {"records_per_second": round(len(scored.scores) / (time.monotonic() - start_time))}

    def erase_users(self) -> dict[str, float]:
        """Return the percentiles of the time to an acknowledgment, each on a new connection."""
        durations = []
        for _ in self.repeat_for_duration():
            time.sleep(ERASURE_INTERVAL_SECONDS)
            start_time = time.monotonic()
            with Client(self.gateway_url, token=self.token, timeout_seconds=120) as client:
                client.erase([next(self.user_ids)])
            durations.append(time.monotonic() - start_time)
        return summarize_seconds(durations)

    def erase_beside_ingests(self) -> dict[str, Any]:
        body = msgspec.json.encode({"records": [{"user_id": "ingesting-user", "text": self.texts[0], "label": 0}]})
        options = LoadOptions(
            rate=INGEST_RATE,
            max_seconds=self.seconds,
            path="/v1/records",
            seed=self.seed,
            connection_count=INGEST_CONNECTION_COUNT,
            timeout_seconds=self.seconds,
        )
        with LoadGenerator([self.gateway_url], self.token, [body], options) as load:
            return {"erasures": self.erase_users(), "ingests": summarize_requests(load.wait())}

    def count_conflicting_scores(self) -> int:
        return len(self.answers) - len({(version, message_index) for version, message_index, _ in self.answers})


@contextlib.contextmanager
def start_target(profile: Profile, seconds: float) -> Iterator[Target]:
    table = SyntheticData(DATA_SCALE, profile.seed).generate_held_out(MESSAGE_COUNT)
    with open_loaded_cluster(profile, [table]) as (endpoints, _):
        while not (urls := asyncio.run(list_predictor_urls(endpoints))):
            time.sleep(0.1)
        with Client(endpoints.gateway_urls, token=endpoints.token, predictor_urls=urls[:1]) as client:
            client.predict(["wait for the lease"])
            yield Target(client, endpoints, urls[0], table, profile.seed, seconds)


def measure_abusive_clients(target: Target) -> dict[str, Any]:
    return {
        "quiet": target.measure_load(OTHER_CLIENTS_RATE, dict),
        "largest_request": target.measure_load(OTHER_CLIENTS_RATE, target.loop_largest_request),
        "pipelining": target.measure_load(OTHER_CLIENTS_RATE, target.pipeline_requests),
        "erasures_beside_small_ingests": target.erase_beside_ingests(),
    }


def measure_triple_capacity(target: Target, message_count: int) -> dict[str, Any]:
    connection_count = max(CAPACITY_MESSAGE_COUNT // message_count, 8)
    saturated = target.measure_load(SATURATING_RATE / math.sqrt(message_count), dict, connection_count, message_count)
    capacity = saturated["predictions"]["answered_per_second"]
    result = target.measure_load(3 * capacity, target.erase_users, OVERLOAD_CONNECTION_COUNT, message_count)
    share = round(result["predictions"]["answered_per_second"] / capacity, 3)
    return {"capacity_per_second": capacity, "answered_share_of_capacity": share} | result


def measure_model(target: Target) -> dict[str, Any]:
    triple_capacity = measure_triple_capacity(target, 1)
    rate = triple_capacity["capacity_per_second"] / 2
    return {
        "triple_capacity": triple_capacity,
        "half_capacity": target.measure_load(rate, dict),
        "half_capacity_with_evaluate": target.measure_load(rate, target.evaluate_records),
        "half_capacity_with_erasures": target.measure_load(rate, target.erase_users),
        "triple_capacity_of_64_messages": measure_triple_capacity(target, 64),
    }


def main() -> int:
    parser = create_parser(__doc__, ("seed", "shards", "nodes", "metadata", "cluster_cpus"))
    parser.add_argument("--seconds", type=float, default=10, help="duration of each load")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=["abusive", "built-in", "plug-in"])
    arguments = parser.parse_args()
    if read_attached_endpoints():
        parser.error("this benchmark starts its own clusters; unset EXPUNGE_GATEWAY_URLS")
    # The cluster's processes import the plug-in.
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    result: dict[str, Any] = {"conflicting_score_count": 0}
    for name in arguments.scenarios:
        with start_target(
            dataclasses.replace(create_profile(arguments), **SCENARIOS[name]), arguments.seconds
        ) as target:
            result[name] = measure_abusive_clients(target) if name == "abusive" else measure_model(target)
            result["conflicting_score_count"] += target.count_conflicting_scores()
    print_result(result, arguments.json)
    return 1 if result["conflicting_score_count"] else 0


if __name__ == "__main__":
    sys.exit(main())
