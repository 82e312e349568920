"""Runs version checks: the calls to the leader that admit requests without a token more cheaply than a sync (I7)."""

import asyncio
import logging
from collections.abc import Callable

from expunge.control.lease import Lease
from expunge.errors import ExpungeError
from expunge.protocol import GetVersionBound
from expunge.services.clock import read_lease_clock
from expunge.services.leader_client import LeaderCaller

logger = logging.getLogger(__name__)

MIN_CHECK_INTERVAL_SECONDS = 0.002
MAX_CLUSTER_CHECKS_PER_SECOND = 5000
CHECK_TIMEOUT_SECONDS = 2


class VersionChecker:
    """Runs one check at a time while any is requested. A failed check is not repeated, because a sync replaces it."""

    def __init__(self, lease: Lease, leader: LeaderCaller) -> None:
        self.finish_listeners: list[Callable[[], None]] = []
        self.interval_seconds = MIN_CHECK_INTERVAL_SECONDS
        self._lease = lease
        self._leader = leader
        self._requested = asyncio.Event()

    def set_predictor_count(self, predictor_count: int) -> None:
        """Limit this process to its share of the cluster's check rate."""
        self.interval_seconds = max(MIN_CHECK_INTERVAL_SECONDS, predictor_count / MAX_CLUSTER_CHECKS_PER_SECOND)

    def request_check(self) -> None:
        """Make sure that a check starts after this call."""
        self._requested.set()

    async def run_checks(self) -> None:
        while True:
            await self._requested.wait()
            self._requested.clear()
            next_time = read_lease_clock() + self.interval_seconds
            await self._run_check()
            if (delay_seconds := next_time - read_lease_clock()) > 0:
                await asyncio.sleep(delay_seconds)

    async def _run_check(self) -> None:
        check = self._lease.start_sync(read_lease_clock())
        try:
            version_bound = await self._leader.call(GetVersionBound(), CHECK_TIMEOUT_SECONDS)
        except ExpungeError as error:
            logger.debug("a version check failed: %s", error)
            return
        if version_bound is not None:
            self._lease.finish_check(check, version_bound, read_lease_clock())
            for listener in self.finish_listeners:
                listener()
