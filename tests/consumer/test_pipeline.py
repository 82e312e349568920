"""`expunge consume` with messages that are damaged, deleted, slow or unfinished, and an imitated gateway."""

import asyncio
import json
import socket
import struct
import threading
import time

import pytest
from confluent_kafka import OFFSET_INVALID, Consumer, KafkaError, Message, TopicPartition

from benchmarks.harness.kafka import SHORT_SESSION_PROPERTIES, MockKafka, read_consumer_metrics, start_consumer
from expunge.consumer import topics
from expunge.consumer.lag import LagProbe
from expunge.consumer.offsets import PartitionProgress, Position
from expunge.consumer.pipeline import MAX_UNFINISHED_COUNT
from expunge.consumer.settings import ConsumerSettings
from tests.support.fake_cluster import TOKEN, FakeServer, create_erasure_reply, create_error_reply, create_reply
from tests.support.waiting import WAIT_SECONDS, wait_until

MAX_POLL_INTERVAL_SECONDS = 6


class Harness:
    """The gateway's attributes select its faults. An erasure's id is its first user's."""

    def __init__(self, directory):
        self.kafka = MockKafka(["records", "erasures", "dead"])
        self.gateway = FakeServer(self._answer_request)
        self.erased_user_ids, self.unsearchable_ids = set(), set()
        self.has_archive = self.has_capacity = self.is_available = True
        self.processes, self._directory = [], directory
        with socket.create_server(("127.0.0.1", 0)) as server:
            self.metrics_port = server.getsockname()[1]

    async def _answer_request(self, request):
        body = request.decode_body()
        if not self.is_available or not self.unsearchable_ids.isdisjoint(
            body["user_ids"] if "search" in request.path else ()
        ):
            return create_error_reply(503, "unavailable")
        if not self.has_capacity:
            return create_error_reply(429, "overloaded", retry_after_seconds=1)
        if request.path == "/v1/damaged-id-searches":
            return create_reply({"damaged_ids": []})
        if request.path == "/v1/archive-checks":
            ids = set(body["erasure_ids"])
            archived_ids = ids & self.erased_user_ids if self.has_archive else set()
            return create_reply({"archived_ids": archived_ids, "missing_ids": ids - self.erased_user_ids})
        items = [{"status": "accepted"}] * len(body.get("user_ids") or body["records"])
        if request.path == "/v1/records":
            return create_reply({"accepted": 1, "suppressed": 0, "undated": 0, "batch_number": 1, "items": items})
        self.erased_user_ids.update(body["user_ids"])
        erasure = json.loads(create_erasure_reply("queued", erasure_id=body["user_ids"][0]).body)
        return create_reply({"erasure": erasure, "user_ids": items, "records": [], "needs_id_search": True}, 202)

    def start_consumer(self, kind="erasures", timeout_seconds=WAIT_SECONDS):
        flags = [f"--{kind}-topic={kind}", "--dead-letter-topic=dead", f"--metrics-port={self.metrics_port}"]
        flags.append(f"--timeout-seconds={timeout_seconds}")
        properties = SHORT_SESSION_PROPERTIES | {"max.poll.interval.ms": MAX_POLL_INTERVAL_SECONDS * 1000}
        log_path = self._directory / "consumer.log"
        self.processes.append(start_consumer(self.kafka, [self.gateway.url], TOKEN, flags, log_path, properties))
        return self.processes[-1]

    def read_log(self):
        return (self._directory / "consumer.log").read_text()

    def send_erasure(self, user_id, partition=0, padding=b"", **options):
        value = json.dumps({"user_id": user_id, "reference": user_id}).encode() + padding
        self.kafka.send_messages("erasures", [value], partition=partition, **options)

    def count_uncommitted(self):
        return self.kafka.count_uncommitted("expunge-erasures", ["erasures"])

    def wait_until_committed(self):
        self.kafka.wait_until_committed("expunge-erasures", ["erasures"])

    def list_dead_offsets(self):
        return sorted(int(dict(letter.headers())["expunge-offset"]) for letter in self.kafka.read_messages("dead"))


