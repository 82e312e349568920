"""`expunge consume` between librdkafka's mock cluster and a real or an imitated gateway."""

import asyncio
import contextlib
import json
import signal
import socket
import time

import pytest
from confluent_kafka import KafkaError

from benchmarks.harness.kafka import MockKafka, read_consumer_metrics, start_consumer
from expunge.api import ItemResult
from expunge.consumer.dead_letters import DeadLetterWriter
from expunge.consumer.settings import ConsumerSettings, read_properties
from expunge.consumer.topics import TopicReader
from expunge.errors import InvalidInputError
from tests.support.fake_cluster import TOKEN, FakeServer, create_erasure_reply, create_error_reply, create_reply
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until

TOPIC_FLAGS = ["--records-topic", "records", "--erasures-topic", "erasures", "--dead-letter-topic", "dead"]


def encode_record(user_id, **fields):
    return json.dumps({"user_id": user_id, "text": "private words", "label": 1} | fields).encode()


@pytest.fixture
def kafka():
    return MockKafka(["records", "erasures", "dead"])


@pytest.fixture
def run_consumer(kafka, tmp_path):
    @contextlib.contextmanager
    def run_process(gateway_urls, token, *flags):
        process = start_consumer(kafka, gateway_urls, token, [*TOPIC_FLAGS, *flags], tmp_path / "consumer.log")
        try:
            yield process
        finally:
            process.kill()
            process.wait()

    return run_process


def test_valid_messages_are_applied_once_and_invalid_ones_are_dead_lettered(
    start_cluster, kafka, run_consumer, tmp_path
):
    cluster = start_cluster(create_config(), node_count=1)
    description, created_at = cluster.read_description(), int(time.time()) - 3600
    invalid_records = [encode_record("secret-0", label=2), b"private words", None, encode_record("secret-1", secret=1)]
    kafka.send_messages("records", [encode_record(f"secret-{index}") for index in range(6)] * 2)
    kafka.send_messages("records", invalid_records, key=b"secret-key", headers={"trace": "t1"}, partition=1)
    erasures = [b'{"user_id": "secret-0", "reference": "T-1"}', b'{"user_ids": ["secret-1", "7.0"]}']
    kafka.send_messages("erasures", erasures, timestamp=created_at * 1000, partition=0)
    # The second group receives every message again.
    for group in ("first", "second"):
        with run_consumer(description.gateway_urls, description.token, "--group", group) as process:
            for kind in ("records", "erasures"):
                kafka.wait_until_committed(f"{group}-{kind}", [kind])
            process.terminate()
            assert process.wait(WAIT_SECONDS) == 0

    with cluster.create_client() as client:
        assert client.wait_until_settled(WAIT_SECONDS).record_count == 4
        preview = client.preview_erasure([f"secret-{index}" for index in range(6)])
        assert (preview.matched_records, preview.is_already_erased[:3]) == ([0, 0, 1, 1, 1, 1], [True, True, False])
        erasure = client.erase(["secret-0"])
        assert (erasure.requested_at.timestamp(), erasure.reference) == (created_at, "T-1")
    letters = {letter.value(): letter for letter in kafka.read_messages("dead")}
    assert letters.keys() == {*invalid_records, erasures[1]}
    headers = dict(letters[invalid_records[0]].headers())
    assert (letters[invalid_records[0]].key(), headers["trace"]) == (b"secret-key", b"t1")
    assert [headers[f"expunge-{name}"] for name in ("topic", "partition", "field")] == [b"records", b"1", b"label"]
    assert b"1 of 2 items are invalid" in dict(letters[erasures[1]].headers())["expunge-reason"]
    log = (tmp_path / "consumer.log").read_text()
    assert "dead-lettered" in log
    assert [word for word in ("secret", "private") if word in log] == []


async def test_erasure_passes_records_that_wait_for_capacity_and_their_lag_is_reported(kafka, run_consumer):
    has_capacity = False

    async def answer_request(request):
        if request.path == "/v1/erasures":
            erasure = json.loads(create_erasure_reply("acknowledged").body)
            return create_reply({"erasure": erasure, "user_ids": [{"status": "accepted"}], "records": []})
        if not has_capacity:
            return create_error_reply(429, "overloaded", retry_after_seconds=1)
        items = [{"status": "accepted"}] * len(request.decode_body()["records"])
        return create_reply({"accepted": len(items), "suppressed": 0, "undated": 0, "batch_number": 1, "items": items})

    def check_consumer(port):
        nonlocal has_capacity
        wait_until(lambda: len(gateway.requests) >= 2)
        kafka.send_messages("erasures", [b'{"user_id": "u0"}'])
        kafka.wait_until_committed("expunge-erasures", ["erasures"])
        metrics = read_consumer_metrics(port)
        assert metrics["lag_seconds", "records"] > 600 > metrics["lag_seconds", "erasures"]
        assert metrics["lag_messages", "records"] == kafka.count_uncommitted("expunge-records", ["records"]) == 20
        assert metrics["messages_total", "erasures", "accepted"] == 1
        has_capacity = True
        wait_until(lambda: read_consumer_metrics(port)["lag_seconds", "records"] < 600)
        assert (kafka.count_uncommitted("expunge-records", ["records"]), kafka.read_messages("dead")) == (0, [])

    gateway = FakeServer(answer_request)
    await gateway.start()
    kafka.send_messages("records", [encode_record("u1")] * 20, timestamp=int(time.time() - 600) * 1000)
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    try:
        with run_consumer([gateway.url], TOKEN, "--metrics-port", port):
            await asyncio.to_thread(check_consumer, port)
    finally:
        await gateway.stop()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, None])
