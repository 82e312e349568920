"""Answers reads of the chain, so that no number of readers of a wave's entries delays a write.

A job gets only its shard's tombstones and an ingest only its users', from a cache of recent entries. Whole large
entries are sent one at a time, and at a limited rate (journal/decisions/shard-tombstones.md).
"""

import asyncio
import functools
import itertools
import time
from collections.abc import Awaitable, Callable

import numpy as np
from msgspec.structs import replace

from expunge.errors import UnavailableError
from expunge.formats import TOMBSTONE_BYTES, LedgerEntry, LedgerHead
from expunge.storage.ledger.client import decode_ancestors, decode_entry, get_entry_head, get_parent_head
from expunge.storage.ledger.protocol import LedgerItem, ReadEntries, SelectedEntries, SelectTombstones, VerifyEntries

# Reading, verifying and encrypting at this rate takes about half of the event loop.
MAX_LARGE_BYTES_PER_SECOND = 200e6
# Counts from the last selection that read an entry.
ENTRY_RETENTION_SECONDS = 30
_TOMBSTONE_TYPE = np.dtype([("user_prefix", "<u4"), ("rest", f"V{TOMBSTONE_BYTES - 4}")])
# A selection of 3,000 users also gets 0.14% of the other users' tombstones.
_USER_BUCKET_COUNT = 2**21
# A selection of users scans a whole entry, which takes 2 to 4 ms for 500,000 tombstones.
_MIN_PACED_TOMBSTONE_COUNT = 50_000


class IndexedEntry:
    """An entry whose tombstones can be selected by shard or by user."""

    def __init__(self, entry: LedgerEntry) -> None:
        self.parent = entry.parent_head
        self.use_time = time.monotonic()
        self._entry = entry
        self._shard_indexes = np.frombuffer(b"".join(item.shard_indexes for item in entry.erasures), "<u2")
        self._rows_by_shard = self._shard_indexes.argsort(kind="stable").astype(np.int32)
        shard_counts = np.bincount(self._shard_indexes)
        (listed_indexes,) = shard_counts.nonzero()
        bounds = itertools.pairwise([0, *shard_counts[listed_indexes].cumsum().tolist()])
        self._shard_bounds: dict[int, tuple[int, int]] = dict(zip(listed_indexes.tolist(), bounds, strict=True))
        self._tombstones = [np.frombuffer(item.tombstones, _TOMBSTONE_TYPE) for item in entry.erasures]
        self._first_rows = np.cumsum([0, *map(len, self._tombstones)])
        self.tombstone_count = int(self._first_rows[-1])

    def select_shard(self, shard_index: int) -> LedgerEntry | None:
        bounds = self._shard_bounds.get(shard_index)
        return None if bounds is None else self._select_rows(self._rows_by_shard[slice(*bounds)])

    def select_users(self, is_bucket_selected: np.ndarray) -> LedgerEntry | None:
        (rows,) = is_bucket_selected.take(self._user_buckets).nonzero()
        return self._select_rows(rows) if len(rows) else None

    @functools.cached_property
    def _user_buckets(self) -> np.ndarray:
        prefixes = (item["user_prefix"] % _USER_BUCKET_COUNT for item in self._tombstones)
        return np.concatenate([np.empty(0, np.uint32), *prefixes])

    def _select_rows(self, rows: np.ndarray) -> LedgerEntry:
        """`rows` are ascending."""
        start, erasures = 0, []
        for index, group in itertools.groupby((self._first_rows.searchsorted(rows, "right") - 1).tolist()):
            own_rows = rows[start : start + len(list(group))]
            tombstones = self._tombstones[index].take(own_rows - self._first_rows[index]).tobytes()
            shard_indexes = self._shard_indexes.take(own_rows).tobytes()
            erasures.append(replace(self._entry.erasures[index], tombstones=tombstones, shard_indexes=shard_indexes))
            start += len(own_rows)
        return replace(self._entry, erasures=erasures)


def _create_selector(selection: int | bytes) -> Callable[[IndexedEntry], LedgerEntry | None]:
    if isinstance(selection, int):
        return lambda entry: entry.select_shard(selection)
    is_bucket_selected = np.zeros(_USER_BUCKET_COUNT, np.bool_)
    is_bucket_selected[np.frombuffer(selection, "<u4") % _USER_BUCKET_COUNT] = True
    return lambda entry: entry.select_users(is_bucket_selected)


class EntryReads:
    def __init__(self, read_database: Callable[[ReadEntries], Awaitable[list[LedgerItem]]]) -> None:
        self._read_database = read_database
        # A head includes its entry's digest, so a cached entry is never stale.
        self._entries: dict[LedgerHead, IndexedEntry] = {}
        self._indexing_lock = asyncio.Lock()
        self._scan_lock = asyncio.Lock()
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

    async def select_tombstones(self, request: SelectTombstones) -> SelectedEntries:
        head, entries, now = request.head, [], time.monotonic()
        select_tombstones = _create_selector(request.selection)
        while head.sequence > request.after_sequence:
            entry = self._entries.get(head) or await self._load_entry(request, head)
            if isinstance(request.selection, bytes) and entry.tombstone_count >= _MIN_PACED_TOMBSTONE_COUNT:
                async with self._scan_lock:
                    await asyncio.sleep(0)  # Other calls are answered between any two scans.
            if (selected := select_tombstones(entry)) is not None:
                entries.append(selected)
            entry.use_time, head = now, entry.parent
        return SelectedEntries(head, entries[::-1])

    def add_entry(self, item: LedgerItem) -> None:
        """Index an entry that this node has stored."""
        if (head := get_entry_head(item)) not in self._entries:
            self._entries[head] = IndexedEntry(decode_entry(item))

    def drop_old_entries(self) -> None:
        oldest_time = time.monotonic() - ENTRY_RETENTION_SECONDS
        self._entries = {head: entry for head, entry in self._entries.items() if entry.use_time >= oldest_time}

    async def _load_entry(self, request: SelectTombstones, head: LedgerHead) -> IndexedEntry:
        """Add `head` to the cache, with one page of its ancestors that the cache lacks."""
        async with self._indexing_lock:
            await asyncio.sleep(0)  # Other calls are answered between two pages.
            if head not in self._entries:
                sequences = (cached.sequence for cached in self._entries if cached.sequence < head.sequence)
                read = ReadEntries(max([request.after_sequence, *sequences]), head, True, request.quorum_generation)
                if not (items := await self._read_database(read)):
                    raise UnavailableError(f"this node lacks the ledger entry with sequence={head.sequence}")
                entries = decode_ancestors(items, head)
                heads = [head, *(entry.parent_head for entry in entries[:-1])]
                self._entries.update(zip(heads, map(IndexedEntry, entries), strict=True))
            return self._entries[head]
