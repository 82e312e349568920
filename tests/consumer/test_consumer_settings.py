"""The configuration that the consumer gives to librdkafka."""

import pytest
from confluent_kafka import Consumer

from expunge.consumer.settings import ConsumerSettings


@pytest.mark.parametrize(("session_seconds", "expected_seconds"), [(6, 45), (60, 60), (120, 120)])
def test_default_poll_interval_is_at_least_the_session_timeout(session_seconds, expected_seconds):
    properties = {"bootstrap.servers": "unused", "session.timeout.ms": str(session_seconds * 1000)}
    settings = ConsumerSettings({"erasures": ("erasures",)}, "dead", "group", properties, 1)
    Consumer(settings.create_consumer_config("erasures") | {"bootstrap.servers": ""}).close()
    assert settings.get_max_poll_interval_seconds() == expected_seconds
