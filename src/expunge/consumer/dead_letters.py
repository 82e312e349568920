"""The Kafka client that writes the dead letters. Every method blocks."""

import contextlib
from collections.abc import Sequence
from functools import partial
from typing import cast

from confluent_kafka import KafkaError, KafkaException, Message, Producer

from expunge.api import ItemResult
from expunge.consumer.settings import ConsumerSettings
from expunge.consumer.topics import UnreadableRange, get_location, translate_kafka_errors

_Headers = list[tuple[str, str | bytes | None]]
Letter = tuple[Message | UnreadableRange, ItemResult]

DEAD_LETTER_TIMEOUT_SECONDS = 30
MAX_REASON_LENGTH = 1000


class DeadLetterWriter:
    """A dead letter has the key, the value and the headers of its message. Neither they nor a reason are logged."""

    def __init__(self, settings: ConsumerSettings) -> None:
        self._topic = settings.dead_letter_topic
        with translate_kafka_errors("create a Kafka producer"):
            self._producer = Producer(settings.create_producer_config())

    def write_letters(self, letters: Sequence[Letter]) -> None:
        """Return once the brokers have every letter, or raise UnavailableError."""
        with translate_kafka_errors(f"write to the dead-letter topic {self._topic}"):
            oversized_letters = self._produce_letters(letters, includes_content=True)
            if len(letters) == 1:
                # The position of a message that is too large for the topic still lets an operator find it.
                self._produce_letters(oversized_letters, includes_content=False)
            elif oversized_letters:
                # A topic's limit applies to a whole batch, so each of these letters may fit alone.
                middle_index = len(oversized_letters) // 2
                self.write_letters(oversized_letters[:middle_index])
                self.write_letters(oversized_letters[middle_index:])

    def _produce_letters(self, letters: Sequence[Letter], *, includes_content: bool) -> list[Letter]:
        """Return the letters that are too large."""
        errors: dict[int, KafkaError | None] = {}
        for index, (source, result) in enumerate(letters):
            message = source if includes_content and not isinstance(source, UnreadableRange) else None
            key, value = (None, None) if message is None else (message.key(), message.value())
            headers = _create_headers(source, result, message)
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


def _create_headers(source: Message | UnreadableRange, result: ItemResult, content: Message | None) -> _Headers:
    topic, partition, offset = get_location(source)
    fields = {
        "expunge-reason": (result.reason or "")[:MAX_REASON_LENGTH],
        "expunge-field": result.field and result.field[:MAX_REASON_LENGTH],
        "expunge-topic": topic,
        "expunge-partition": partition,
        "expunge-offset": offset,
        "expunge-timestamp": None if isinstance(source, UnreadableRange) else source.timestamp()[1],
        "expunge-content-omitted": "true" if content is None else None,
    }
    original_headers: _Headers = []
    with contextlib.suppress(SystemError, UnicodeDecodeError):  # The library cannot return a name that is not UTF-8.
        original_headers = [] if content is None else cast(_Headers, content.headers() or [])
    headers = [item for item in original_headers if item[0] not in fields]
    return [*headers, *((name, str(value)) for name, value in fields.items() if value is not None)]
