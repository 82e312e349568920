"""Carries the polls of a node's trainers, or of its predictors, to the leader in one batch (`poll_batches.py`)."""

import asyncio
import secrets
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from expunge.control.leader.poll_batches import BatchReplies, PollPredictors, PollTrainers
from expunge.control.leader.term import POLL_SECONDS
from expunge.errors import ExpungeError, StateChangedError, UnavailableError
from expunge.protocol import PollVersion
from expunge.services.leader_client import LeaderClient
from expunge.services.pacing import MIN_DELAY_SECONDS, Pacer

# Its sender has given up a poll by this time.
POLL_TIMEOUT_SECONDS = 10
# The processes of a node react to one event at slightly different times, so a batch first waits for the others. The
# time grows with the nodes, since only the leader of many has to save messages (journal/decisions/node-agent.md).
GATHER_SECONDS_PER_NODE = 20e-6
MAX_GATHER_SECONDS = 0.005
# With MAX_DEFERRED_INTERVALS, it is below `NEXT_POLL_TIMEOUT_SECONDS`.
MAX_INTERVAL_SECONDS = 0.1
# A poll that its predictor will soon replace waits for that, for this many intervals at most.
MAX_DEFERRED_INTERVALS = 1.5
# The batches of one acknowledgment.
BURST_COUNT = 6


class _HeldPoll(NamedTuple):
    request: Any
    arrival_time: float


class _SupersededError(Exception):
    """A later batch has the same polls, so this one is not repeated."""


def _expects_successor(poll: PollVersion) -> bool:
    """Return whether the predictor is loading or applying a version, and needs no reply before it has finished."""
    awaits_activation = any(version > poll.known_active_version for version in poll.loaded_versions)
    is_healthy = poll.has_lease and not poll.unreadable_keys
    return is_healthy and poll.known_version > poll.applied_version and not awaits_activation


class PollBatcher:
    def __init__(
        self,
        leader: LeaderClient,
        batch_type: type[PollTrainers | PollPredictors],
        max_cluster_rate: float,
        tasks: asyncio.TaskGroup,
    ) -> None:
        """All agents together send `max_cluster_rate` batches a second at most, apart from bursts."""
        self._leader = leader
        self._batch_type = batch_type
        self._max_cluster_rate = max_cluster_rate
        self._tasks = tasks
        self._agent_id = secrets.token_hex(8)
        self._loop = asyncio.get_running_loop()
        self._pacer = Pacer(BURST_COUNT)
        # By the future of its reply, oldest first.
        self._polls: dict[asyncio.Future[msgspec.Raw], _HeldPoll] = {}
        self._batch_number = 0
        self._is_batch_scheduled = False
        self._deferral: asyncio.TimerHandle | None = None
        self.node_count = 0

    def count_polls(self) -> int:
        return len(self._polls)

    def hold_poll(self, request: Any, may_defer: bool = False) -> asyncio.Future[msgspec.Raw]:
        reply: asyncio.Future[msgspec.Raw] = self._loop.create_future()
        self._polls[reply] = _HeldPoll(request, self._loop.time())
        defer_seconds = MAX_DEFERRED_INTERVALS * self._get_interval_seconds()
        if not may_defer or defer_seconds < MAX_GATHER_SECONDS:
            self._schedule_batch()
        elif self._deferral is None:
            self._deferral = self._loop.call_later(defer_seconds, self._schedule_batch)
        return reply

    def hold_version_poll(self, request: PollVersion) -> asyncio.Future[msgspec.Raw]:
        self.drop_version_polls(request.predictor_id, request.number)
        return self.hold_poll(request, _expects_successor(request))

    def drop_version_polls(self, predictor_id: str, end_number: float) -> None:
        """The predictor ignores the replies to its polls before `end_number`."""
        self._fail_polls(
            lambda poll: poll.request.predictor_id == predictor_id and poll.request.number < end_number,
            StateChangedError("the predictor has abandoned this poll"),
        )

    def _fail_polls(self, is_selected: Callable[[_HeldPoll], bool], error: ExpungeError) -> None:
        for reply in [reply for reply, poll in self._polls.items() if is_selected(poll)]:
            del self._polls[reply]
            reply.set_exception(type(error)(str(error)))

    def _get_interval_seconds(self) -> float:
        return min(self.node_count / self._max_cluster_rate, MAX_INTERVAL_SECONDS)

    def _schedule_batch(self, min_delay_seconds: float = 0) -> None:
        if self._is_batch_scheduled:
            return
        self._is_batch_scheduled = True
        delay_seconds = max(
            min_delay_seconds,
            min(self.node_count * GATHER_SECONDS_PER_NODE, MAX_GATHER_SECONDS),
            self._pacer.reserve_start(self._get_interval_seconds(), self._loop.time()),
        )
        self._tasks.create_task(self._send_batch(delay_seconds if delay_seconds >= MIN_DELAY_SECONDS else 0))

    async def _send_batch(self, delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        if self._deferral is not None:
            self._deferral.cancel()
        self._is_batch_scheduled, self._deferral = False, None
        self._batch_number = number = self._batch_number + 1
        futures: list[asyncio.Future[msgspec.Raw]] = []

        def create_batch() -> PollTrainers | PollPredictors:
            now = self._loop.time()
            if self._polls and next(iter(self._polls.values())).arrival_time < now - POLL_TIMEOUT_SECONDS:
                error = UnavailableError(f"no leader answered within {POLL_TIMEOUT_SECONDS} s")
                self._fail_polls(lambda poll: poll.arrival_time < now - POLL_TIMEOUT_SECONDS, error)
            if number != self._batch_number or not self._polls:
                raise _SupersededError
            futures[:] = self._polls
            hold_seconds = max(self._polls[futures[0]].arrival_time + POLL_SECONDS - now, 0)
            return self._batch_type(self._agent_id, hold_seconds, [poll.request for poll in self._polls.values()])

        try:
            self._deliver_replies(futures, await self._leader.call_with_factory(create_batch, POLL_TIMEOUT_SECONDS))
        except _SupersededError:
            return
        except ExpungeError as error:
            # A refusal, such as that of a replaced cluster, may take longer than the time between two batches.
            if number == self._batch_number or type(error) is not UnavailableError:
                self._fail_polls(lambda _: True, error)
        if number == self._batch_number and self._polls:
            self._schedule_batch(MIN_DELAY_SECONDS)  # The processes that have a reply poll again meanwhile.

    def _deliver_replies(self, futures: list[asyncio.Future[msgspec.Raw]], result: BatchReplies) -> None:
        self.node_count = result.node_count
        for future, index in zip(futures, result.reply_indexes, strict=False):
            if index is not None and future in self._polls:
                del self._polls[future]
                future.set_result(result.replies[index])
