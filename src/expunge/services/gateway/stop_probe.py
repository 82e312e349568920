"""Whether this gateway's node may stop now. Callers need no token, so they share the leader's answers."""

import asyncio
import math
import time

import msgspec

from expunge.api import ClusterStatus
from expunge.config import NodeConfig
from expunge.control.status.stop_check import find_stop_blocker
from expunge.errors import ExpungeError
from expunge.services.controller.status_summary import GetStatusSummary
from expunge.services.leader_client import LeaderClient

MAX_ANSWER_AGE_SECONDS = 0.5
STATUS_TIMEOUT_SECONDS = 2


class StopProbe:
    def __init__(self, leader: LeaderClient, node: NodeConfig) -> None:
        self._leader = leader
        self._node = node
        self._lock = asyncio.Lock()
        self._blocker: str | None = None
        self._answer_time = -math.inf

    async def find_blocker(self) -> str | None:
        """Return why the node must keep running, or None."""
        async with self._lock:
            if time.monotonic() > self._answer_time + MAX_ANSWER_AGE_SECONDS:
                self._blocker = await self._fetch_blocker()
                self._answer_time = time.monotonic()
            return self._blocker

    async def _fetch_blocker(self) -> str | None:
        try:
            summary = await self._leader.call(GetStatusSummary(), STATUS_TIMEOUT_SECONDS)
        except ExpungeError:
            return "no leader answers"
        return find_stop_blocker(msgspec.json.decode(summary.status, type=ClusterStatus), self._node)
