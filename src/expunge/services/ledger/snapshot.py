"""Fills an empty ledger database with a copy of a peer's file, which is much faster than merging its items.

The copy only replaces the start of the merge with that peer. It is uninitialized, so its node still merges the later
changes of every peer before it answers.
"""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from expunge.errors import UnavailableError
from expunge.services.ledger.database import LedgerDatabase
from expunge.storage.disk.durability import create_disk_error, write_durably
from expunge.storage.ledger.protocol import MAX_PAGE_BYTES, OpenSnapshot, ReadSnapshot, Snapshot, SnapshotPart
from expunge.storage.objects.interface import compute_digest

# A smaller database is merged item by item within a second.
MIN_SNAPSHOT_BYTES = 4 * 1024**2
# The write-ahead log grows while a snapshot is open, so one that no peer has read for this long is closed.
SNAPSHOT_TIMEOUT_SECONDS = 10


class SnapshotSource:
    """Serves the file of `database` as of one moment. Peers that copy at the same time share the snapshot."""

    def __init__(self, database: LedgerDatabase) -> None:
        self._database = database
        self._expiry_time = 0.0

    def open_snapshot(self, request: OpenSnapshot) -> Snapshot | None:
        if self._database.get_size() < MIN_SNAPSHOT_BYTES:
            return None
        self._expiry_time = time.monotonic() + SNAPSHOT_TIMEOUT_SECONDS
        return self._database.snapshot or self._database.freeze_file()

    async def read_snapshot(self, request: ReadSnapshot) -> SnapshotPart:
        self._check_snapshot(request.snapshot)
        self._expiry_time = time.monotonic() + SNAPSHOT_TIMEOUT_SECONDS
        try:
            part = await asyncio.to_thread(self._read_part, request.offset)
        except OSError as error:
            raise create_disk_error(error) from error
        self._check_snapshot(request.snapshot)
        return part

    def close_expired_snapshot(self) -> None:
        if self._database.snapshot is not None and time.monotonic() > self._expiry_time:
            self._database.unfreeze_file()

    def _check_snapshot(self, snapshot: Snapshot) -> None:
        if snapshot != self._database.snapshot:
            raise UnavailableError("the snapshot of the ledger database was closed")

    def _read_part(self, offset: int) -> SnapshotPart:
        data = self._database.read_file(offset, MAX_PAGE_BYTES)
        return SnapshotPart(data, compute_digest(data))


async def download_snapshot(
    snapshot: Snapshot, read_part: Callable[[ReadSnapshot], Awaitable[SnapshotPart]], path: Path
) -> None:
    """Write the file of `snapshot` to `path` durably, or raise UnavailableError."""
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        try:
            for offset in range(0, snapshot.size, MAX_PAGE_BYTES):
                part = await read_part(ReadSnapshot(snapshot, offset))
                expected_size = min(MAX_PAGE_BYTES, snapshot.size - offset)
                if len(part.data) != expected_size or compute_digest(part.data) != part.digest:
                    raise UnavailableError(f"the part of the ledger's snapshot at {offset=} is damaged")
                write_durably(descriptor, part.data)
        finally:
            os.close(descriptor)
    except OSError as error:
        raise create_disk_error(error) from error