@pytest.fixture
def harness(tmp_path):
    harness, loop = Harness(tmp_path), asyncio.new_event_loop()
    loop.run_until_complete(harness.gateway.start())
    (thread := threading.Thread(target=loop.run_forever)).start()
    yield harness
    for process in harness.processes:
        process.kill()
        process.wait()
    asyncio.run_coroutine_threadsafe(harness.gateway.stop(), loop).result(WAIT_SECONDS)
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


def store_corrupt_batch(kafka, values):
    """Append a record batch with a wrong checksum to partition 0. Each of `values` has under 50 bytes."""
    records = [bytes([0, 0, 2 * index, 1, 2 * len(value)]) + value + b"\0" for index, value in enumerate(values)]
    body = struct.pack(">ibIhiqqqhii", 0, 2, 0, 0, len(values) - 1, 1000, 1000, -1, -1, -1, len(values))
    body += b"".join(bytes([2 * len(record)]) + record for record in records)
    batch = struct.pack(">qi", 0, len(body)) + body
    # Version 3 of a Produce request.
    request = struct.pack(">hhihhhiih8siii", 0, 3, 1, -1, -1, -1, 30_000, 1, 8, b"erasures", 1, 0, len(batch)) + batch
    metadata = kafka.producer.list_topics("erasures", WAIT_SECONDS)
    leader = metadata.brokers[metadata.topics["erasures"].partitions[0].leader]
    with socket.create_connection((leader.host, leader.port), WAIT_SECONDS) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        assert connection.recv(4096)


def test_corrupt_batch_erases_nobody_and_is_dead_lettered(harness):
    harness.send_erasure("before")
    store_corrupt_batch(harness.kafka, [b'{"user_id": "damaged-%d"}' % index for index in range(3)])
    harness.send_erasure("after")
    harness.start_consumer()
    harness.wait_until_committed()
    assert (harness.erased_user_ids, harness.list_dead_offsets()) == ({"before", "after"}, [1])
    metrics = read_consumer_metrics(harness.metrics_port)
    assert metrics["messages_total", "erasures", "unreadable"] == 3
    assert metrics["last_dead_letter_timestamp_seconds", "erasures", "unreadable"] > time.time() - 3600


class ScriptedConsumer:
    """One partition with the offsets 0 to 9,999. Like librdkafka, it continues after the last reported offset."""

    def __init__(self, corrupt_offsets=(), flipped_offset=None, offset_step=1):
        self._corrupt_offsets, self._flipped_offset, self._offset_step = corrupt_offsets, flipped_offset, offset_step
        self._offset = self.seek_count = 0

    def committed(self, partitions, timeout_seconds):
        return [TopicPartition("erasures", 0, 0)]

    def get_watermark_offsets(self, partition, cached):
        return 0, 10_000

    def seek(self, partition):
        self._offset, self.seek_count = partition.offset, self.seek_count + 1

    def poll(self, timeout_seconds):
        if (offset := self._offset + -self._offset % self._offset_step) >= 10_000:
            return None
        value, error = str(offset).encode(), None
        if offset in self._corrupt_offsets:
            offset, error = self._corrupt_offsets[0], KafkaError(KafkaError._BAD_MSG, "failed CRC32C check")
        elif offset == self._flipped_offset:
            offset, self._flipped_offset = offset ^ 16, None
        self._offset = offset + 1
        return Message("erasures", 0, offset, value=value, error=error)


def read_sources(monkeypatch, consumer):
    """Return the value of each message as an integer, and each unreadable range."""
    monkeypatch.setattr(topics, "Consumer", lambda config: consumer)
    settings = ConsumerSettings({"erasures": ("erasures",)}, "dead", "group", {"bootstrap.servers": "unused"}, 1)
    reader = topics.TopicReader(settings, "erasures")
    sources = [item.source for _ in range(100) for item in reader.read_batch(10_000)]
    return [item if isinstance(item, topics.UnreadableRange) else int(item.value()) for item in sources]


