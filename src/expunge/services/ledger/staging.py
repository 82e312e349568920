"""Keeps the long lists of users that gateways send ahead, so that the leader need not send them to every node.

Nothing here is durable or trusted. An entry is built from the lists only if it then has the leader's checksum.
"""

import asyncio
import contextlib
import time
from collections.abc import Collection

from msgspec.structs import replace

from expunge.storage.ledger.entry_encoding import encode_entry_value
from expunge.storage.ledger.protocol import LedgerItem, StageUserList, WriteStagedEntry

# Above the time for which a gateway repeats a submission.
RETENTION_SECONDS = 30
# Above the 6,000,000 ids that may wait in the leader.
MAX_STAGED_BYTES = 128 * 1024**2
# A gateway sends a list to the leader and to the nodes at the same time, so it may arrive after the entry.
ARRIVAL_TIMEOUT_SECONDS = 0.25


class StagedLists:
    def __init__(self) -> None:
        # By erasure id, each list with the time of its first arrival, oldest first.
        self._lists: dict[str, tuple[StageUserList, float]] = {}
        self._arrival = asyncio.Condition()

    async def add_list(self, request: StageUserList) -> None:
        self._lists.setdefault(request.erasure_id, (request, time.monotonic()))
        self.drop_old_lists()
        async with self._arrival:
            self._arrival.notify_all()

    def drop_old_lists(self) -> None:
        oldest_time, byte_count = time.monotonic() - RETENTION_SECONDS, 0
        for request, arrival_time in reversed(list(self._lists.values())):
            byte_count += len(request.user_hashes) + len(request.shard_indexes)
            if arrival_time < oldest_time or byte_count > MAX_STAGED_BYTES:
                del self._lists[request.erasure_id]

    async def build_item(self, request: WriteStagedEntry) -> LedgerItem | None:
        """Return the intact item of `request`, or None if a list is missing or differs from the leader's."""
        erasure_ids = [erasure.id for erasure in request.entry.erasures if not erasure.tombstones]
        if not await self._wait_for_lists(erasure_ids):
            return None
        lists = {erasure_id: self._lists[erasure_id][0] for erasure_id in erasure_ids}
        erasures = [
            replace(erasure, shard_indexes=lists[erasure.id].shard_indexes) if erasure.id in lists else erasure
            for erasure in request.entry.erasures
        ]
        user_hashes = {erasure_id: item.user_hashes for erasure_id, item in lists.items()}
        value = encode_entry_value(replace(request.entry, erasures=erasures), user_hashes)
        item = LedgerItem(request.header.key, request.header.rank, request.header.checksum, value)
        return item if item.is_intact() else None

    async def _wait_for_lists(self, erasure_ids: Collection[str]) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ARRIVAL_TIMEOUT_SECONDS), self._arrival:
                await self._arrival.wait_for(lambda: self._lists.keys() >= set(erasure_ids))
        return self._lists.keys() >= set(erasure_ids)
