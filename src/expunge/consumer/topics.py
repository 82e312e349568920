"""The Kafka clients that read the topics and write the dead letters. Every method blocks."""

import contextlib
import logging
import time
from collections.abc import Iterator, Sequence
from functools import partial
from typing import cast

from confluent_kafka import TIMESTAMP_NOT_AVAILABLE, Consumer, KafkaError, KafkaException, Message, Producer

from expunge.api import MAX_INGEST_RECORDS, ItemResult
from expunge.client.bodies import INGEST_CHUNK_BYTES
from expunge.consumer.settings import ConsumerSettings, MessageKind
from expunge.errors import InvalidInputError, UnavailableError

logger = logging.getLogger(__name__)

_Headers = list[tuple[str, str | bytes | None]]

# A batch is complete this long after its first message, and a read without any message ends after as long.
BATCH_SECONDS = 0.1
DEAD_LETTER_TIMEOUT_SECONDS = 30
MAX_REASON_LENGTH = 1000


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


def describe_position(message: Message) -> str:
    return f"offset {message.offset()} of partition {message.partition()} of {message.topic()}"


def list_partitions(consumer: Consumer, topic: str, timeout_seconds: float) -> list[int]:
    with translate_kafka_errors(f"read the partitions of the topic {topic}"):
        metadata = consumer.list_topics(topic, timeout_seconds).topics[topic]
        if metadata.error:
            raise KafkaException(metadata.error)
    return list(metadata.partitions)


class TopicReader:
    """One member of the group of `kind`."""

    def __init__(self, settings: ConsumerSettings, kind: MessageKind) -> None:
        self._settings, self._kind = settings, kind
        with translate_kafka_errors("create a Kafka consumer"):
            self._consumer = Consumer(settings.create_consumer_config(kind))

    def join_group(self) -> None:
        topics = list(self._settings.topics[self._kind])
        for topic in (*topics, self._settings.dead_letter_topic):
            list_partitions(self._consumer, topic, self._settings.timeout_seconds)
        self._consumer.subscribe(
            topics, on_assign=lambda _, partitions: logger.info("%s: got %d partitions", self._kind, len(partitions))
        )

    def read_batch(self) -> list[Message]:
        messages: list[Message] = []
        byte_count, deadline = 0, time.monotonic() + BATCH_SECONDS
        while len(messages) < MAX_INGEST_RECORDS and byte_count < INGEST_CHUNK_BYTES:
            with translate_kafka_errors(f"read the {self._kind}"):
                if (message := self._consumer.poll(max(deadline - time.monotonic(), 0))) is None:
                    break
                if error := message.error():
                    # After any other error, such as that of a corrupt batch, librdkafka may have skipped messages.
                    if error.code() != KafkaError._MAX_POLL_EXCEEDED:
                        raise KafkaException(error)
                    continue
            if not messages:
                deadline = time.monotonic() + BATCH_SECONDS
            messages.append(message)
            byte_count += len(message)
        return messages

    def store_offsets(self, messages: Sequence[Message]) -> None:
        """Let the offsets after `messages` be committed. Call this only when they and all earlier ones are durable."""
        for message in {(message.topic(), message.partition()): message for message in messages}.values():
            try:
                self._consumer.store_offsets(message)
            except KafkaException as error:  # The partition has moved, and its next owner repeats the messages.
                logger.info("cannot commit %s: %s", describe_position(message), error.args[0].str())

    def close(self) -> None:
        """Commit the stored offsets, and leave the group."""
        self._consumer.close()


class DeadLetterWriter:
    """A dead letter has the key, the value and the headers of its message. Neither they nor a reason are logged."""

    def __init__(self, settings: ConsumerSettings) -> None:
        self._topic = settings.dead_letter_topic
        with translate_kafka_errors("create a Kafka producer"):
            self._producer = Producer(settings.create_producer_config())

    def write_letters(self, letters: Sequence[tuple[Message, ItemResult]]) -> None:
        """Return once the brokers have every letter, or raise UnavailableError."""
        with translate_kafka_errors(f"write to the dead-letter topic {self._topic}"):
            # The position of a message that is too large for the topic still lets an operator find it.
            if oversized_letters := self._produce_letters(letters, includes_content=True):
                self._produce_letters(oversized_letters, includes_content=False)

    def _produce_letters(
        self, letters: Sequence[tuple[Message, ItemResult]], *, includes_content: bool
    ) -> list[tuple[Message, ItemResult]]:
        """Return the letters that are too large."""
        errors: dict[int, KafkaError | None] = {}
        for index, (message, result) in enumerate(letters):
            key, value = (message.key(), message.value()) if includes_content else (None, None)
            headers = _create_headers(message, result, includes_content)
            try:
                callback = partial(_record_error, errors, index)
                self._producer.produce(self._topic, value, key, headers=headers, on_delivery=callback)
            except KafkaException as exception:
                errors[index] = exception.args[0]
        if self._producer.flush(DEAD_LETTER_TIMEOUT_SECONDS):
            raise KafkaException(KafkaError(KafkaError._MSG_TIMED_OUT))
        for error in filter(None, errors.values()):
            if not includes_content or error.code() != KafkaError.MSG_SIZE_TOO_LARGE:
                raise KafkaException(error)
        return [letter for index, letter in enumerate(letters) if errors[index]]


def _record_error(errors: dict[int, KafkaError | None], index: int, error: KafkaError | None, _: Message) -> None:
    errors[index] = error


def _create_headers(message: Message, result: ItemResult, includes_content: bool) -> _Headers:
    fields = {
        "expunge-reason": (result.reason or "")[:MAX_REASON_LENGTH],
        "expunge-field": result.field and result.field[:MAX_REASON_LENGTH],
        "expunge-topic": message.topic(),
        "expunge-partition": message.partition(),
        "expunge-offset": message.offset(),
        "expunge-timestamp": message.timestamp()[1],
        "expunge-content-omitted": None if includes_content else "true",
    }
    original_headers = cast(_Headers, message.headers() or []) if includes_content else []
    headers = [item for item in original_headers if item[0] not in fields]
    return [*headers, *((name, str(value)) for name, value in fields.items() if value is not None)]
