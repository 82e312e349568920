"""The counts of a consumer's messages."""

from collections import Counter
from collections.abc import Iterable
from typing import Literal

import prometheus_client

from expunge.consumer.settings import MessageKind

_DEAD_LETTER_RESULTS = ("invalid", "unreadable")
_VALID_RESULTS = {"records": ("accepted", "suppressed", "expired"), "erasures": ("accepted",)}


class MessageMetrics:
    def __init__(self, kinds: Iterable[MessageKind], registry: prometheus_client.CollectorRegistry) -> None:
        self._message_counter = prometheus_client.Counter(
            "expunge_consumer_messages",
            "Messages that are durable in the cluster, or have a dead letter. Repeats count again.",
            ["kind", "result"],
            registry=registry,
        )
        # The counter shows no increase for a dead letter that precedes the first scrape.
        self._dead_letter_time = prometheus_client.Gauge(
            "expunge_consumer_last_dead_letter_timestamp_seconds",
            "The Unix time of this process's last dead letter, or 0.",
            ["kind", "result"],
            registry=registry,
        )
        # An alert on an increase needs the series before its first message.
        for kind in kinds:
            for result in (*_VALID_RESULTS[kind], *_DEAD_LETTER_RESULTS):
                self._message_counter.labels(kind, result)
            for result in _DEAD_LETTER_RESULTS:
                self._dead_letter_time.labels(kind, result)

    def count_results(self, kind: MessageKind, results: Iterable[str]) -> None:
        for result, count in Counter(results).items():
            self._message_counter.labels(kind, result).inc(count)

    def count_dead_letters(self, kind: MessageKind, result: Literal["invalid", "unreadable"], count: int) -> None:
        self._message_counter.labels(kind, result).inc(count)
        self._dead_letter_time.labels(kind, result).set_to_current_time()
