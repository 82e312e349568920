"""The mock cluster has no open transactions, so a stub reports what librdkafka's fetcher does behind one."""

import threading
import time
from unittest.mock import Mock

import pytest
from confluent_kafka import KafkaError

from expunge.consumer import lag
from expunge.consumer.settings import ConsumerSettings

SETTINGS = ConsumerSettings({"erasures": ("erasures",)}, "dead", "group", {"bootstrap.servers": "127.0.0.1:1"}, 1)
LAST_STABLE_OFFSET = 5


@pytest.mark.parametrize("hidden_count", [0, 3])
def test_lag_counts_the_messages_behind_an_open_transaction(monkeypatch, hidden_count):
    end_event = Mock(topic=lambda: "erasures", partition=lambda: 0, offset=lambda: LAST_STABLE_OFFSET)
    end_event.error.return_value, end_event.timestamp.return_value = KafkaError(KafkaError._PARTITION_EOF), (0, -1)
    consumer = Mock(poll=lambda _: end_event)
    consumer.get_watermark_offsets.return_value = 0, LAST_STABLE_OFFSET + hidden_count
    monkeypatch.setattr(lag, "Consumer", lambda _: consumer)
    monkeypatch.setattr(lag, "list_partitions", lambda *_: [0])
    probe = lag.LagProbe(SETTINGS, "erasures")
    probe.measure_lag(threading.Event())
    seen_time = time.time()
    result = probe.measure_lag(threading.Event())
    assert (result.committed_until < seen_time, result.message_count) == (hidden_count > 0, hidden_count)


def test_new_partition_is_discovered_within_the_threshold_of_the_lag_alert():
    config = SETTINGS.create_consumer_config("erasures")
    assert config.get("topic.metadata.refresh.interval.ms", 300_000) < 120_000
