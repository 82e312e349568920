"""What the dead-letter topic keeps of a user."""

import ctypes
import json
from pathlib import Path

import confluent_kafka
import pytest

from tests.consumer import test_pipeline

harness = test_pipeline.harness


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/dead-letters-keep-erased-data.md")
def test_dead_letter_holds_no_text_by_default(harness):
    harness.kafka.send_messages("records", [json.dumps({"user_id": "u1", "text": "private"}).encode()[:-1]])
    harness.start_consumer("records")
    harness.kafka.wait_until_committed("expunge-records", ["records"])
    (letter,) = harness.kafka.read_messages("dead")
    assert b"private" not in (letter.value() or b"")


def send_with_header_name(brokers, topic, value, header_name):
    """Use librdkafka's C interface, because the Python producer accepts only text as a name."""
    (path,) = (Path(confluent_kafka.__file__).parents[1] / "confluent_kafka.libs").glob("librdkafka*")
    library, size = ctypes.CDLL(str(path)), ctypes.c_size_t
    library.rd_kafka_new.restype = ctypes.c_void_p
    client = ctypes.c_void_p(library.rd_kafka_new(0, None, ctypes.create_string_buffer(512), size(512)))
    library.rd_kafka_brokers_add(client, brokers.encode())
    # The tags are RD_KAFKA_VTYPE_TOPIC, _VALUE, _HEADER and _END.
    assert not library.rd_kafka_producev(client, 1, topic, 4, value, size(len(value)), 9, header_name, b"x", size(1), 0)
    assert not library.rd_kafka_flush(client, 60_000)
    library.rd_kafka_destroy(client)


def test_header_name_that_is_not_utf8_stops_no_consumer(harness):
    send_with_header_name(harness.kafka.brokers, b"records", b"{", "région".encode("latin-1"))
    harness.start_consumer("records")
    harness.kafka.wait_until_committed("expunge-records", ["records"])
    (letter,) = harness.kafka.read_messages("dead")
    assert (letter.value(), dict(letter.headers())["expunge-topic"]) == (b"{", b"records")
