"""librdkafka's mock cluster, and `expunge consume` as a subprocess.

The mock speaks Kafka's protocol on loopback, consumer groups included. It has no disk and no replication, gives each
topic four partitions, and keeps the last 5 MB of each.
"""

import os
import subprocess
import time
import urllib.request
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Message, Producer, TopicPartition
from prometheus_client.parser import text_string_to_metric_families

from expunge.cluster.temporary import EXPUNGE_COMMAND

PARTITION_COUNT = 4
TIMEOUT_SECONDS = 60
# A rebalance of the mock lasts nearly the whole session timeout.
SHORT_SESSION_PROPERTIES = {"session.timeout.ms": 3000, "heartbeat.interval.ms": 300}


class MockKafka:
    """The brokers are threads of `producer`, and live as long as this object."""

    def __init__(self, topics: Sequence[str] = ()) -> None:
        self.producer = Producer({"test.mock.num.brokers": 3, "log_level": 3, "queue.buffering.max.messages": 0})
        brokers = self.producer.list_topics(timeout=TIMEOUT_SECONDS).brokers.values()
        self.brokers = ",".join(f"{broker.host}:{broker.port}" for broker in brokers)
        self.create_topics(topics)

    def create_topics(self, topics: Sequence[str]) -> None:
        for topic in topics:
            self.producer.list_topics(topic, TIMEOUT_SECONDS)

    def send_messages(self, topic: str, values: Sequence[bytes | None], **options: Any) -> None:
        for value in values:
            self.producer.produce(topic, value, **options)
        self.flush_messages()

    def flush_messages(self) -> None:
        if pending_count := self.producer.flush(TIMEOUT_SECONDS):
            raise TimeoutError(f"the mock cluster has not confirmed all messages: {pending_count=}")

    def read_messages(self, topic: str) -> list[Message]:
        consumer, messages, finished_count = self._create_consumer("reader"), [], 0
        try:
            consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING) for index in range(PARTITION_COUNT)])
            while finished_count < PARTITION_COUNT:
                if (error := (message := consumer.poll(TIMEOUT_SECONDS)).error()) is None:
                    messages.append(message)
                elif error.code() == KafkaError._PARTITION_EOF:
                    finished_count += 1
                else:
                    raise RuntimeError(f"cannot read {topic=}: {error}")
            return messages
        finally:
            consumer.close()

    def count_uncommitted(self, group: str, topics: Sequence[str]) -> int:
        consumer = self._create_consumer(group)
        try:
            partitions = [TopicPartition(topic, index) for topic in topics for index in range(PARTITION_COUNT)]
            return sum(
                consumer.get_watermark_offsets(partition, TIMEOUT_SECONDS)[1] - max(partition.offset, 0)
                for partition in consumer.committed(partitions, TIMEOUT_SECONDS)
            )
        finally:
            consumer.close()

    def wait_until_committed(self, group: str, topics: Sequence[str], timeout_seconds: float = 120) -> None:
        deadline = time.monotonic() + timeout_seconds
        while uncommitted_count := self.count_uncommitted(group, topics):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{group=} has not committed all messages: {uncommitted_count=}, {timeout_seconds=}")
            time.sleep(0.2)

    def _create_consumer(self, group: str) -> Consumer:
        properties = {"enable.auto.commit": False, "enable.partition.eof": True, "fetch.wait.max.ms": 10}
        return Consumer({"bootstrap.servers": self.brokers, "group.id": group, **properties})


def start_consumer(
    kafka: MockKafka,
    gateway_urls: Sequence[str],
    token: str,
    flags: Sequence[object],
    log_path: Path,
    properties: Mapping[str, object] = SHORT_SESSION_PROPERTIES,
) -> subprocess.Popen[bytes]:
    """Start `expunge consume` with `flags`, and append its output to `log_path`. The caller ends the process."""
    config_path = log_path.with_suffix(".properties")
    if not config_path.exists():
        config_path.write_text("".join(f"{name}={value}\n" for name, value in properties.items()))
    command = [*EXPUNGE_COMMAND, "consume", "--brokers", kafka.brokers, "--kafka-config", config_path, *flags]
    environment = os.environ | {"EXPUNGE_GATEWAY_URLS": ",".join(gateway_urls), "EXPUNGE_TOKEN": token}
    with log_path.open("ab") as log_file:
        return subprocess.Popen(list(map(str, command)), env=environment, stdout=log_file, stderr=log_file)


def read_consumer_metrics(port: int) -> dict[tuple[str, ...], float]:
    """Return each sample by its name without `expunge_consumer_`, followed by its label values."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}/metrics", timeout=TIMEOUT_SECONDS) as response:
        families = text_string_to_metric_families(response.read().decode())
    return {
        (sample.name.removeprefix("expunge_consumer_"), *sample.labels.values()): sample.value
        for family in families
        for sample in family.samples
    }
