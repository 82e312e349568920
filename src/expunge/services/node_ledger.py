"""Lets the processes of a node share their reads of new ledger entries, through a cache in the node's reducer.

Every gateway needs a wave's entries, at 34 bytes for each id. Their reads would fill the ledger nodes' links, which
also carry the commits. So each reducer asks its parent in the broadcast tree, and only the root the ledger.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterator

from expunge.config import NodeConfig
from expunge.errors import ExpungeError
from expunge.formats import LedgerHead
from expunge.storage.ledger.client import Ledger, get_entry_head, get_parent_head
from expunge.storage.ledger.protocol import LedgerItem, paginate_items
from expunge.storage.quorum_view import QuorumView
from expunge.transport.quorum import discard_peer_error
from expunge.transport.rpc import BulkRead, RpcPool

# After this time the ledger is asked too, but only for small entries. A large one is slow in every process at once.
CACHE_HEDGE_SECONDS = 1
# The call to a reducer that answers no ping fails earlier.
CACHE_TIMEOUT_SECONDS = 15
ENTRY_RETENTION_SECONDS = 30
MAX_CACHED_READ_ENTRIES = 16_384
MAX_CACHED_BYTES = 256 * 1024**2


class ReadCachedAncestors(BulkRead[list[LedgerItem]], frozen=True):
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
        if request.head not in self._entries:
            await self._load_entries(request.after_sequence, request.head)
        return next(paginate_items(self._iterate_ancestors(request.after_sequence, request.head)), [])

    def drop_old_entries(self) -> None:
        oldest_time, byte_count = time.monotonic() - ENTRY_RETENTION_SECONDS, 0
        for head, (item, _, read_time) in reversed(list(self._entries.items())):
            byte_count += len(item.value)
            if read_time < oldest_time or byte_count > MAX_CACHED_BYTES:
                del self._entries[head]

    async def _load_entries(self, after_sequence: int, head: LedgerHead) -> None:
        async with self._lock:
            if head not in self._entries:
                sequences = (cached.sequence for cached in self._entries if cached.sequence < head.sequence)
                for item in await self._ledger.read_ancestors(max([after_sequence, *sequences]), head):
                    self._entries[get_entry_head(item)] = (item, get_parent_head(item), time.monotonic())

    def _iterate_ancestors(self, after_sequence: int, head: LedgerHead) -> Iterator[LedgerItem]:
        while head.sequence > after_sequence and head in self._entries:
            item, head, _ = self._entries[head]
            yield item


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
            read = asyncio.create_task(
                self._pool.call(node.host, node.get_port("reducer"), request, CACHE_TIMEOUT_SECONDS)
            )
            read.add_done_callback(discard_peer_error)
            try:
                await asyncio.wait([read], timeout=CACHE_HEDGE_SECONDS)
                if not read.done() and (items := await self.read_small_ancestors(after_sequence, head)):
                    return items
                with contextlib.suppress(ExpungeError):
                    return await read
            finally:
                read.cancel()
        return await super().read_ancestors(after_sequence, head)