@pytest.mark.parametrize("offsets", [range(1), range(7, 9), range(100, 9000), range(9000, 10_000)], ids=str)
def test_corrupt_batch_of_any_size_takes_few_fetches(monkeypatch, offsets):
    sources = read_sources(monkeypatch, consumer := ScriptedConsumer(corrupt_offsets=offsets))
    unreadable = sources.pop(offsets.start)
    assert (unreadable.offset, unreadable.message_count) == (offsets.start, len(offsets))
    assert sources == [offset for offset in range(10_000) if offset not in offsets]
    # An intact partition takes one seek too, for its second fetch.
    read_sources(monkeypatch, intact_consumer := ScriptedConsumer())
    assert intact_consumer.seek_count == 1
    assert consumer.seek_count - intact_consumer.seek_count <= 16


def test_flipped_bit_in_the_offset_of_a_batch_skips_no_message(monkeypatch):
    assert read_sources(monkeypatch, ScriptedConsumer(flipped_offset=10)) == list(range(10_000))


class ShiftingConsumer(ScriptedConsumer):
    """Batches have 40 messages. In one fetch of the batch at `batch_offset`, its first offset differs by `shift`."""

    def __init__(self, batch_offset, shift, fetch_index, committed_offset):
        super().__init__()
        self._batch_offset, self._shift, self._fetch_index = batch_offset, shift, fetch_index
        self._committed_offset, self._messages, self.fetch_count = committed_offset, [], 0

    def committed(self, partitions, timeout_seconds):
        return [TopicPartition("erasures", 0, self._committed_offset)]

    def seek(self, partition):
        self._offset, self._messages = max(partition.offset, 0), []

    def poll(self, timeout_seconds):
        while not self._messages and self._offset < 10_000:
            start, shift = self._offset - self._offset % 40, 0
            if start == self._batch_offset:
                shift, self.fetch_count = self._shift * (self.fetch_count == self._fetch_index), self.fetch_count + 1
            offsets = [offset for offset in range(start, start + 40) if offset + shift >= self._offset]
            self._messages = [Message("erasures", 0, offset + shift, value=b"%d" % offset) for offset in offsets]
            self._offset = max(self._offset, start + 40 + shift)
        return self._messages.pop(0) if self._messages else None


@pytest.mark.parametrize("committed_offset", [0, OFFSET_INVALID])
@pytest.mark.parametrize("fetch_index", [0, 1])
@pytest.mark.parametrize(("batch_offset", "shift"), [(80, -16), (80, -64), (80, 128), (0, 64), (9960, -8)])
def test_damaged_first_offset_of_a_batch_skips_no_message(
    monkeypatch, batch_offset, shift, fetch_index, committed_offset
):
    consumer = ShiftingConsumer(batch_offset, shift, fetch_index, committed_offset)
    assert read_sources(monkeypatch, consumer) == list(range(10_000))
    assert consumer.fetch_count > fetch_index


def test_markers_of_many_transactions_cost_few_fetches(monkeypatch):
    assert read_sources(monkeypatch, consumer := ScriptedConsumer(offset_step=2)) == list(range(0, 10_000, 2))
    assert consumer.seek_count < 10


