"""Keeps a process's tombstone index in step with the ledger.

Old entries are runs in the node's files, and recent ones are in this process's memory. Once those are many, a
background task moves them to a file, or finds that another process has. So neither the start-up time nor the private
memory of a process depends on the cluster's age (journal/decisions/tombstone-runs.md).

An ingest, or a job of a listed shard, does not wait for a wave's entries, of which it needs a small part. It
reads that from the ledger, until the background task has the whole wave (journal/decisions/shard-tombstones.md).

A worker has no directory, and keeps every run in memory.

An index ends exactly at the committed head that the caller names, and is assembled backwards from it, each run by its
digest. A run of another history, from before a restore for example, is therefore never used.
"""

import asyncio
import contextlib
import fcntl
import itertools
import logging
import os
import random
import time
from collections.abc import AsyncIterator, Sequence
from typing import Protocol

import pyarrow as pa

from expunge.data.tombstones.index import TombstoneIndex, check_entries, compute_user_hashes
from expunge.data.tombstones.listed_shards import is_shard_listed
from expunge.data.tombstones.runs import (
    RunHeader,
    TombstoneRun,
    create_partial_run,
    create_run,
    group_runs_for_merging,
    merge_runs,
)
from expunge.errors import UnavailableError
from expunge.formats import LedgerEntry, LedgerHead
from expunge.protocol import GetLedgerHead, IngestAttempt, ShardSnapshot
from expunge.services.leader_client import LeaderCaller
from expunge.storage.ledger.client import decode_ancestors
from expunge.storage.ledger.protocol import LedgerItem, SelectedEntries, SelectTombstones
from expunge.storage.ledger.tombstone_files import TombstoneDirectory, is_run_mapped

logger = logging.getLogger(__name__)

# Beyond either limit, the entries in private memory move to a file.
MAX_PRIVATE_ENTRIES = 1024
MAX_PRIVATE_TOMBSTONES = 16_384
# The move waits 1 to 1.4 times this long, so that it does not compete with the wave that caused it.
FLUSH_DELAY_SECONDS = 20
# A larger ingest would select much of a wave.
MAX_SELECTED_USERS = 50_000
# With more entries to load than this, one process of the node reads them into files, and the others wait for it.
MAX_DIRECT_ENTRIES = 16_384
# Entries are read from the ledger into runs of about this size, which bounds the memory of a rebuild.
MAX_READ_BYTES = 4 * 1024**2
# Up to this many tombstones are written only once they are merged, so that a wave is not written twice. A process that
# would hold more in private memory moves them to files at once.
MAX_UNMERGED_TOMBSTONES = 600_000
# The holder of the directory's lock counts as frozen once it has changed no file for this long.
LOCK_TIMEOUT_SECONDS = 5
LOCK_POLL_SECONDS = 0.05
CATCH_UP_INTERVAL_SECONDS = 60
RETRY_DELAY_SECONDS = 0.2


class EntryReader(Protocol):
    async def read_ancestors(self, after_sequence: int, head: LedgerHead) -> list[LedgerItem]:
        """Return one non-empty page of the chain, in descending order from `head`."""

    async def select_tombstones(self, request: SelectTombstones) -> SelectedEntries: ...


