"""Lets the processes of a node share their reads of new ledger entries, through a cache in the node's reducer.

Every trainer needs a wave's entry before its first job. At 1.7 MB each, their reads would fill the ledger nodes' links,
which also carry the commits. So each reducer asks its parent in the broadcast tree, and only the root the ledger.
"""

import asyncio
import contextlib
import time

from expunge.config import NodeConfig
from expunge.errors import ExpungeError
from expunge.formats import LedgerHead
from expunge.storage.ledger.client import Ledger, get_entry_head, get_parent_head
from expunge.storage.ledger.protocol import LedgerItem
from expunge.storage.quorum_view import QuorumView
from expunge.transport.rpc import BulkRequest, RpcPool

CACHE_TIMEOUT_SECONDS = 1
ENTRY_RETENTION_SECONDS = 10
MAX_CACHED_READ_ENTRIES = 256


class ReadCachedAncestors(BulkRequest[list[LedgerItem]], frozen=True):
    """Return what `Ledger.read_ancestors` does."""

    after_sequence: int
    head: LedgerHead


class EntryCache:
    """A head includes its entry's digest, so a cached entry is never stale."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._lock = asyncio.Lock()
        # Each item with its parent and the time at which it was read.
        self._entries: dict[LedgerHead, tuple[LedgerItem, LedgerHead, float]] = {}

    async def read_ancestors(self, request: ReadCachedAncestors) -> list[LedgerItem]:
        head, items = request.head, []
        async with self._lock:
            if head not in self._entries:
                sequences = (cached.sequence for cached in self._entries if cached.sequence < head.sequence)
                for item in await self._ledger.read_ancestors(max([request.after_sequence, *sequences]), head):
                    self._entries[get_entry_head(item)] = (item, get_parent_head(item), time.monotonic())
        while head.sequence > request.after_sequence and head in self._entries:
            item, head, _ = self._entries[head]
            items.append(item)
        return items

    def drop_old_entries(self) -> None:
        oldest_time = time.monotonic() - ENTRY_RETENTION_SECONDS
        self._entries = {head: entry for head, entry in self._entries.items() if entry[-1] >= oldest_time}


class NodeLedger(Ledger):
    def __init__(self, pool: RpcPool, view: QuorumView, cache_node: NodeConfig | None) -> None:
        """Entries are read through the reducer of `cache_node`, or from the ledger nodes if that fails."""
        super().__init__(pool, view)
        self.cache_node = cache_node

    async def read_ancestors(self, after_sequence: int, head: LedgerHead) -> list[LedgerItem]:
        # A rebuild of the whole index reads far more than the cache should hold, and only one process performs it.
        is_recent = head.sequence - after_sequence <= MAX_CACHED_READ_ENTRIES
        if (node := self.cache_node) and is_recent and not self._pool.peers.is_avoided(node, "reducer"):
            request = ReadCachedAncestors(after_sequence, head)
            with contextlib.suppress(ExpungeError):
                return await self._pool.call(node.host, node.get_port("reducer"), request, CACHE_TIMEOUT_SECONDS)
        return await super().read_ancestors(after_sequence, head)