def test_rebalances_in_an_outage_of_the_archive_stop_no_later_erasure(harness):
    """Each rebalance reads the held messages again, and two copies exceed MAX_UNFINISHED_COUNT."""
    harness.has_archive = False
    values = [b'{"user_id": "u%d"}' % index for index in range(MAX_UNFINISHED_COUNT * 6 // 10)]
    harness.kafka.send_messages("erasures", values)
    harness.start_consumer()
    wait_until(lambda: len(harness.erased_user_ids) == len(values))
    harness.erased_user_ids = set()
    properties = {"bootstrap.servers": harness.kafka.brokers, "group.id": "expunge-erasures"}
    other_member = Consumer(properties | SHORT_SESSION_PROPERTIES | {"enable.auto.commit": False})
    other_member.subscribe(["erasures"])
    wait_until(lambda: [other_member.poll(0.1), other_member.assignment()][1])
    other_member.close()
    wait_until(lambda: harness.read_log().count("got 4 partitions") >= 2)
    wait_until(lambda: len(harness.erased_user_ids) == len(values))  # The second copy has been read.
    harness.send_erasure("later")
    wait_until(lambda: "later" in harness.erased_user_ids)


def test_messages_that_the_brokers_delete_unread_are_reported(harness):
    harness.send_erasure("first")
    process = harness.start_consumer()
    harness.wait_until_committed()
    process.terminate()
    assert process.wait(WAIT_SECONDS) == 0
    # The mock keeps 5 MB of a partition.
    for index in range(12):
        harness.send_erasure(f"u{index}", padding=b" " * 600_000)
    reader = harness.kafka._create_consumer("reader")
    deleted_count = reader.get_watermark_offsets(TopicPartition("erasures", 0), WAIT_SECONDS)[0] - 1
    reader.close()
    assert deleted_count > 0
    harness.start_consumer()
    harness.wait_until_committed()
    assert (len(harness.erased_user_ids), harness.list_dead_offsets()) == (13 - deleted_count, [1])
    assert read_consumer_metrics(harness.metrics_port)["messages_total", "erasures", "unreadable"] == deleted_count


def test_erasure_that_the_archive_lacks_is_not_committed_and_is_repeated_after_its_loss(harness):
    harness.has_archive = False
    harness.send_erasure("u0")
    harness.start_consumer()
    wait_until(lambda: sum(request.path == "/v1/archive-checks" for request in harness.gateway.requests) >= 4)
    harness.send_erasure("u1")
    wait_until(lambda: harness.erased_user_ids == {"u0", "u1"})
    assert harness.count_uncommitted() == 2
    harness.erased_user_ids = set()
    harness.has_archive = True
    harness.wait_until_committed()
    assert harness.erased_user_ids == {"u0", "u1"}


def test_unfinished_search_holds_back_only_the_offset_of_its_partition(harness):
    harness.unsearchable_ids = {"stuck"}
    harness.send_erasure("before")
    harness.send_erasure("stuck")
    harness.start_consumer()
    wait_until(lambda: "stuck" in harness.erased_user_ids)
    harness.send_erasure("behind")
    harness.send_erasure("beside", partition=1)
    wait_until(lambda: read_consumer_metrics(harness.metrics_port)["messages_total", "erasures", "accepted"] == 3)
    wait_until(lambda: harness.count_uncommitted() == 2)
    assert harness.erased_user_ids == {"before", "stuck", "behind", "beside"}
    harness.unsearchable_ids = set()
    harness.wait_until_committed()


def test_member_stays_in_its_group_while_a_batch_is_slow(harness):
    harness.has_capacity = False
    harness.kafka.send_messages("records", [b'{"user_id": "u"}'])
    harness.start_consumer("records")
    # The gateway gets at most one attempt a second.
    wait_until(lambda: len(harness.gateway.requests) > MAX_POLL_INTERVAL_SECONDS + 2)
    harness.has_capacity = True
    harness.kafka.wait_until_committed("expunge-records", ["records"])
    assert "MAXPOLL" not in harness.read_log()


def test_member_that_the_cluster_does_not_answer_leaves_its_group(harness):
    harness.is_available = False
    harness.send_erasure("u0")
    harness.start_consumer(timeout_seconds=5)
    wait_until(lambda: "MAXPOLL" in harness.read_log())
    harness.is_available = True
    harness.wait_until_committed()
    assert harness.erased_user_ids == {"u0"}


def test_lag_grows_behind_a_message_with_a_future_time(harness):
    harness.send_erasure("skewed", timestamp=int(time.time() + 3600) * 1000)
    properties = {"bootstrap.servers": harness.kafka.brokers}
    probe = LagProbe(ConsumerSettings({"erasures": ("erasures",)}, "dead", "group", properties, 1), "erasures")
    probe.measure_lag(stop := threading.Event())
    seen_time = time.time()
    harness.send_erasure("later")
    lag = probe.measure_lag(stop)
    stop.set()
    probe.check_until_stopped(stop)
    assert (lag.committed_until <= seen_time, lag.message_count) == (True, 2)


def test_offset_passes_only_finished_items():
    progress = PartitionProgress("topic", 0, 5)
    keys = [progress.add_item(Position(offset + 1, 3)) for offset in range(5, 9)]
    positions = []
    for index in (2, 0, 1, 3):
        progress.finish_item(keys[index])
        positions.append(progress.get_committable_position())
    assert positions == [(5, -1), (6, 3), (8, 3), (9, 3)]
