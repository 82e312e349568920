"""Carries the reports of a node's jobs to the leader (`report_batches.py`).

In a large cluster, those that arrive while a call is unanswered share the next. That starts with the reply, or after a
bounded time: a reply follows a commit, so a call that awaited it would always miss the leader's next iteration.
"""

import asyncio
from collections.abc import Callable

from expunge.control.leader.report_batches import ReportJobs
from expunge.errors import ExpungeError, create_error
from expunge.protocol import AnnounceJobEnd, FinishShardJob
from expunge.services.leader_client import LeaderCaller

# With fewer nodes, the wait would cost a slot more than the message costs the leader.
MIN_BATCHED_NODE_COUNT = 16
# The longest wait for a reply. All agents together therefore add at most 1,000 calls a second.
MAX_DELAY_SECONDS_PER_NODE = 0.001


class ReportBatcher:
    def __init__(self, leader: LeaderCaller, count_nodes: Callable[[], int], tasks: asyncio.TaskGroup) -> None:
        self._leader = leader
        self._count_nodes = count_nodes
        self._tasks = tasks
        self._announcements: dict[asyncio.Future[None], AnnounceJobEnd] = {}
        self._results: dict[asyncio.Future[None], FinishShardJob] = {}
        self._is_sending = False

    def forward_report(self, request: AnnounceJobEnd | FinishShardJob) -> asyncio.Future[None]:
        reply: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        if isinstance(request, AnnounceJobEnd):
            self._announcements[reply] = request
        else:
            self._results[reply] = request
        if not self._is_sending:
            self._is_sending = True
            self._tasks.create_task(self._send_batches())
        return reply

    async def _send_batches(self) -> None:
        while replies := [*self._announcements, *self._results]:
            request = ReportJobs(list(self._announcements.values()), list(self._results.values()))
            self._announcements, self._results = {}, {}
            call = self._tasks.create_task(self._send_batch(request, replies))
            if (node_count := self._count_nodes()) >= MIN_BATCHED_NODE_COUNT:
                await asyncio.wait([call], timeout=node_count * MAX_DELAY_SECONDS_PER_NODE)
        self._is_sending = False

    async def _send_batch(self, request: ReportJobs, replies: list[asyncio.Future[None]]) -> None:
        try:
            results = await self._leader.call(request)
        except ExpungeError as error:
            results = [(error.code, str(error))] * len(replies)
        for reply, result in zip(replies, results, strict=True):
            if reply.done():
                continue  # Its caller was cancelled.
            if result is None:
                reply.set_result(None)
            else:
                reply.set_exception(create_error(*result))
