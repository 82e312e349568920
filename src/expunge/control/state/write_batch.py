"""The durable part of the control state, as keys and values, and the changes that await the next commit."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import TypeVar

import msgspec

Value = TypeVar("Value")


@dataclass(frozen=True)
class Changes:
    """The content of one commit. A value of None deletes its key."""

    state: dict[str, bytes | None]
    # Keys that predictors read from the metadata store.
    serving: dict[str, bytes | None]

    def __bool__(self) -> bool:
        return bool(self.state or self.serving)


class WriteBatch:
    def __init__(self) -> None:
        self._state: dict[str, object] = {}
        self._serving: dict[str, object] = {}

    def save(self, key: str, value: object) -> None:
        """Commit `value` as it stands at the end of the iteration, or delete `key` if it is None."""
        self._state[key] = value

    def publish(self, key: str, value: object) -> None:
        """Like `save`, for a key that predictors read."""
        self._serving[key] = value

    def count_changes(self) -> int:
        return len(self._state)

    def has_changes(self) -> bool:
        return bool(self._state or self._serving)

    def take_changes(self) -> Changes:
        changes = Changes(_encode_values(self._state), _encode_values(self._serving))
        self._state, self._serving = {}, {}
        return changes


def _encode_values(values: Mapping[str, object]) -> dict[str, bytes | None]:
    return {key: None if value is None else msgspec.msgpack.encode(value) for key, value in values.items()}


def load_values(stored: Mapping[str, bytes], prefix: str, value_type: type[Value]) -> Iterator[Value]:
    decoder = msgspec.msgpack.Decoder(value_type)
    return (decoder.decode(data) for key, data in stored.items() if key.startswith(prefix))
