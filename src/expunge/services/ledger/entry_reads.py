"""Answers reads of the chain, so that no number of readers of a wave's entries delays a write.

A job gets only its shard's tombstones, from a cache of recent entries. Whole large entries are sent one at a time, and
at a limited rate (journal/decisions/shard-tombstones.md).
"""

import asyncio
import itertools
import time
from collections.abc import Awaitable, Callable

import numpy as np
from msgspec.structs import replace

from expunge.errors import UnavailableError
from expunge.formats import TOMBSTONE_BYTES, LedgerEntry, LedgerHead
from expunge.storage.ledger.client import decode_ancestors, get_parent_head
from expunge.storage.ledger.protocol import LedgerItem, ReadEntries, ReadShardEntries, ShardEntries, VerifyEntries

# Reading, verifying and encrypting at this rate takes about half of the event loop.
MAX_LARGE_BYTES_PER_SECOND = 200e6
# Exceeds the time until a trainer has mapped a wave's tombstones from its node's files.
ENTRY_RETENTION_SECONDS = 30


class GroupedEntry:
    """An entry with its tombstones grouped by shard index. Within a shard they keep their order."""

    def __init__(self, entry: LedgerEntry) -> None:
        self.parent = entry.parent_head
        self.use_time = time.monotonic()
        erasures = entry.erasures
        self._entry = replace(entry, erasures=[replace(item, tombstones=b"", shard_indexes=b"") for item in erasures])
        shard_indexes = np.frombuffer(b"".join(item.shard_indexes for item in erasures), "<u2")
        order = shard_indexes.argsort(kind="stable")
        tombstones = np.frombuffer(b"".join(item.tombstones for item in erasures), np.uint8)
        self._tombstones = tombstones.reshape(-1, TOMBSTONE_BYTES).take(order, axis=0)
        counts = [len(item.tombstones) // TOMBSTONE_BYTES for item in erasures]
        self._erasure_indexes = np.arange(len(erasures), dtype=np.int32).repeat(counts).take(order)
        shard_counts = np.bincount(shard_indexes)
        (listed_indexes,) = shard_counts.nonzero()
        bounds = itertools.pairwise([0, *shard_counts[listed_indexes].cumsum().tolist()])
        self.shard_bounds: dict[int, tuple[int, int]] = dict(zip(listed_indexes.tolist(), bounds, strict=True))

    def select_shard(self, shard_index: int) -> LedgerEntry:
        """Return the entry with only the erasures and tombstones of `shard_index`, which is in `shard_bounds`."""
        (start, end), erasures = self.shard_bounds[shard_index], []
        for erasure_index, rows in itertools.groupby(self._erasure_indexes[start:end].tolist()):
            count = len(list(rows))
            tombstones, shard_indexes = self._tombstones[start : start + count], shard_index.to_bytes(2, "little")
            erasure = self._entry.erasures[erasure_index]
            erasures.append(replace(erasure, tombstones=tombstones.tobytes(), shard_indexes=shard_indexes * count))
            start += count
        return replace(self._entry, erasures=erasures)


class EntryReads:
    def __init__(self, read_database: Callable[[ReadEntries], Awaitable[list[LedgerItem]]]) -> None:
        self._read_database = read_database
        # A head includes its entry's digest, so a cached entry is never stale.
        self._entries: dict[LedgerHead, GroupedEntry] = {}
        self._grouping_lock = asyncio.Lock()
        self._large_read_lock = asyncio.Lock()
        self._next_large_read_time = 0.0

    async def read_entries(self, request: ReadEntries) -> list[LedgerItem]:
        if not request.includes_large_entries:
            return await self._read_database(request)
        async with self._large_read_lock:
            await asyncio.sleep(self._next_large_read_time - time.monotonic())
            start_time, items = time.monotonic(), await self._read_database(request)
            byte_count = sum(len(item.value) for item in items)
            self._next_large_read_time = start_time + byte_count / MAX_LARGE_BYTES_PER_SECOND
            return items

    async def verify_entries(self, request: VerifyEntries) -> LedgerHead:
        read = ReadEntries(request.after_sequence, request.head, True, request.quorum_generation)
        items = await self._read_database(read)
        return get_parent_head(items[-1]) if items else request.head

    async def read_shard_entries(self, request: ReadShardEntries) -> ShardEntries:
        head, entries, now = request.head, [], time.monotonic()
        while head.sequence > request.after_sequence:
            entry = self._entries.get(head) or await self._load_entry(request, head)
            if request.shard_index in entry.shard_bounds:
                entries.append(entry.select_shard(request.shard_index))
            entry.use_time, head = now, entry.parent
        return ShardEntries(head, entries[::-1])

    def drop_old_entries(self) -> None:
        oldest_time = time.monotonic() - ENTRY_RETENTION_SECONDS
        self._entries = {head: entry for head, entry in self._entries.items() if entry.use_time >= oldest_time}

    async def _load_entry(self, request: ReadShardEntries, head: LedgerHead) -> GroupedEntry:
        """Add `head` to the cache, with one page of its ancestors that the cache lacks."""
        async with self._grouping_lock:
            await asyncio.sleep(0)  # Other calls are answered between two pages.
            if head not in self._entries:
                sequences = (cached.sequence for cached in self._entries if cached.sequence < head.sequence)
                read = ReadEntries(max([request.after_sequence, *sequences]), head, True, request.quorum_generation)
                if not (items := await self._read_database(read)):
                    raise UnavailableError(f"this node lacks the ledger entry with sequence={head.sequence}")
                entries = decode_ancestors(items, head)
                heads = [head, *(entry.parent_head for entry in entries[:-1])]
                self._entries.update(zip(heads, map(GroupedEntry, entries), strict=True))
            return self._entries[head]
