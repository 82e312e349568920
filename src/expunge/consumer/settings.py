"""The consumer's topics, and the configuration of its Kafka clients."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from expunge.errors import InvalidInputError

MessageKind = Literal["records", "erasures"]

# Offsets are committed in the background, but only those that `TopicReader.store_offsets` has stored.
_CONSUMER_PROPERTIES = {
    "enable.auto.commit": "true",
    "enable.auto.offset.store": "false",
    "auto.offset.reset": "earliest",
    # It shows that messages were deleted even if none follows them.
    "enable.partition.eof": "true",
    # A broker sends what its disk holds, and one flipped bit would erase another user.
    "check.crcs": "true",
}
_PRODUCER_PROPERTIES = {"acks": "all", "enable.idempotence": "true"}
_RESERVED_NAMES = {*_CONSUMER_PROPERTIES, *_PRODUCER_PROPERTIES, "group.id", "request.required.acks"}
# Both are shorter than librdkafka's 45 s and 300 s, because a partition without a consumer uses up the deadline.
_SESSION_TIMEOUT_MILLISECONDS = 10_000
# A member stops polling once a request has timed out, after 15 s by default, so it loses its partitions after 60 s.
_MAX_POLL_INTERVAL_MILLISECONDS = 45_000
# librdkafka warns about each property of the other type of client.
_WARNING_LOG_LEVEL, _ERROR_LOG_LEVEL = 4, 3


@dataclass(frozen=True)
class ConsumerSettings:
    # Each kind that is consumed has at least one topic.
    topics: Mapping[MessageKind, tuple[str, ...]]
    dead_letter_topic: str
    group: str
    # Of librdkafka. They may hold passwords.
    properties: Mapping[str, str] = field(repr=False)
    # How long the brokers have to answer at the start.
    timeout_seconds: float

    def __post_init__(self) -> None:
        names = [self.dead_letter_topic, *(name for names in self.topics.values() for name in names)]
        if not self.topics:
            raise InvalidInputError("give --records-topic, --erasures-topic or both")
        if len(set(names)) < len(names):
            raise InvalidInputError(f"each topic must be named once, the dead-letter topic included: {names}")
        if not self.properties.get("bootstrap.servers"):
            raise InvalidInputError("give --brokers, or bootstrap.servers in the file of --kafka-config")
        # The configuration of release 0.8.0 could enable the checksums.
        names = [name for name, value in self.properties.items() if (name, value.lower()) != ("check.crcs", "true")]
        if reserved_names := sorted(_RESERVED_NAMES.intersection(names)):
            raise InvalidInputError(f"--kafka-config must not set {', '.join(reserved_names)}: the consumer does")

    def create_consumer_config(self, kind: MessageKind) -> dict[str, str | int]:
        """Each kind has its own group, so that a rebalance of one does not pause the other."""
        defaults: dict[str, str | int] = {
            "auto.commit.interval.ms": 1000,
            "max.poll.interval.ms": self._get_default_poll_milliseconds(),
            # Each message of a corrupt batch takes one fetch, which may wait for that of an idle partition.
            "fetch.wait.max.ms": 100,
            "log_level": _WARNING_LOG_LEVEL,
            # A new partition is neither read nor measured until the next refresh, by default after 300 s.
            "topic.metadata.refresh.interval.ms": 30_000,
        }
        if self.properties.get("group.protocol") != "consumer":  # With that protocol, the brokers set it.
            defaults["session.timeout.ms"] = _SESSION_TIMEOUT_MILLISECONDS
        return {**defaults, **self.properties, **_CONSUMER_PROPERTIES, "group.id": f"{self.group}-{kind}"}

    def get_max_poll_interval_seconds(self) -> float:
        return self._get_integer("max.poll.interval.ms", self._get_default_poll_milliseconds()) / 1000

    def _get_default_poll_milliseconds(self) -> int:
        """librdkafka refuses a `max.poll.interval.ms` below `session.timeout.ms`."""
        return max(_MAX_POLL_INTERVAL_MILLISECONDS, self._get_integer("session.timeout.ms", 0))

    def _get_integer(self, name: str, default: int) -> int:
        text = self.properties.get(name, "")
        return int(text) if text.isdecimal() else default

    def create_producer_config(self) -> dict[str, str | int]:
        return {"log_level": _ERROR_LOG_LEVEL, **self.properties, **_PRODUCER_PROPERTIES}


def read_properties(path: Path) -> dict[str, str]:
    """Read the lines `name=value` of `path`. An error quotes no line, since that may hold a password."""
    properties = {}
    for number, line in enumerate(path.read_text("utf-8-sig", "replace").splitlines(), 1):
        name, separator, value = line.strip().partition("=")
        if name.startswith("#") or not (name or separator):
            continue
        if not separator:
            raise InvalidInputError(f"line {number} of {path} is not of the form name=value")
        properties[name.strip()] = value.strip()
    return properties
