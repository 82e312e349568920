"""The Kafka client that reads the topics. Every method blocks, and one thread calls all.

Each offset of a partition becomes part of an item, unless it never held a message for a consumer, like the marker of a
transaction. A committed offset passes only finished items.
"""

import contextlib
import logging
import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple, cast

from confluent_kafka import (
    OFFSET_BEGINNING,
    TIMESTAMP_NOT_AVAILABLE,
    Consumer,
    KafkaError,
    KafkaException,
    Message,
    TopicPartition,
)

from expunge.client.bodies import INGEST_CHUNK_BYTES
from expunge.consumer.offsets import PartitionProgress, Position
from expunge.consumer.settings import ConsumerSettings, MessageKind
from expunge.errors import InvalidInputError, UnavailableError

logger = logging.getLogger(__name__)

# A batch is complete this long after its first message, and a read without any message ends after as long.
BATCH_SECONDS = 0.1
COMMITTED_OFFSET_TIMEOUT_SECONDS = 5


class UnreadableRange(NamedTuple):
    """Messages from `offset` on that the brokers have deleted or damaged."""

    topic: str
    partition: int
    offset: int
    message_count: int
    reason: str


class ReadItem(NamedTuple):
    source: Message | UnreadableRange
    byte_count: int
    progress: PartitionProgress
    key: int


@contextlib.contextmanager
def translate_kafka_errors(action: str) -> Iterator[None]:
    try:
        yield
    except KafkaException as exception:
        error = exception.args[0]
        is_misconfigured = error.code() in (KafkaError._INVALID_ARG, KafkaError.UNKNOWN_TOPIC_OR_PART)
        raise (InvalidInputError if is_misconfigured else UnavailableError)(f"cannot {action}: {error.str()}") from None


def get_message_time(message: Message) -> float | None:
    timestamp_type, milliseconds = message.timestamp()
    return None if timestamp_type == TIMESTAMP_NOT_AVAILABLE or milliseconds < 0 else milliseconds / 1000


def get_location(source: Message | UnreadableRange) -> tuple[str, int, int]:
    """Return the topic, the partition and the offset."""
    if isinstance(source, UnreadableRange):
        return source.topic, source.partition, source.offset
    return cast(tuple[str, int, int], (source.topic(), source.partition(), source.offset()))


def describe_position(source: Message | UnreadableRange) -> str:
    topic, partition, offset = get_location(source)
    return f"offset {offset} of partition {partition} of {topic}"


def list_partitions(consumer: Consumer, topic: str, timeout_seconds: float) -> list[int]:
    with translate_kafka_errors(f"read the partitions of the topic {topic}"):
        metadata = consumer.list_topics(topic, timeout_seconds).topics[topic]
        if metadata.error:
            raise KafkaException(metadata.error)
    return list(metadata.partitions)


def _is_checksum_error(error: KafkaError) -> bool:
    return error.code() == KafkaError._BAD_MSG and "failed CRC32" in error.str()


