"""Measures a group's lag from its committed offsets, so the measure holds whichever member is stuck, or absent."""

import logging
import threading
import time
from collections import defaultdict, deque
from typing import NamedTuple

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

from expunge.consumer.settings import ConsumerSettings, MessageKind
from expunge.consumer.topics import get_message_time, list_partitions, translate_kafka_errors
from expunge.errors import ExpungeError, UnavailableError

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 5
CHECK_TIMEOUT_SECONDS = 10
# The probe joins no group and commits nothing. It needs only the first message of each partition.
_PROBE_PROPERTIES = {
    "enable.auto.commit": "false",
    "queued.min.messages": 1,
    "max.partition.fetch.bytes": 1024,
    "fetch.wait.max.ms": 10,
    "fetch.queue.backoff.ms": 10,
}


_PartitionKey = tuple[str | None, int | None]


class Lag(NamedTuple):
    # Every message from before this Unix time is committed.
    committed_until: float
    message_count: int


class LagProbe:
    def __init__(self, settings: ConsumerSettings, kind: MessageKind) -> None:
        self._topics = settings.topics[kind]
        self._kind = kind
        with translate_kafka_errors("create a Kafka consumer"):
            self._consumer = Consumer(settings.create_consumer_config(kind) | _PROBE_PROPERTIES)
        self.lag = Lag(time.time(), 0)
        # For each partition with uncommitted messages: each end offset, and the Unix time at which it was first seen.
        self._end_offset_times: defaultdict[_PartitionKey, deque[tuple[int, float]]] = defaultdict(deque)

    def get_lag_seconds(self) -> float:
        """It also grows while the brokers do not answer, since a message may then be waiting."""
        return time.time() - self.lag.committed_until

    def get_message_count(self) -> int:
        return self.lag.message_count

    def check_until_stopped(self, stop: threading.Event) -> None:
        while not stop.is_set():
            try:
                with translate_kafka_errors("read the first uncommitted messages"):
                    self.lag = self.measure_lag(stop)
            except ExpungeError as error:
                if not stop.is_set():
                    logger.warning("the lag of the %s is unknown: %s", self._kind, error)
            stop.wait(CHECK_INTERVAL_SECONDS)
        self._consumer.close()

    def measure_lag(self, stop: threading.Event) -> Lag:
        consumer, committed_until, message_count = self._consumer, time.time(), 0
        pending_partitions: dict[_PartitionKey, TopicPartition] = {
            (topic, index): TopicPartition(topic, index)
            for topic in self._topics
            for index in list_partitions(consumer, topic, CHECK_TIMEOUT_SECONDS)
        }
        deadline = time.monotonic() + CHECK_TIMEOUT_SECONDS
        consumer.incremental_assign(list(pending_partitions.values()))
        try:
            while pending_partitions:
                if time.monotonic() > deadline or stop.is_set():
                    raise UnavailableError(f"{len(pending_partitions)} partitions do not answer")
                if (message := consumer.poll(0.1)) is None:
                    continue
                if (error := message.error()) and error.code() != KafkaError._PARTITION_EOF:
                    raise KafkaException(error)
                if partition := pending_partitions.pop(key := (message.topic(), message.partition()), None):
                    offset = message.offset() or 0
                    _, end_offset = consumer.get_watermark_offsets(partition, cached=True)
                    # An open transaction ends the readable part of a partition before `end_offset`.
                    if error and offset >= end_offset:
                        self._end_offset_times.pop(key, None)
                    else:
                        seen_time = self._record_end_offset(key, offset, end_offset)
                        committed_until = min(committed_until, get_message_time(message) or seen_time, seen_time)
                        message_count += end_offset - offset
                    consumer.incremental_unassign([partition])
        finally:
            consumer.incremental_unassign(list(pending_partitions.values()))
        return Lag(committed_until, message_count)

    def _record_end_offset(self, key: _PartitionKey, offset: int, end_offset: int) -> float:
        """Return when this probe first saw that `offset` exists, which no producer's clock can move to the future."""
        history = self._end_offset_times[key]
        while history and history[0][0] <= offset:
            history.popleft()
        if not history or end_offset > history[-1][0]:
            history.append((end_offset, time.time()))
        return history[0][1]
