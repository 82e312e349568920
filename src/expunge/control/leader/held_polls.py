"""The long polls that wait for a change, indexed so that an iteration examines only those that it can have affected."""

import heapq
import itertools
from collections.abc import Collection, Hashable, Iterable
from dataclasses import dataclass
from typing import Any

from expunge.control.events import Caller
from expunge.control.leader.poll_batches import PollBatch
from expunge.protocol import Request


@dataclass(slots=True, eq=False)
class HeldPoll:
    request: Request[Any]
    caller: Caller
    expiry_time: float
    # A change of any of these may give the poll a reply.
    topics: Collection[Hashable]
    number: int = 0


class HeldPolls:
    def __init__(self) -> None:
        self._polls: dict[int, HeldPoll] = {}
        # These dictionaries of polls are ordered sets.
        self._due_polls: dict[HeldPoll, None] = {}
        self._by_topic: dict[Hashable, dict[HeldPoll, None]] = {}
        self._by_agent_id: dict[str, HeldPoll] = {}
        # It keeps an answered poll's number until its expiry. The request is freed at once, while it is in the cache.
        self._expiry_heap: list[tuple[float, int]] = []
        self._numbers = itertools.count()

    def __len__(self) -> int:
        return len(self._polls)

    def list_callers(self) -> list[Caller]:
        return [poll.caller for poll in self._polls.values()]

    def add_poll(self, poll: HeldPoll) -> HeldPoll | None:
        """Add `poll` as a due one. Remove and return the batch that it supersedes, if any."""
        superseded = None
        if isinstance(poll.request, PollBatch):
            if superseded := self._by_agent_id.get(poll.request.agent_id):
                self.remove_poll(superseded)
            self._by_agent_id[poll.request.agent_id] = poll
        poll.number = next(self._numbers)
        self._polls[poll.number], self._due_polls[poll] = poll, None
        heapq.heappush(self._expiry_heap, (poll.expiry_time, poll.number))
        for topic in poll.topics:
            self._by_topic.setdefault(topic, {})[poll] = None
        return superseded

    def remove_poll(self, poll: HeldPoll) -> None:
        del self._polls[poll.number]
        self._due_polls.pop(poll, None)
        if isinstance(poll.request, PollBatch):
            del self._by_agent_id[poll.request.agent_id]
        for topic in poll.topics:
            del self._by_topic[topic][poll]
            if not self._by_topic[topic]:
                del self._by_topic[topic]

    def take_due_polls(self, changed_topics: Iterable[Hashable], now: float) -> Iterable[HeldPoll]:
        """Return the polls that are new, expired or have one of `changed_topics`. They stay until `remove_poll`."""
        due_polls, self._due_polls = self._due_polls, {}
        for topic in changed_topics:
            due_polls.update(self._by_topic.get(topic, ()))
        while self._expiry_heap and self._expiry_heap[0][0] <= now:
            if poll := self._polls.get(heapq.heappop(self._expiry_heap)[1]):
                due_polls[poll] = None
        return due_polls
