"""Kill, stop and freeze the members of a consumer group under load, and check that no message is lost.

Records and erasures, some invalid, flow through librdkafka's mock cluster into a three-node cluster, whose gateways and
controllers are killed too. The exit status is 1 after a violation.
"""

import argparse
import contextlib
import io
import itertools
import json
import random
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa

from benchmarks.harness.kafka import MockKafka, start_consumer
from expunge import Client
from expunge.api import MAX_ERASURE_IDS
from expunge.cluster.temporary import TemporaryCluster

SHARD_COUNT = 8
CONFIG = f'[model]\nname = "logistic"\n[ensemble]\nshard_count = {SHARD_COUNT}\n[training]\nslots_per_node = 1\n'
FLAGS = ["--records-topic", "records", "--erasures-topic", "erasures", "--dead-letter-topic", "dead"]
# Every id and text has it, and no log may.
MARKER = "zqx"
STEP_SECONDS = 0.05
INVALID_SHARE = 0.02
# Longer than the session timeout, so a frozen member resumes with a batch of partitions that it has lost.
FREEZE_SECONDS = 5
SETTLE_TIMEOUT_SECONDS = 600


class Workload:
    """Each message is unique, so the loss of any one is visible."""

    def __init__(self, kafka: MockKafka, seed: int) -> None:
        self._kafka = kafka
        self._random = random.Random(seed)
        self._message_count = 0
        self.records: list[tuple[str, str]] = []
        self.erased_user_ids: set[str] = set()
        self.erased_records: set[tuple[str, str]] = set()
        self.invalid_values: set[bytes] = set()

    def send_until_stopped(self, record_rate: int, erasure_rate: int, stop: threading.Event) -> None:
        while not stop.wait(STEP_SECONDS):
            for _ in range(round(record_rate * STEP_SECONDS)):
                self._send_record()
            for _ in range(round(erasure_rate * STEP_SECONDS)):
                self._send_erasure()
            self._kafka.flush_messages()

    def _create_name(self) -> str:
        self._message_count += 1
        return f"{MARKER}{self._message_count}"

    def _send_record(self) -> None:
        name = self._create_name()
        # A third of the records belong to earlier users, some of whom are erased.
        user_id = self._random.choice(self.records)[0] if self.records and self._random.random() < 1 / 3 else name
        # The record without an id or a date has nothing but its content to tell a redelivery from a new record.
        record = {"user_id": user_id, "text": name, "label": self._message_count % 2}
        if self._message_count % 5:
            record |= {"record_id": name, "created_at": "2026-03-01T09:30:00Z"}
        if self._random.random() < INVALID_SHARE:
            damage = self._random.choice([{"label": 2}, {"user_id": "7.0"}, {name: 1}, {"created_at": name}, None])
            self._send_message("records", json.dumps(record | damage) if damage else json.dumps(record)[:-3], False)
        else:
            self.records.append((user_id, name))
            self._send_message("records", json.dumps(record), True)

    def _send_erasure(self) -> None:
        (user_id, text), name, draw = self._random.choice(self.records), self._create_name(), self._random.random()
        if draw < INVALID_SHARE:
            damage = self._random.choice([{"user_id": f" {name}"}, {"recordId": name}, {"record_id": None}])
            self._send_message("erasures", json.dumps({"user_id": user_id, "reference": name[3:]} | damage), False)
        elif draw < 2 * INVALID_SHARE:
            self.erased_user_ids.add(user_id)
            self._send_message("erasures", json.dumps({"user_ids": [f"{name} ", user_id]}), False)
        elif draw < 0.2 and int(text.removeprefix(MARKER)) % 5:
            self.erased_records.add((user_id, text))
            self._send_message("erasures", json.dumps({"user_id": user_id, "record_id": text}), True)
        else:
            self.erased_user_ids.add(user_id)
            reference = {"reference": name[3:]} if draw < 0.3 else {}
            self._send_message("erasures", json.dumps({"user_id": user_id} | reference), True)

    def _send_message(self, topic: str, value: str, is_valid: bool) -> None:
        if not is_valid:
            self.invalid_values.add(value.encode())
        self._kafka.producer.produce(topic, value.encode(), str(self._message_count))


class ConsumerGroup:
    def __init__(self, kafka: MockKafka, cluster: TemporaryCluster, log_path: Path, member_count: int) -> None:
        description = cluster.read_description()
        self._start_member = lambda: start_consumer(kafka, description.gateway_urls, description.token, FLAGS, log_path)
        self.members = [self._start_member() for _ in range(member_count)]
        self.unexpected_exit_count = 0

    def inject_fault(self, index: int, signal_number: signal.Signals) -> None:
        member = self.members[index]
        self.unexpected_exit_count += member.poll() is not None
        member.send_signal(signal_number)
        if signal_number == signal.SIGSTOP:
            time.sleep(FREEZE_SECONDS)
            member.send_signal(signal.SIGCONT)
        else:
            member.wait(SETTLE_TIMEOUT_SECONDS)
            self.members[index] = self._start_member()

    def close(self) -> None:
        for member in self.members:
            self.unexpected_exit_count += member.poll() is not None
            member.kill()
            member.wait()


