"""Keeps a process's tombstone index in step with the ledger.

Old entries are runs in the node's files, and recent ones are in this process's memory. Once those are many, a
background task moves them to a file, or finds that another process has. So neither the start-up time nor the private
memory of a process depends on the cluster's age (journal/tombstone-runs.md).

The index is assembled backwards from a committed head, each run by its digest. A file of another history, from before a
restore for example, is therefore never used.
"""

import asyncio
import contextlib
import fcntl
import logging
import os
import random
import time
from collections.abc import AsyncIterator
from typing import Protocol

from expunge.data.tombstone_runs import TombstoneRun, create_run, group_runs_for_merging, merge_runs
from expunge.data.tombstones import TombstoneIndex, check_entries
from expunge.errors import UnavailableError
from expunge.formats import LedgerEntry, LedgerHead
from expunge.protocol import GetLedgerHead
from expunge.services.leader_client import LeaderClient
from expunge.storage.ledger import Ledger, decode_entry
from expunge.storage.tombstone_files import TombstoneDirectory, is_run_damaged, is_run_mapped

logger = logging.getLogger(__name__)

# Beyond either limit, the entries in private memory move to a file.
MAX_PRIVATE_ENTRIES = 1024
MAX_PRIVATE_TOMBSTONES = 16_384
# The move waits one to two times this long, so that it does not compete with the wave that caused it.
FLUSH_DELAY_SECONDS = 10
# With more entries to load than this, one process of the node reads them into files, and the others wait for it.
MAX_DIRECT_ENTRIES = 16_384
# Entries are read from the ledger into runs of about this size, which bounds the memory of a rebuild.
MAX_READ_BYTES = 4 * 1024**2
# The holder of the directory's lock counts as frozen once it has changed no file for this long.
LOCK_TIMEOUT_SECONDS = 5
LOCK_POLL_SECONDS = 0.05
CATCH_UP_INTERVAL_SECONDS = 60
RETRY_DELAY_SECONDS = 0.2


class TombstoneSource(Protocol):
    async def load_index(self, head: LedgerHead) -> TombstoneIndex:
        """Return the index once it holds every entry through the committed `head`. It may hold later ones too."""


