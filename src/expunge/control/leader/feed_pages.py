"""The leader's part of the erasure feed. It slices the list of changes that the gateways' polls read anyway."""

from expunge.control.machine import ControlMachine
from expunge.protocol import FeedPage, FeedPosition, ReadFeed

# The leader encodes these in about a millisecond.
MAX_PAGE_STATUSES = 2000


def read_feed_page(machine: ControlMachine, start_time: float, request: ReadFeed) -> FeedPage:
    """`start_time` identifies this leader's list, together with its term."""
    erasures, position, head = machine.erasures, request.position, machine.header.ledger_head
    end_index = index = erasures.get_feed_cursor()
    statuses = None
    if position is not None and (position.leader_term, position.start_time) == (machine.leader_term, start_time):
        statuses = erasures.read_feed(position.index, MAX_PAGE_STATUSES)
        index = end_index if statuses is None else position.index + len(statuses)
    oldest_erasure = next(iter(erasures.unfinished.values()), None)
    finished_sequence = head.sequence if oldest_erasure is None else oldest_erasure.sequence - 1
    archived_sequence = machine.archive.sequence if machine.archive.is_shared else 0
    end_position = FeedPosition(machine.leader_term, start_time, index)
    return FeedPage(statuses, end_position, index < end_index, head, finished_sequence, archived_sequence)