class TopicReader:
    """One member of the group of `kind`."""

    def __init__(self, settings: ConsumerSettings, kind: MessageKind) -> None:
        self._settings, self._kind = settings, kind
        with translate_kafka_errors("create a Kafka consumer"):
            self._consumer = Consumer(settings.create_consumer_config(kind))
        # Of the assigned partitions that have had an event.
        self._progress: dict[tuple[str, int], PartitionProgress] = {}
        # The first event of a partition, while the brokers do not tell its committed offset.
        self._deferred_event: Message | None = None
        # Set by a revocation, and cleared by the caller.
        self.has_lost_partitions = False

    def join_group(self) -> None:
        topics = list(self._settings.topics[self._kind])
        for topic in (*topics, self._settings.dead_letter_topic):
            list_partitions(self._consumer, topic, self._settings.timeout_seconds)
        self._consumer.subscribe(
            topics,
            on_assign=lambda _, partitions: logger.info("%s: got %d partitions", self._kind, len(partitions)),
            on_revoke=self._forget_partitions,
        )

    def _forget_partitions(self, _: Consumer, partitions: list[TopicPartition]) -> None:
        """Their next owner repeats the unfinished items, which then no longer move an offset."""
        for item in partitions:
            if progress := self._progress.pop((item.topic, item.partition), None):
                progress.is_revoked = self.has_lost_partitions = True

    def read_batch(self, max_item_count: int) -> list[ReadItem]:
        items: list[ReadItem] = []
        byte_count, deadline = 0, time.monotonic() + BATCH_SECONDS
        with translate_kafka_errors(f"read the {self._kind}"):
            while len(items) < max_item_count and byte_count < INGEST_CHUNK_BYTES:
                event, self._deferred_event = self._deferred_event, None
                if event is None and (event := self._consumer.poll(max(deadline - time.monotonic(), 0))) is None:
                    for progress in self._progress.values():
                        if progress.comparison.is_recording:
                            self._repeat_fetch(progress)
                    break
                item_count = len(items)
                self._handle_event(event, items)
                if len(items) > item_count:
                    byte_count += len(event)
                    if not item_count:
                        deadline = time.monotonic() + BATCH_SECONDS
                # Events that yield no item must not prolong the read.
                elif self._deferred_event is not None or time.monotonic() > deadline:
                    break
        return items

    def _handle_event(self, event: Message, items: list[ReadItem]) -> None:
        """Append to `items` what a message, the end of a partition or a corrupt batch shows."""
        if error := event.error():
            if error.code() == KafkaError._MAX_POLL_EXCEEDED:
                return
            # After any other error, librdkafka may have skipped messages.
            if error.code() != KafkaError._PARTITION_EOF and not _is_checksum_error(error):
                raise KafkaException(error)
        topic, partition, offset = get_location(event)
        progress = self._progress.get((topic, partition)) or self._load_progress(topic, partition)
        if progress is None:
            self._deferred_event = event
        elif (offsets := progress.search_range) is not None:
            is_in_batch = error is not None and _is_checksum_error(error) and offset == progress.corrupt_offset
            middle_index = len(offsets) // 2
            self._search_batch_end(progress, offsets[middle_index:] if is_in_batch else offsets[:middle_index], items)
        elif self._confirm_event(progress, event, offset):
            if progress.position.offset < 0:
                progress.position = Position(offset)
            if error and _is_checksum_error(error):
                self._move_position(progress, max(offset, progress.position.offset), items)
                self._handle_corrupt_batch(progress, offset, items)
                return
            if offset != progress.position.offset:
                self._move_position(progress, offset, items)
            if not error:
                leader_epoch = event.leader_epoch()
                key = progress.add_item(Position(offset + 1, -1 if leader_epoch is None else leader_epoch))
                items.append(ReadItem(event, len(event), progress, key))

    def _confirm_event(self, progress: PartitionProgress, event: Message, offset: int) -> bool:
        """Return whether two fetches have shown `event`. If not, it will arrive again."""
        comparison, error = progress.comparison, event.error()
        event_hash = hash((offset, error.code() if error else event.value()))
        if comparison.confirm_event(event_hash):
            return True
        if not comparison.is_recording:
            if error and not _is_checksum_error(error) and offset == progress.position.offset:
                return True  # The end of the partition moves no position.
            comparison.start_recording(self._get_watermarks(progress)[1])
        if comparison.record_event(event_hash, offset, len(event)) or error:
            self._repeat_fetch(progress)
        return False

    def _repeat_fetch(self, progress: PartitionProgress) -> None:
        progress.comparison.is_recording = False
        self._seek(progress, *progress.position)

    def _load_progress(self, topic: str, partition: int) -> PartitionProgress | None:
        """Start at the committed offset, from which messages may have been deleted. A new group has none."""
        try:
            [item] = self._consumer.committed([TopicPartition(topic, partition)], COMMITTED_OFFSET_TIMEOUT_SECONDS)
            if item.error:
                raise KafkaException(item.error)
        except KafkaException as error:
            logger.warning("cannot read the offset of partition %d of %s: %s", partition, topic, error.args[0].str())
            time.sleep(BATCH_SECONDS)
            return None
        progress = PartitionProgress(topic, partition, item.offset if item.offset >= 0 else OFFSET_BEGINNING)
        self._progress[topic, partition] = progress
        return progress

    def _move_position(self, progress: PartitionProgress, offset: int, items: list[ReadItem]) -> None:
        """A gap below the start of the log was deleted. Any other is a marker, or an aborted or compacted message."""
        topic, partition, start_offset = progress.topic, progress.partition, progress.position.offset
        log_start_offset, _ = self._get_watermarks(progress)
        if (count := min(log_start_offset, offset) - start_offset) > 0:
            reason = f"the brokers deleted {count} messages from this offset on before they were read"
            self._add_range(progress, UnreadableRange(topic, partition, start_offset, count, reason), items)
        if progress.position.offset != offset:
            progress.position = Position(offset)

    def _handle_corrupt_batch(self, progress: PartitionProgress, batch_offset: int, items: list[ReadItem]) -> None:
        offset, progress.corrupt_offset = progress.position.offset, batch_offset
        self._search_batch_end(progress, range(offset, max(self._get_watermarks(progress)[1], offset + 1)), items)

    def _search_batch_end(self, progress: PartitionProgress, offsets: range, items: list[ReadItem]) -> None:
        """One of `offsets` is the last of the corrupt batch. librdkafka does not tell which, and may skip more."""
        if len(offsets) > 1:
            progress.search_range = offsets
            self._seek(progress, offsets[len(offsets) // 2])
            return
        progress.search_range, start_offset = None, progress.position.offset
        count = offsets.stop - start_offset
        reason = f"{count} messages from this offset on are in a record batch whose checksum is wrong"
        self._add_range(
            progress, UnreadableRange(progress.topic, progress.partition, start_offset, count, reason), items
        )
        self._seek(progress, offsets.stop)

    def _seek(self, progress: PartitionProgress, offset: int, leader_epoch: int = -1) -> None:
        self._consumer.seek(TopicPartition(progress.topic, progress.partition, offset, leader_epoch=leader_epoch))

    def _get_watermarks(self, progress: PartitionProgress) -> tuple[int, int]:
        """Return the first offset of the log and the one after its last, as of the last fetch."""
        return self._consumer.get_watermark_offsets(TopicPartition(progress.topic, progress.partition), cached=True)

    def _add_range(self, progress: PartitionProgress, source: UnreadableRange, items: list[ReadItem]) -> None:
        items.append(ReadItem(source, 0, progress, progress.add_item(Position(source.offset + source.message_count))))

    def store_offsets(self, finished_items: Iterable[ReadItem]) -> None:
        """Let each partition's offset be committed up to its first unfinished item."""
        for item in finished_items:
            item.progress.finish_item(item.key)
        for (topic, partition), progress in self._progress.items():
            if (position := progress.get_committable_position()) != progress.stored_position and position.offset >= 0:
                progress.stored_position = position
                offset = TopicPartition(topic, partition, position.offset, leader_epoch=position.leader_epoch)
                try:
                    self._consumer.store_offsets(offsets=[offset])
                except KafkaException as error:  # The partition has moved, and its next owner repeats the messages.
                    logger.info("cannot commit partition %d of %s: %s", partition, topic, error.args[0].str())

    def close(self) -> None:
        """Commit the stored offsets, and leave the group."""
        self._consumer.close()
