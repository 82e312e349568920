"""Which offset of a partition may be committed, while its messages finish in any order."""

import itertools
from collections import OrderedDict
from typing import NamedTuple

from expunge.consumer.fetch_comparison import FetchComparison


class Position(NamedTuple):
    # Of the next message. Negative until a new group has confirmed its first event.
    offset: int
    # Of the previous message, with which librdkafka detects a truncated log. -1 if it is unknown.
    leader_epoch: int = -1


class PartitionProgress:
    """The state of one assignment of a partition. Its memory grows only with the unfinished items."""

    def __init__(self, topic: str, partition: int, offset: int) -> None:
        self.topic, self.partition = topic, partition
        self.position = Position(offset)
        self.stored_position: Position | None = None
        # The first offset of the last record batch that failed its checksum.
        self.corrupt_offset: int | None = None
        # While that batch's end is searched: the offsets that may be its last. The fetch is at the middle one.
        self.search_range: range | None = None
        self.comparison = FetchComparison()
        self.is_revoked = False
        # The position before each unfinished item. An offset is no key, because it repeats after a reset.
        self._start_positions: OrderedDict[int, Position] = OrderedDict()
        self._keys = itertools.count()

    def add_item(self, end_position: Position) -> int:
        """Return the key of an unfinished item that reaches from `position` to `end_position`."""
        self._start_positions[key := next(self._keys)] = self.position
        self.position = end_position
        return key

    def finish_item(self, key: int) -> None:
        del self._start_positions[key]

    def get_committable_position(self) -> Position:
        return next(iter(self._start_positions.values()), self.position)
