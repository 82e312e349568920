"""Measure whether one `expunge consume` keeps up with records and erasures that arrive at fixed rates.

The messages are sent open-loop to librdkafka's mock cluster. A message's delay runs from its scheduled time until the
consumer counts it as durable. The exit status is 1 if the settled cluster has other records or erasures than were sent.
"""

import socket
import sys
import tempfile
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.clusters import Endpoints, open_loaded_cluster, wait_until_settled
from benchmarks.harness.kafka import PARTITION_COUNT, MockKafka, read_consumer_metrics, start_consumer
from benchmarks.harness.load import summarize_seconds
from benchmarks.harness.output import print_result
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.harness.resources import CpuSampler
from benchmarks.harness.verification import check_record_count
from expunge.files.synthetic import SyntheticData

# The mock keeps 20 MB of a topic, so several hold a backlog.
TOPICS = {"records": [f"records-{index}" for index in range(16)], "erasures": ["erasures"]}
MESSAGES_PER_PARTITION_SWITCH = 100
SAMPLE_SECONDS = 0.05
DRAIN_TIMEOUT_SECONDS = 600


def send_messages(kafka: MockKafka, values: Sequence[bytes], topics: list[str], rate: float, start_time: float) -> None:
    for index, value in enumerate(values):
        if (delay_seconds := start_time + index / rate - time.monotonic()) > 0:
            time.sleep(max(delay_seconds, 0.005))
        # Consecutive messages share a partition, as with Kafka's default partitioner.
        topic_index, partition = divmod(index // MESSAGES_PER_PARTITION_SWITCH, PARTITION_COUNT)
        kafka.producer.produce(topics[topic_index % len(topics)], value, partition=partition)
    kafka.flush_messages()


def count_durable_messages(port: int) -> dict[str, float]:
    samples = read_consumer_metrics(port).items()
    return {kind: sum(value for key, value in samples if key[:2] == ("messages_total", kind)) for kind in TOPICS}


def measure_delays(
    kafka: MockKafka, port: int, values: dict[str, list[bytes]], rates: dict[str, float]
) -> dict[str, Any]:
    start_time, counts = time.monotonic(), dict.fromkeys(TOPICS, 0.0)
    for kind, topics in TOPICS.items():
        arguments = (kafka, values[kind], topics, rates[kind], start_time)
        threading.Thread(target=send_messages, args=arguments, daemon=True).start()
    samples = []
    while any(counts[kind] < len(values[kind]) for kind in TOPICS):
        time.sleep(SAMPLE_SECONDS)
        counts = count_durable_messages(port)
        samples.append((time.monotonic() - start_time, counts))
        if samples[-1][0] > DRAIN_TIMEOUT_SECONDS + max(len(values[kind]) / rates[kind] for kind in TOPICS):
            raise TimeoutError(f"the consumer has not made all messages durable: {counts=}")
    results = {}
    for kind in TOPICS:
        indexes = np.arange(len(values[kind]))
        sample_indexes = np.searchsorted([counts[kind] for _, counts in samples], indexes + 1)
        durable_times = np.array([seconds for seconds, _ in samples])[sample_indexes]
        results[kind] = {
            "messages_per_second": round(len(indexes) / durable_times[-1]),
            "delay": summarize_seconds((durable_times - indexes / rates[kind]).tolist()),
        }
    return results


def run_consumer(endpoints: Endpoints, values: dict[str, list[bytes]], rates: dict[str, float]) -> dict[str, Any]:
    kafka = MockKafka(["dead", *TOPICS["records"], *TOPICS["erasures"]])
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    flags = [f"--{kind}-topic={topic}" for kind, topics in TOPICS.items() for topic in topics]
    flags += ["--dead-letter-topic=dead", f"--metrics-port={port}"]
    with tempfile.TemporaryDirectory(prefix="expunge-consumer-") as directory:
        log_path = Path(directory, "consumer.log")
        process = start_consumer(kafka, endpoints.gateway_urls, endpoints.token, flags, log_path, properties={})
        try:
            while log_path.read_text().count(": got ") < len(TOPICS):
                if process.poll() is not None:
                    raise SystemExit(log_path.read_text())
                time.sleep(SAMPLE_SECONDS)
            consumer, sampler = psutil.Process(process.pid), CpuSampler(endpoints.temporary_cluster)
            sampler.take_sample(start_time := time.monotonic_ns())
            cpu_seconds = sum(consumer.cpu_times()[:2])
            result = measure_delays(kafka, port, values, rates)
            sampler.take_sample(end_time := time.monotonic_ns())
            consumer_cores = (sum(consumer.cpu_times()[:2]) - cpu_seconds) * 1e9 / (end_time - start_time)
            cores = {"consumer": round(consumer_cores, 2), **sampler.compute_core_counts(start_time, end_time)}
            return result | {"cores": cores, "consumer_megabytes": consumer.memory_info().rss // 10**6}
        finally:
            process.kill()
            process.wait()


def main() -> int:
    parser = create_parser(__doc__, ("seed", "shards", "nodes", "slots_per_node", "model"))
    parser.add_argument("--seconds", type=float, default=60, help="duration of the load")
    parser.add_argument("--record-rate", type=float, default=15_000, help="messages a second")
    parser.add_argument("--erasure-rate", type=float, default=1000, help="messages a second, each for one user")
    parser.add_argument("--references", action="store_true", help="give each erasure message its own reference")
    arguments = parser.parse_args()
    profile, rates = create_profile(arguments), {"records": arguments.record_rate, "erasures": arguments.erasure_rate}
    data = SyntheticData(profile.scale, profile.seed)
    imported_records = pa.concat_tables(data.iterate_chunks())
    live_records = data.generate_live(round(arguments.seconds * arguments.record_rate), 0)
    record_user_ids = pa.chunked_array([*imported_records["user_id"].chunks, *live_records["user_id"].chunks])
    generator, erasure_count = np.random.default_rng(profile.seed), round(arguments.seconds * arguments.erasure_rate)
    user_ids = generator.choice(record_user_ids.unique().to_pylist(), erasure_count, replace=False).tolist()
    erasures = [
        {"user_id": user_id, "reference": f"T-{index}"} if arguments.references else {"user_id": user_id}
        for index, user_id in enumerate(user_ids)
    ]
    values = {
        "records": [msgspec.json.encode(row) for batch in live_records.to_batches(10_000) for row in batch.to_pylist()],
        "erasures": list(map(msgspec.json.encode, erasures)),
    }
    with open_loaded_cluster(profile, data.iterate_chunks()) as (endpoints, _):
        if endpoints.temporary_cluster is None:
            parser.error("the CPU times need a temporary cluster; unset EXPUNGE_GATEWAY_URLS")
        result = run_consumer(endpoints, values, rates)
        end_time = time.monotonic()
        wait_until_settled(endpoints, profile.timeout_seconds)
        result["seconds_until_settled"] = round(time.monotonic() - end_time, 1)
        with endpoints.create_client() as client:
            expected_count = pc.invert(pc.is_in(record_user_ids, pa.array(user_ids))).to_numpy().sum()
            violations = check_record_count(client.get_status().record_count, int(expected_count))
            report = client.get_erasure_report()
    if report.id_count != erasure_count:
        violations.append(f"the cluster has {report.id_count} erased ids, not {erasure_count}")
    result["cluster_erasures"] = {
        "count": report.erasure_count,
        "worst_acknowledgment_seconds": round(report.acknowledged.worst_seconds or 0, 2),
    }
    print_result(result | {"violations": violations}, arguments.json)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
