"""Carries the polls of a node's trainers, or of its predictors, to the leader in one batch (`poll_batches.py`)."""

import asyncio
import math
import secrets
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from expunge.control.leader.job_batches import MAX_CACHED_BATCH_COUNT, BatchCache, BatchCursor
from expunge.control.leader.poll_batches import BatchReplies, PollPredictors, PollTrainers
from expunge.control.leader.term import POLL_SECONDS
from expunge.errors import ExpungeError, StateChangedError, UnavailableError
from expunge.protocol import JobAssignment, PollVersion
from expunge.services.leader_client import LeaderClient
from expunge.services.pacing import MIN_DELAY_SECONDS, Pacer

# Its sender has given up a poll by this time.
POLL_TIMEOUT_SECONDS = 10
# The processes of a node react to one event at slightly different times, so a batch waits until all have polled. The
# limit grows with the nodes, since only the leader of many has to save messages (journal/decisions/node-agent.md).
GATHER_SECONDS_PER_NODE = 100e-6
MAX_GATHER_SECONDS = 0.01
# A poll that its predictor will soon replace waits for that.
DEFERRAL_SECONDS_PER_NODE = 750e-6
MAX_DEFERRAL_SECONDS = 0.15
# With MAX_DEFERRAL_SECONDS, it is below `NEXT_POLL_TIMEOUT_SECONDS`.
MAX_INTERVAL_SECONDS = 0.05
# The batches of one acknowledgment.
BURST_COUNT = 6
_ASSIGNMENT_DECODER = msgspec.msgpack.Decoder(JobAssignment)


class _HeldPoll(NamedTuple):
    request: Any
    arrival_time: float
    expects_successor: bool


class _SupersededError(Exception):
    """A later batch has the same polls, so this one is not repeated."""


def _expects_successor(poll: PollVersion) -> bool:
    """Return whether the predictor is loading or applying models, and needs no reply before it has finished."""
    awaits_activation = any(version > poll.known_active_version for version in poll.loaded_versions)
    is_healthy = poll.has_lease and not poll.unreadable_keys
    is_busy = poll.known_version > poll.applied_version or poll.known_prefetch_number > poll.loaded_prefetch_number
    return is_healthy and is_busy and not awaits_activation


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
        # The polls of the last batch, whose senders are expected to poll again.
        self._expected_count = 0
        self._gather_timer: asyncio.TimerHandle | None = None
        self._gather_end_time = math.inf
        self._batch_cache = BatchCache(BatchCursor(), {})
        self.node_count = 0

    def count_polls(self) -> int:
        return len(self._polls)

    def hold_poll(self, request: Any, expects_successor: bool = False) -> asyncio.Future[msgspec.Raw]:
        reply: asyncio.Future[msgspec.Raw] = self._loop.create_future()
        self._polls[reply] = _HeldPoll(request, self._loop.time(), expects_successor)
        if len(self._polls) >= self._expected_count and not any(
            poll.expects_successor for poll in self._polls.values()
        ):
            self._schedule_batch()
        elif expects_successor:
            self._gather_polls(min(self.node_count * DEFERRAL_SECONDS_PER_NODE, MAX_DEFERRAL_SECONDS))
        else:
            self._gather_polls(self._get_gather_seconds())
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

    def _get_gather_seconds(self) -> float:
        return min(self.node_count * GATHER_SECONDS_PER_NODE, MAX_GATHER_SECONDS)

    def _gather_polls(self, max_seconds: float) -> None:
        """Schedule the next batch after `max_seconds`, unless it is due sooner."""
        if max_seconds < MIN_DELAY_SECONDS:
            self._schedule_batch()
        elif not self._is_batch_scheduled and self._loop.time() + max_seconds < self._gather_end_time:
            self._cancel_gather_timer()
            self._gather_end_time = self._loop.time() + max_seconds
            self._gather_timer = self._loop.call_later(max_seconds, self._schedule_batch)

    def _cancel_gather_timer(self) -> None:
        if self._gather_timer is not None:
            self._gather_timer.cancel()
        self._gather_timer, self._gather_end_time = None, math.inf

    def _schedule_batch(self) -> None:
        if not self._is_batch_scheduled:
            self._cancel_gather_timer()
            self._is_batch_scheduled = True
            delay_seconds = self._pacer.reserve_start(self._get_interval_seconds(), self._loop.time())
            self._tasks.create_task(self._send_batch(delay_seconds))

    async def _send_batch(self, delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        self._is_batch_scheduled = False
        self._batch_number = number = self._batch_number + 1
        futures: list[asyncio.Future[msgspec.Raw]] = []
        if len((cache := self._batch_cache).batches) > MAX_CACHED_BATCH_COUNT:
            cache = BatchCache(BatchCursor(), {})

        def create_batch() -> PollTrainers | PollPredictors:
            now = self._loop.time()
            if self._polls and next(iter(self._polls.values())).arrival_time < now - POLL_TIMEOUT_SECONDS:
                error = UnavailableError(f"no leader answered within {POLL_TIMEOUT_SECONDS} s")
                self._fail_polls(lambda poll: poll.arrival_time < now - POLL_TIMEOUT_SECONDS, error)
            if number != self._batch_number or not self._polls:
                raise _SupersededError
            futures[:] = self._polls
            self._expected_count = len(futures)
            hold_seconds = max(self._polls[futures[0]].arrival_time + POLL_SECONDS - now, 0)
            polls = [poll.request for poll in self._polls.values()]
            if self._batch_type is PollTrainers:
                return PollTrainers(self._agent_id, hold_seconds, polls, cache.cursor)
            return PollPredictors(self._agent_id, hold_seconds, polls)

        try:
            result = await self._leader.call_with_factory(create_batch, POLL_TIMEOUT_SECONDS)
            self._deliver_replies(futures, self._restore_jobs(result, cache))
        except _SupersededError:
            return
        except ExpungeError as error:
            # A refusal, such as that of a replaced cluster, may take longer than the time between two batches.
            if number == self._batch_number or type(error) is not UnavailableError:
                self._fail_polls(lambda _: True, error)
        if number == self._batch_number and self._polls:
            # The processes that have a reply poll again meanwhile.
            self._gather_polls(max(self._get_gather_seconds(), MIN_DELAY_SECONDS))

    def _restore_jobs(self, result: BatchReplies, cache: BatchCache) -> BatchReplies:
        """`cache` is the one whose cursor the batch stated."""
        if (delta := result.batch_delta) is None:
            return result
        self._batch_cache = cache = cache.apply_delta(delta)
        assignments = (cache.restore_batches(_ASSIGNMENT_DECODER.decode(reply), delta) for reply in result.replies)
        return replace(result, replies=[msgspec.Raw(msgspec.msgpack.encode(item)) for item in assignments])

    def _deliver_replies(self, futures: list[asyncio.Future[msgspec.Raw]], result: BatchReplies) -> None:
        self.node_count = result.node_count
        for future, index in zip(futures, result.reply_indexes, strict=False):
            if index is not None and future in self._polls:
                del self._polls[future]
                future.set_result(result.replies[index])