class TombstoneFollower:
    def __init__(
        self, ledger: EntryReader, key: bytes, node_directory: str | None, runs: Sequence[TombstoneRun] = ()
    ) -> None:
        """`runs` are those of another follower, whose pages a forked process shares."""
        # One chain from the first entry on.
        self.runs = list(runs)
        self._ledger = ledger
        self._key = key
        self._directory = None if node_directory is None else TombstoneDirectory(node_directory)
        self._lock = asyncio.Lock()
        self._flush: asyncio.Task[None] | None = None
        # The last head for which only a selection of the tombstones was read, until a flush starts to load it.
        self._deferred_head = LedgerHead()

    async def load_index(self, head: LedgerHead, *, prefers_files: bool = False) -> TombstoneIndex:
        """Return the index of exactly the chain that ends with the committed `head`.

        With `prefers_files`, a process without runs leaves the read of any missing entry to one process of the node.
        """
        if (runs := self._select_runs(head)) is None:
            async with self._lock:
                if (runs := self._select_runs(head)) is None:
                    runs = self.runs = await self._load_runs(head, 0 if prefers_files else MAX_DIRECT_ENTRIES)
            self._start_flush_if_due()
        return TombstoneIndex(self._key, runs)

    async def load_shard_index(self, snapshot: ShardSnapshot) -> TombstoneIndex:
        """Like `load_index`, but the index may lack tombstones of users outside the shard of `snapshot`."""
        head, is_listed = snapshot.ledger_head, is_shard_listed(snapshot.shard_index)
        if is_listed and self._should_select(head, snapshot.large_entry_sequence):
            return await self._load_selection(head, snapshot.shard_index)
        return await self.load_index(head)

    async def load_user_index(self, attempt: IngestAttempt, user_ids: pa.ChunkedArray) -> TombstoneIndex:
        """Like `load_index`, but the index may lack tombstones of other users than `user_ids`."""
        head = attempt.ledger_head
        if len(user_ids) <= MAX_SELECTED_USERS and self._should_select(head, attempt.large_entry_sequence):
            prefixes = compute_user_hashes(user_ids, self._key)[:, 0].astype("<u4")
            return await self._load_selection(head, prefixes.tobytes())
        return await self.load_index(head)

    def _should_select(self, head: LedgerHead, large_entry_sequence: int) -> bool:
        sequence = self._get_head().sequence
        return sequence < large_entry_sequence <= head.sequence <= sequence + MAX_DIRECT_ENTRIES

    async def _load_selection(self, head: LedgerHead, selection: int | bytes) -> TombstoneIndex:
        reply = await self._ledger.select_tombstones(SelectTombstones(self._get_head().sequence, head, selection))
        if (runs := self._select_runs(reply.parent)) is None:
            return await self.load_index(head)
        for entry in reply.entries:
            check_entries([entry], entry.sequence - 1, self._key)
        self._deferred_head = head
        self._start_flush_if_due()
        return TombstoneIndex(self._key, [*runs, create_partial_run(reply.parent, head, reply.entries)])

    async def catch_up(self, leader: LeaderCaller) -> None:
        """Load the current index, however long the leader and the ledger take, so that no request has to."""
        while True:
            try:
                await self.load_index(await leader.call(GetLedgerHead()), prefers_files=True)
                return
            except UnavailableError as error:
                logger.warning("cannot load the tombstones: %s", error)
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def follow_ledger(self, leader: LeaderCaller) -> None:
        """Keep the node's files current even while it has no request and no job. One process of a node runs this."""
        await self.catch_up(leader)
        while True:
            try:
                head = await leader.call(GetLedgerHead())
                await asyncio.sleep(CATCH_UP_INTERVAL_SECONDS)  # A wave is not read while it runs.
                if head.sequence > self._get_head().sequence:
                    await self.load_index(head, prefers_files=True)
            except UnavailableError as error:
                logger.warning("cannot load the tombstones: %s", error)
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    def _get_head(self) -> LedgerHead:
        return TombstoneIndex(self._key, self.runs).head

    def _select_runs(self, head: LedgerHead) -> list[TombstoneRun] | None:
        """Return the part of `runs` that ends with `head`, or None if they lack that entry or are damaged before it."""
        if head.sequence == 0:
            return []
        for index, run in enumerate(self.runs):
            if run.is_damaged:
                break
            if prefix := run.select_prefix(head):
                return [*self.runs[:index], prefix]
        return None

    async def _load_runs(self, head: LedgerHead, max_missing_count: int) -> list[TombstoneRun]:
        self.runs = list(itertools.takewhile(lambda run: not run.is_damaged, self.runs))
        is_near = bool(self.runs) and head.sequence - self._get_head().sequence <= MAX_DIRECT_ENTRIES
        if is_near or self._directory is None:
            return await self._extend_runs(head)
        if self._directory.count_missing_entries(head.sequence) <= max_missing_count:
            return await self._assemble_runs(self._directory, head, should_store=False)
        return await self._store_runs(self._directory, head)

    async def _extend_runs(self, head: LedgerHead) -> list[TombstoneRun]:
        """Return the part of `runs` that is on the chain of `head`, followed by the rest of that chain."""
        new_runs, known_sequence, last_head = [], self._get_head().sequence, head
        # If this is negative, the files could not be written, and a further try would read every entry again.
        available_count = MAX_UNMERGED_TOMBSTONES - sum(
            header.tombstone_count for header in self._list_private_headers()
        )
        while (known_runs := self._select_runs(head)) is None:
            # If the chain has forked, the sequence of the fork is not known, so whole pages are read.
            new_runs.append(await self._read_run(known_sequence if head.sequence > known_sequence else 0, head))
            head = new_runs[-1].header.parent
            if self._directory and 0 <= available_count < sum(run.header.tombstone_count for run in new_runs):
                new_runs.clear()
                return await self._store_runs(self._directory, last_head)
        # A merge would copy a mapped run into private memory.
        kept_count = max((count for count, run in enumerate(known_runs, 1) if is_run_mapped(run)), default=0)
        groups = group_runs_for_merging(known_runs[kept_count:] + new_runs[::-1])
        return known_runs[:kept_count] + await asyncio.to_thread(list, map(merge_runs, groups))

    def _list_private_headers(self) -> list[RunHeader]:
        return [run.header for run in self.runs if not is_run_mapped(run)]

    def _start_flush_if_due(self) -> None:
        if self._flush is not None and self._flush.done():
            flush, self._flush = self._flush, None
            flush.result()
        headers = self._list_private_headers()
        entry_count = sum(header.head.sequence - header.parent.sequence for header in headers)
        tombstone_count = sum(header.tombstone_count for header in headers)
        is_due = entry_count > MAX_PRIVATE_ENTRIES or tombstone_count > MAX_PRIVATE_TOMBSTONES
        if self._flush is None and (self._deferred_head.sequence or (is_due and self._directory is not None)):
            self._flush = asyncio.create_task(self._flush_entries())

    async def _flush_entries(self) -> None:
        """Move the private entries to files, together with those through `_deferred_head`."""
        await asyncio.sleep(FLUSH_DELAY_SECONDS * random.uniform(1, 1.4))
        head = max(self._get_head(), self._deferred_head, key=lambda head: head.sequence)
        self._deferred_head = LedgerHead()
        try:
            if self._directory is None:
                await self.load_index(head)
                return
            runs = await self._store_runs(self._directory, head)
            async with self._lock:
                last_head, self.runs = self._get_head(), runs
                if last_head.sequence > head.sequence:
                    self.runs = await self._extend_runs(last_head)
        except UnavailableError as error:
            logger.warning("cannot move recent tombstones to a file: %s", error)

    async def _store_runs(self, directory: TombstoneDirectory, head: LedgerHead) -> list[TombstoneRun]:
        """Return the chain through `head` as few runs, after writing those that the directory lacks."""

        def merge_files(runs: list[TombstoneRun]) -> list[TombstoneRun]:
            merged_runs = [directory.store_run(merge_runs(group)) for group in group_runs_for_merging(runs)]
            directory.delete_superseded_files(merged_runs, head.sequence)
            return merged_runs

        async with _hold_directory_lock(directory):
            return await asyncio.to_thread(merge_files, await self._assemble_runs(directory, head, should_store=True))

    async def _assemble_runs(
        self, directory: TombstoneDirectory, head: LedgerHead, *, should_store: bool
    ) -> list[TombstoneRun]:
        """Return runs that hold the chain through `head`, oldest first. What no file holds is read from the ledger."""
        runs, last_head = list[TombstoneRun](), head
        # The other processes take a new file as the sign that this one makes progress.
        read_count, progress_deadline = 0, time.monotonic() + LOCK_TIMEOUT_SECONDS / 2
        while head.sequence > 0:
            run = await asyncio.to_thread(directory.open_run, head)
            if run is None:
                run = await self._read_run(directory.find_last_sequence(head.sequence - 1), head)
                read_count += run.header.tombstone_count
                if not should_store and read_count > MAX_UNMERGED_TOMBSTONES:
                    runs.clear()
                    return await self._store_runs(directory, last_head)
                if should_store and (read_count > MAX_UNMERGED_TOMBSTONES or time.monotonic() > progress_deadline):
                    run = await asyncio.to_thread(directory.store_run, run)
            runs.append(run)
            head = run.header.parent
        return runs[::-1]

    async def _read_run(self, after_sequence: int, head: LedgerHead) -> TombstoneRun:
        """Read the entries that end with `head`, back to `after_sequence` or for about MAX_READ_BYTES."""
        entries: list[LedgerEntry] = []
        parent, byte_count = head, 0
        while parent.sequence > after_sequence and byte_count < MAX_READ_BYTES:
            items = await self._ledger.read_ancestors(after_sequence, parent)
            entries += decode_ancestors(items, parent)
            byte_count += sum(len(item.value) for item in items)
            parent = entries[-1].parent_head
        entries.reverse()
        check_entries(entries, parent.sequence, self._key)
        return await asyncio.to_thread(create_run, entries, head.digest)


@contextlib.asynccontextmanager
async def _hold_directory_lock(directory: TombstoneDirectory) -> AsyncIterator[None]:
    """Wait for the process that is writing files, for as long as it makes progress.

    The lock only saves repeated work, so the block also runs without it: if its holder is frozen, or the disk fails.
    """
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            directory.path.mkdir(mode=0o700, exist_ok=True)
            descriptor = os.open(directory.lock_path, os.O_RDWR | os.O_CREAT, 0o600)
            stack.callback(os.close, descriptor)
            modified_at, progress_time = 0, time.monotonic()
            while not _try_lock(descriptor) and time.monotonic() < progress_time + LOCK_TIMEOUT_SECONDS:
                if (new_modified_at := directory.path.stat().st_mtime_ns) != modified_at:
                    modified_at, progress_time = new_modified_at, time.monotonic()
                await asyncio.sleep(LOCK_POLL_SECONDS)
        yield


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