class TombstoneFollower:
    def __init__(self, ledger: Ledger, key: bytes, node_directory: str) -> None:
        self._ledger = ledger
        self._key = key
        self._directory = TombstoneDirectory(node_directory)
        self._index = TombstoneIndex(key)
        self._head = LedgerHead()
        # The part of the index that came from the directory.
        self._stored_runs: list[TombstoneRun] = []
        self._lock = asyncio.Lock()
        self._flush: asyncio.Task[None] | None = None

    async def load_index(self, head: LedgerHead) -> TombstoneIndex:
        if head.sequence > self._head.sequence or self._is_damaged():
            async with self._lock:
                await self._advance_index(head if head.sequence > self._head.sequence else self._head)
            self._start_flush_if_due()
        return self._index

    async def catch_up(self, leader: LeaderClient) -> None:
        """Load the current index, however long the leader and the ledger take, so that no request has to."""
        while True:
            try:
                index = await self.load_index(await leader.call(GetLedgerHead()))
                return await asyncio.to_thread(index.prepare_lookups)
            except UnavailableError as error:
                logger.warning("cannot load the tombstones: %s", error)
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def follow_ledger(self, leader: LeaderClient) -> None:
        """Keep the node's files current even while it has no request and no job. One process of a node runs this."""
        while True:
            await self.catch_up(leader)
            await asyncio.sleep(CATCH_UP_INTERVAL_SECONDS)

    def _is_damaged(self) -> bool:
        return any(map(is_run_damaged, self._stored_runs))

    async def _advance_index(self, head: LedgerHead) -> None:
        is_near = self._head.sequence > 0 and head.sequence - self._head.sequence <= MAX_DIRECT_ENTRIES
        if is_near and not self._is_damaged():
            self._index.add_entries(await self._ledger.read_entries(self._head, head))
            self._head = head
        elif self._directory.count_missing_entries(head.sequence) <= MAX_DIRECT_ENTRIES:
            await self._replace_index(await self._assemble_runs(head, should_store=False), head)
        else:
            await self._replace_index(await self._store_runs(head), head)

    async def _replace_index(self, runs: list[TombstoneRun], head: LedgerHead) -> None:
        """Start a new index with `runs`, and extend it to `head`. Running jobs keep the old one."""
        index = TombstoneIndex(self._key, runs)
        index.add_entries(await self._ledger.read_entries(runs[-1].header.head if runs else LedgerHead(), head))
        self._index, self._head = index, head
        self._stored_runs = [run for run in runs if is_run_mapped(run)]

    def _start_flush_if_due(self) -> None:
        if self._flush is not None and self._flush.done():
            flush, self._flush = self._flush, None
            flush.result()
        headers = [run.header for run in self._stored_runs]
        entry_count = self._head.sequence - sum(header.head.sequence - header.parent.sequence for header in headers)
        tombstone_count = self._index.tombstone_count - sum(header.tombstone_count for header in headers)
        if self._flush is None and (entry_count > MAX_PRIVATE_ENTRIES or tombstone_count > MAX_PRIVATE_TOMBSTONES):
            self._flush = asyncio.create_task(self._flush_private_entries())

    async def _flush_private_entries(self) -> None:
        await asyncio.sleep(FLUSH_DELAY_SECONDS * random.uniform(1, 2))
        try:
            runs = await self._store_runs(self._head)
            await asyncio.to_thread(TombstoneIndex(self._key, runs).prepare_lookups)
            async with self._lock:
                await self._replace_index(runs, self._head)
        except UnavailableError as error:
            logger.warning("cannot move recent tombstones to a file: %s", error)

    async def _store_runs(self, head: LedgerHead) -> list[TombstoneRun]:
        """Return the chain through `head` as few runs, after writing those that the directory lacks."""
        async with _hold_directory_lock(self._directory):
            runs = await self._assemble_runs(head, should_store=True)
            return await asyncio.to_thread(self._merge_files, runs, head)

    def _merge_files(self, runs: list[TombstoneRun], head: LedgerHead) -> list[TombstoneRun]:
        merged_runs = [self._directory.store_run(merge_runs(group)) for group in group_runs_for_merging(runs)]
        self._directory.delete_superseded_files(merged_runs, head.sequence)
        return merged_runs

    async def _assemble_runs(self, head: LedgerHead, *, should_store: bool) -> list[TombstoneRun]:
        """Return runs that hold the chain through `head`, oldest first. What no file holds is read from the ledger."""
        runs: list[TombstoneRun] = []
        while head.sequence > 0:
            run = await asyncio.to_thread(self._open_run, head)
            if run is None:
                run = await self._read_run(self._directory.find_last_sequence(head.sequence - 1), head)
                if should_store:
                    run = await asyncio.to_thread(self._directory.store_run, run)
            runs.append(run)
            head = run.header.parent
        return runs[::-1]

    def _open_run(self, head: LedgerHead) -> TombstoneRun | None:
        """Prefer the mapping that this process already has, whose arrays need not be verified again."""
        run = self._directory.open_run(head)
        intact_runs = {stored.header: stored for stored in self._stored_runs if not is_run_damaged(stored)}
        return run and intact_runs.get(run.header, run)

    async def _read_run(self, after_sequence: int, head: LedgerHead) -> TombstoneRun:
        """Read the entries that end with `head`, back to `after_sequence` or for about MAX_READ_BYTES."""
        entries: list[LedgerEntry] = []
        parent, byte_count = head, 0
        while parent.sequence > after_sequence and byte_count < MAX_READ_BYTES:
            items = await self._ledger.read_ancestors(after_sequence, parent)
            entries += map(decode_entry, items)
            byte_count += sum(len(item.value) for item in items)
            parent = LedgerHead(entries[-1].sequence - 1, entries[-1].parent_digest)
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