async def test_consumer_that_ends_before_a_reply_commits_nothing(kafka, run_consumer, signal_number):
    """Without a signal, the gateway refuses the token."""
    has_request = asyncio.Event()

    async def answer_request(request):
        has_request.set()
        return create_error_reply(503, "unavailable") if signal_number else create_error_reply(403, "forbidden")

    gateway = FakeServer(answer_request)
    await gateway.start()
    kafka.send_messages("erasures", [b'{"user_id": "u0"}'])
    try:
        with run_consumer([gateway.url], TOKEN) as process:
            await asyncio.wait_for(has_request.wait(), WAIT_SECONDS)
            if signal_number:
                process.send_signal(signal_number)
            assert await asyncio.to_thread(process.wait, WAIT_SECONDS) == (0 if signal_number else 1)
    finally:
        await gateway.stop()
    assert (kafka.count_uncommitted("expunge-erasures", ["erasures"]), kafka.read_messages("dead")) == (1, [])


def test_message_that_is_too_large_for_the_dead_letter_topic_leaves_its_position(kafka):
    kafka.send_messages("records", [b"small", b"x" * 5000], partition=0)
    properties = {"bootstrap.servers": kafka.brokers, "message.max.bytes": "2000"}
    writer = DeadLetterWriter(ConsumerSettings({"records": ("records",)}, "dead", "group", properties, 1))
    writer.write_letters([(message, ItemResult("invalid", "malformed")) for message in kafka.read_messages("records")])
    letters = {dict(letter.headers())["expunge-offset"]: letter for letter in kafka.read_messages("dead")}
    assert {offset: letter.value() for offset, letter in letters.items()} == {b"0": b"small", b"1": None}
    assert dict(letters[b"1"].headers())["expunge-content-omitted"] == b"true"


def test_letters_that_are_too_large_only_as_a_batch_keep_their_content(kafka):
    class LimitedProducer:
        """Refuses each flush of over 3 letters, as a broker refuses a whole batch."""

        def __init__(self):
            self.queued_letters, self.values = [], []

        def produce(self, topic, value, key, headers, on_delivery):
            self.queued_letters.append((value, on_delivery))

        def flush(self, timeout_seconds):
            letters, self.queued_letters = self.queued_letters, []
            for value, on_delivery in letters:
                on_delivery(KafkaError(KafkaError.MSG_SIZE_TOO_LARGE) if len(letters) > 3 else None, None)
                self.values += [] if len(letters) > 3 else [value]

    kafka.send_messages("records", values := [b"%d" % index for index in range(20)], partition=0)
    settings = ConsumerSettings({"records": ("records",)}, "dead", "group", {"bootstrap.servers": kafka.brokers}, 1)
    writer = DeadLetterWriter(settings)
    writer._producer = producer = LimitedProducer()
    writer.write_letters([(message, ItemResult("invalid", "malformed")) for message in kafka.read_messages("records")])
    assert producer.values == values


def test_missing_topic_is_named(kafka):
    settings = ConsumerSettings(
        {"erasures": ("erasures",)}, "absent", "group", {"bootstrap.servers": kafka.brokers}, 60
    )
    reader = TopicReader(settings, "erasures")
    with contextlib.closing(reader), pytest.raises(InvalidInputError, match="the topic absent"):
        reader.join_group()


@pytest.mark.parametrize(
    ("topics", "properties", "expected_message"),
    [
        ({}, {"bootstrap.servers": "b"}, "give --records-topic"),
        ({"records": ("dead",)}, {"bootstrap.servers": "b"}, "named once"),
        ({"records": ("a",), "erasures": ("a",)}, {"bootstrap.servers": "b"}, "named once"),
        ({"records": ("a",)}, {}, "give --brokers"),
        ({"records": ("a",)}, {"bootstrap.servers": "b", "auto.offset.reset": "latest"}, "must not set auto.offset"),
        ({"records": ("a",)}, {"bootstrap.servers": "b", "check.crcs": "false"}, "must not set check.crcs"),
    ],
)
def test_settings_that_could_lose_messages_are_refused(topics, properties, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        ConsumerSettings(topics, "dead", "group", properties, 1)


def test_properties_file_is_read_without_quoting_a_password(tmp_path):
    (path := tmp_path / "kafka.properties").write_text("\ufeff# comment\r\n\r\nsasl.password = a=b#c\r\n")
    assert read_properties(path) == {"sasl.password": "a=b#c"}
    path.write_text("a=b\nsasl.password hunter2\n")
    with pytest.raises(InvalidInputError, match=r"^line 2 of \S+ is not of the form name=value$"):
        read_properties(path)
