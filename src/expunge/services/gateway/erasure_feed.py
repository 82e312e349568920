"""A gateway's long poll for the changes of erasures, of the nodes and of the catalog.

A poll names the erasures that the gateway's clients wait for, so that an erasure does not cost the leader a reply to
every gateway. A poll that lacks a new one is abandoned with its cursor. Its successor names none, and so gets every
change: it cannot be abandoned in turn, however fast erasures arrive.
"""

import asyncio
import contextlib
from collections.abc import Collection

from expunge.control.leader.term import POLL_SECONDS
from expunge.control.state.deltas import compute_nodes_digest
from expunge.protocol import ErasureChanges, PollErasureChanges
from expunge.services.leader_client import LeaderCaller

# A gateway that waits for more erasures gets every change.
MAX_NAMED_ERASURE_COUNT = 1024
# Gateways that wait for no erasure pause between their polls, so that together they send about this many a second.
MAX_CLUSTER_IDLE_POLL_RATE = 128
MAX_IDLE_PAUSE_SECONDS = 1


class ErasureFeed:
    def __init__(self, leader: LeaderCaller, awaited_ids: Collection[str]) -> None:
        """The caller keeps `awaited_ids` current, and calls `report_new_id` when it adds one."""
        self._leader = leader
        self._awaited_ids = awaited_ids
        self._leader_term = self._cursor = 0
        self._nodes_digest = b""
        # Whether an id was added since the start of the last poll.
        self._has_new_id = False
        self._idle_pause_seconds = 0.0
        # Expiring this abandons the current poll or pause. None during a poll that names no erasures.
        self._abandonment: asyncio.Timeout | None = None

    def report_new_id(self) -> None:
        self._has_new_id = True
        if self._abandonment is not None:
            self._abandonment.reschedule(0)
            self._abandonment = None

    async def poll_changes(self) -> ErasureChanges:
        """Return the next reply. Its `nodes` are empty if they have not changed."""
        if self._idle_pause_seconds > 0 and not self._awaited_ids:
            await self._pause_until_new_id()
        while True:
            names_ids = not self._has_new_id and len(self._awaited_ids) <= MAX_NAMED_ERASURE_COUNT
            ids, self._has_new_id = frozenset(self._awaited_ids) if names_ids else None, False
            try:
                async with asyncio.timeout(None) as abandonment:
                    self._abandonment = abandonment if names_ids else None
                    poll = PollErasureChanges(self._leader_term, self._cursor, ids, self._nodes_digest)
                    changes = await self._leader.call(poll)
            except TimeoutError:
                continue
            finally:
                self._abandonment = None
            if not (names_ids and self._has_new_id):
                self._leader_term, self._cursor = changes.leader_term, changes.cursor
                if changes.nodes:
                    self._nodes_digest = compute_nodes_digest(changes.nodes)
                    interval_seconds = len(changes.nodes) / MAX_CLUSTER_IDLE_POLL_RATE
                    self._idle_pause_seconds = min(interval_seconds - POLL_SECONDS, MAX_IDLE_PAUSE_SECONDS)
                return changes

    async def _pause_until_new_id(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as self._abandonment:
                await asyncio.sleep(self._idle_pause_seconds)
        self._abandonment, self._has_new_id = None, False
