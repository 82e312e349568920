"""The embedded metadata store: one SQLite file that all processes of a machine share.

In WAL mode a reader sees every commit that preceded it and never waits for the writer.
"""

import asyncio
import contextlib
import sqlite3
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from expunge.errors import UnavailableError
from expunge.storage.metadata.interface import check_read_limits, check_write_limits

BUSY_TIMEOUT_SECONDS = 1.0
_SETUP_RETRY_SECONDS = 0.01
_SETUP_SCRIPT = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA journal_size_limit = 16777216;
CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL);
"""

Result = TypeVar("Result")


def _set_up_database(connection: sqlite3.Connection) -> None:
    """SQLite does not apply its busy timeout when two connections switch a new file to WAL mode at once."""
    deadline = time.monotonic() + BUSY_TIMEOUT_SECONDS
    while True:
        try:
            connection.executescript(_SETUP_SCRIPT)
            return
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_BUSY or time.monotonic() >= deadline:
                raise
        time.sleep(_SETUP_RETRY_SECONDS)


class _ConnectionThread:
    """One connection, opened on first use, and the only thread that touches it."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="sqlite")
        self._connection: sqlite3.Connection | None = None

    async def run_operation(self, operation: Callable[[sqlite3.Connection], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, self._run_blocking, operation)

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._executor, self._close_connection)
        self._executor.shutdown(wait=False)

    def _run_blocking(self, operation: Callable[[sqlite3.Connection], Result]) -> Result:
        try:
            if self._connection is None:
                self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                self._connection = sqlite3.connect(self._path, timeout=BUSY_TIMEOUT_SECONDS, isolation_level=None)
                _set_up_database(self._connection)
            return operation(self._connection)
        except (sqlite3.Error, OSError) as error:
            self._close_connection()
            raise UnavailableError(f"the metadata store {self._path} failed: {error}") from error

    def _close_connection(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None


def _select_values(connection: sqlite3.Connection, keys: Sequence[str]) -> list[bytes | None]:
    query = f"SELECT key, value FROM entries WHERE key IN ({','.join('?' * len(keys))})"
    values = dict(connection.execute(query, keys).fetchall())
    return [values.get(key) for key in keys]


class SqliteMetadataStore:
    """Implements MetadataStore."""

    def __init__(self, path: Path) -> None:
        self._reader = _ConnectionThread(path)
        self._writer = _ConnectionThread(path)

    async def read(self, keys: Sequence[str]) -> list[bytes | None]:
        check_read_limits(keys)
        return await self._reader.run_operation(lambda connection: _select_values(connection, keys))

    async def read_range(self, start: str, end: str) -> list[tuple[str, bytes]]:
        query = "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        return await self._reader.run_operation(lambda connection: connection.execute(query, (start, end)).fetchall())

    async def compare_and_write(
        self,
        expected: Mapping[str, bytes | None],
        writes: Mapping[str, bytes | None],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        check_write_limits(expected, writes, deleted_ranges)
        expected_values = dict(expected)
        deleted_keys = [(key,) for key, value in writes.items() if value is None]
        written_entries = [(key, value) for key, value in writes.items() if value is not None]

        def apply_transaction(connection: sqlite3.Connection) -> bool:
            with connection:
                connection.execute("BEGIN IMMEDIATE")
                if _select_values(connection, list(expected_values)) != list(expected_values.values()):
                    return False
                connection.executemany("DELETE FROM entries WHERE key >= ? AND key < ?", deleted_ranges)
                connection.executemany("DELETE FROM entries WHERE key = ?", deleted_keys)
                connection.executemany("REPLACE INTO entries VALUES (?, ?)", written_entries)
            return True

        return await self._writer.run_operation(apply_transaction)

    def open_replicas(self) -> contextlib.AbstractAsyncContextManager[list["SqliteMetadataStore"]]:
        return contextlib.nullcontext([self])

    async def compact(self) -> None:
        """Do nothing: SQLite keeps no history and reuses free pages."""

    async def close(self) -> None:
        await self._reader.close()
        await self._writer.close()
