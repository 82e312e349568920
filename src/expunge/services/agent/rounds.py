"""Carries the rounds of a node's predictors to the grantors in one call each.

A batch is sent after all its rounds have started, and its replies are never reused, so each round is what it would have
been alone (I7). Each predictor counts its lease from the start of its own round (I5), so a delay here only shortens it.
"""

import asyncio
from collections.abc import Callable

from expunge.control.quorum.grantor import LeaseReply
from expunge.errors import UnavailableError
from expunge.services.agent.protocol import ForwardRound
from expunge.services.grantor.client import MAX_CLUSTER_ROUNDS_PER_SECOND, GrantorClient
from expunge.services.pacing import MIN_DELAY_SECONDS, Pacer

# The rounds of one switch of versions.
BURST_COUNT = 6
# The predictors pace the rounds for their requests. The agent's own limit is higher, so that it seldom delays those.
RATE_HEADROOM = 1.5


class RoundBatcher:
    def __init__(
        self, grantors: GrantorClient, predictor_count: int, count_nodes: Callable[[], int], tasks: asyncio.TaskGroup
    ) -> None:
        self._grantors = grantors
        self._predictor_count = predictor_count
        self._count_nodes = count_nodes
        self._tasks = tasks
        self._loop = asyncio.get_running_loop()
        self._pacer = Pacer(BURST_COUNT)
        self._rounds: dict[asyncio.Future[list[LeaseReply]], ForwardRound] = {}
        # Set while the batch waits only for more rounds.
        self._gather_timer: asyncio.TimerHandle | None = None

    def forward_round(self, request: ForwardRound) -> asyncio.Future[list[LeaseReply]]:
        reply: asyncio.Future[list[LeaseReply]] = self._loop.create_future()
        self._rounds[reply] = request
        if len(self._rounds) == 1:
            interval_seconds = self._count_nodes() / (RATE_HEADROOM * MAX_CLUSTER_ROUNDS_PER_SECOND)
            if delay_seconds := self._pacer.reserve_start(interval_seconds, self._loop.time()):
                self._loop.call_later(delay_seconds, self._start_batch)
            else:
                self._gather_timer = self._loop.call_later(2 * MIN_DELAY_SECONDS, self._start_batch)
        if self._gather_timer is not None and len(self._rounds) >= self._predictor_count:
            self._gather_timer.cancel()
            self._start_batch()
        return reply

    def _start_batch(self) -> None:
        rounds, self._rounds, self._gather_timer = self._rounds, {}, None
        self._tasks.create_task(self._send_batch(rounds))

    async def _send_batch(self, rounds: dict[asyncio.Future[list[LeaseReply]], ForwardRound]) -> None:
        name_lists = [round_.node_names for round_ in rounds.values()]
        node_names = None if None in name_lists else {name for names in name_lists for name in names or ()}
        results = await self._grantors.collect_batch_replies([item.request for item in rounds.values()], node_names)
        for reply, result in zip(rounds, results, strict=True):
            if isinstance(result, UnavailableError):
                reply.set_exception(result)
            else:
                reply.set_result(result)