def inject_faults(group: ConsumerGroup, cluster: TemporaryCluster, seconds: float, seed: int) -> Counter[str]:
    generator, counts, end_time = random.Random(seed), Counter[str](), time.monotonic() + seconds
    while time.monotonic() < end_time:
        time.sleep(generator.uniform(2, 8))
        if generator.random() < 0.4:
            role = generator.choice(["gateway", "controller"])
            cluster.signal_processes(signal.SIGKILL, f"node-{generator.randrange(3)}", role)
            counts[f"{role} killed"] += 1
        signal_number = generator.choice([signal.SIGKILL] * 4 + [signal.SIGTERM, signal.SIGSTOP])
        group.inject_fault(generator.randrange(len(group.members)), signal_number)
        counts[f"consumer {signal_number.name}"] += 1
    return counts


def export_records(client: Client) -> Counter[tuple[str, str]]:
    records = Counter[tuple[str, str]]()
    for shard_index in range(SHARD_COUNT):
        client.export_shard(shard_index, output := io.BytesIO())
        table = pa.ipc.open_stream(output.getvalue()).read_all()
        records.update(zip(table["user_id"].to_pylist(), table["text"].to_pylist(), strict=True))
    return records


def check_outcome(
    workload: Workload, client: Client, kafka: MockKafka, log: str
) -> tuple[dict[str, int], dict[str, int]]:
    """Return the violations, which must all be 0, and the counts that show what the run has exercised."""
    client.wait_until_settled(SETTLE_TIMEOUT_SECONDS)
    expected_records = Counter(
        record
        for record in workload.records
        if record[0] not in workload.erased_user_ids and record not in workload.erased_records
    )
    records, report = export_records(client), client.get_erasure_report()
    user_ids = sorted({user_id for user_id, _ in workload.records})
    erased_user_ids = set[str]()
    for start in range(0, len(user_ids), MAX_ERASURE_IDS):
        part = user_ids[start : start + MAX_ERASURE_IDS]
        erased_user_ids.update(itertools.compress(part, client.preview_erasure(part).is_already_erased))
    letters = [letter.value() for letter in kafka.read_messages("dead")]
    violations = {
        "lost_records": (expected_records - records).total(),
        "unexpected_or_duplicate_records": (records - expected_records).total(),
        "lost_erasures": len(workload.erased_user_ids - erased_user_ids),
        "unexpected_erasures": len(erased_user_ids - workload.erased_user_ids),
        "error_of_the_reported_id_count": report.id_count
        - len(workload.erased_user_ids)
        - len(workload.erased_records),
        "lost_dead_letters": len(workload.invalid_values.difference(letters)),
        "valid_dead_letters": len(set(letters) - workload.invalid_values),
        "logged_ids_or_texts": log.count(MARKER),
    }
    counts = {
        "valid_records": len(workload.records),
        "erased_ids": report.id_count,
        "invalid_messages": len(workload.invalid_values),
        "redelivered_invalid_messages": len(letters) - len(set(letters)),
        "assignments": log.count(": got "),
    }
    return violations, counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=180, help="duration of the faults")
    parser.add_argument("--consumers", type=int, default=2)
    parser.add_argument("--record-rate", type=int, default=1000, help="messages a second")
    parser.add_argument("--erasure-rate", type=int, default=100, help="messages a second")
    arguments = parser.parse_args()
    kafka, stop = MockKafka(["records", "erasures", "dead"]), threading.Event()
    workload = Workload(kafka, arguments.seed)
    with (
        tempfile.TemporaryDirectory(prefix="expunge-consumer-") as directory,
        TemporaryCluster(Path(directory, "cluster"), CONFIG, metadata="etcd") as cluster,
        cluster.create_client() as client,
        ThreadPoolExecutor(1) as executor,
    ):
        log_path = Path(directory, "consumer.log")
        with contextlib.closing(ConsumerGroup(kafka, cluster, log_path, arguments.consumers)) as group:
            load = executor.submit(workload.send_until_stopped, arguments.record_rate, arguments.erasure_rate, stop)
            try:
                faults = inject_faults(group, cluster, arguments.seconds, arguments.seed)
            finally:
                stop.set()
            load.result()
            for kind in ("records", "erasures"):
                kafka.wait_until_committed(f"expunge-{kind}", [kind], SETTLE_TIMEOUT_SECONDS)
        violations, counts = check_outcome(workload, client, kafka, log := log_path.read_text())
    violations["unexpected_exits"] = group.unexpected_exit_count
    print(json.dumps({"faults": faults, "counts": counts, "violations": violations}, indent=2))
    if any(violations.values()):
        print(log, file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
