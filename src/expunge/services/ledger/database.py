"""One node's copy of the ledger, in SQLite. The methods block, and one thread calls them all."""

import contextlib
import itertools
import logging
import os
import secrets
import sqlite3
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from expunge.control.state.entities import MAX_SMALL_ENTRY_BYTES
from expunge.data.tombstones.sealing import HistoryCipher
from expunge.errors import DiskFullError, UnavailableError
from expunge.format_versions import LEDGER_DATABASE_FORMAT
from expunge.migrations.ledger_database_v1 import seal_stored_histories
from expunge.services.ledger.file_scrubber import FileScrubber
from expunge.storage.disk.device_reads import open_direct
from expunge.storage.disk.durability import create_directory, sync_path
from expunge.storage.ledger.client import ENTRY_PREFIX, get_entry_key_range, select_ancestors
from expunge.storage.ledger.protocol import (
    MAX_PAGE_BYTES,
    MAX_PAGE_ITEMS,
    RETAINED_VERSION_COUNT,
    VERSION_PREFIX,
    ChangeCursor,
    ChangePage,
    ItemHeader,
    ItemPage,
    LedgerItem,
    ListChanges,
    ReadEntries,
    ReadItemRange,
    Snapshot,
    create_item,
    get_prefix_end,
)

logger = logging.getLogger(__name__)

# A probe fails for this long after a failed write, since a nearly full disk accepts small ones. Merges repeat sooner.
_WRITE_FAILURE_SECONDS = 2
_FILE_NAME = "ledger.sqlite"
_DAMAGED_FILE_NAME = "damaged.sqlite"
_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
BEGIN;
CREATE TABLE IF NOT EXISTS items (row_id INTEGER PRIMARY KEY, key TEXT UNIQUE, rank INTEGER, checksum BLOB, value BLOB);
-- One row for each start of the process. A peer's cursor is valid up to the first row of any later session.
CREATE TABLE IF NOT EXISTS sessions (number INTEGER PRIMARY KEY, id BLOB UNIQUE, first_row_id INTEGER);
CREATE TABLE IF NOT EXISTS peer_cursors (peer_name TEXT PRIMARY KEY, session_id BLOB, row_id INTEGER);
CREATE TABLE IF NOT EXISTS initialized (is_initialized INTEGER PRIMARY KEY);
COMMIT;
"""
_SELECT_ITEMS = "SELECT row_id, key, rank, checksum, value FROM items"
_WINS_OVER_STORED_ITEM = (
    "NOT EXISTS (SELECT 1 FROM items WHERE key = given.key AND (rank, checksum) >= (given.rank, given.checksum))"
)
_MERGE_ITEM = """
INSERT INTO items VALUES (?, ?, ?, ?, ?) ON CONFLICT (key) DO UPDATE
SET row_id = excluded.row_id, rank = excluded.rank, checksum = excluded.checksum, value = excluded.value
WHERE NOT coalesce((rank, checksum) >= (excluded.rank, excluded.checksum), FALSE)
"""
_MAX_ROW_ID = 2**40
_SCRUB_ROW_COUNT = 100
_SCRUB_BYTES_PER_SECOND = 500_000
_DEFAULT_CHECKPOINT_PAGE_COUNT = 1000
# Nearly two million packed ids. The checkpoint blocks the node for a quarter of a second on a disk of 125 MiB/s.
_WAVE_CHECKPOINT_PAGE_COUNT = 8000
_CHECKPOINT_DELAY_SECONDS = 10


class DamagedLedgerError(UnavailableError):
    """The row `row_id` fails its checksum, or, if that is None, SQLite found the file corrupt."""

    def __init__(self, message: str, row_id: int | None = None) -> None:
        super().__init__(message)
        self.row_id = row_id


@contextlib.contextmanager
def translate_errors() -> Iterator[None]:
    try:
        yield
    except sqlite3.DatabaseError as error:
        primary_code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if primary_code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
            raise DamagedLedgerError(f"the ledger database is corrupt: {error}") from error
        error_type = DiskFullError if primary_code == sqlite3.SQLITE_FULL else UnavailableError
        raise error_type(f"the ledger database failed: {error}") from error


class LedgerDatabase:
    """Call the methods inside `translate_errors`."""

    def __init__(self, directory: Path, tombstone_key: bytes) -> None:
        self._cipher = HistoryCipher(tombstone_key)
        self.path = directory / _FILE_NAME
        # Whether this database has ever merged those of all its peers.
        self.is_initialized = False
        self.peer_cursors: dict[str, ChangeCursor] = {}
        self._saved_peer_cursors: dict[str, ChangeCursor] = {}
        self.download_path = directory / "download.sqlite"
        # Set while all writes stay in the write-ahead log, so that the file itself can be copied.
        self.snapshot: Snapshot | None = None
        self._session_id = b""
        self._last_row_id = 0
        self._has_moved_file = False
        self._scrubbed_row_id = 0
        self._file_scrubber, self._log_scrubber = FileScrubber(), FileScrubber()
        self._next_scrub_time = self._wave_end_time = 0.0
        # When a write of items last failed. None once a later write has reached the disk.
        self._write_failure_time: float | None = None

    def _connect(self) -> sqlite3.Connection:
        create_directory(self.path.parent)
        self.path.touch(mode=0o600)
        # Closing any descriptor of the file releases SQLite's locks on it, so these outlast the connection.
        self._file = self.path.open("r+b", buffering=0)
        self._direct_file = open(open_direct(self.path), "rb", buffering=0)  # noqa: SIM115
        self._file_status = os.fstat(self._file.fileno())
        sync_path(self.path.parent)
        return sqlite3.connect(self.path, cached_statements=16)

    def open(self) -> None:
        self._connection = connection = self._connect()
        connection.text_factory = lambda data: data.decode(errors="replace")
        if format_version := self._query_value("PRAGMA user_version"):  # SQLite gives a new file version 0.
            LEDGER_DATABASE_FORMAT.check_version(format_version, self.path)
        connection.executescript(_SCHEMA)
        if format_version == 1:
            seal_stored_histories(connection, lambda key: self._seal_item(*self.read_items([key]).items))
        if format_version != LEDGER_DATABASE_FORMAT.version:
            connection.execute(f"PRAGMA user_version = {LEDGER_DATABASE_FORMAT.version}")
        self._session_id = secrets.token_bytes(16)
        self._last_row_id = self._query_value("SELECT max(row_id) FROM items") or 0
        with connection:
            connection.execute("INSERT INTO sessions VALUES (NULL, ?, ?)", (self._session_id, self._last_row_id + 1))
        self.is_initialized = bool(self._query_value("SELECT count(*) FROM initialized"))
        rows = connection.execute("SELECT * FROM peer_cursors")
        self.peer_cursors = {name: ChangeCursor(session_id, row_id) for name, session_id, row_id in rows}
        self._saved_peer_cursors = dict(self.peer_cursors)

    def _seal_item(self, item: LedgerItem) -> LedgerItem:
        """Every write passes here, so a history from an old backup is sealed like one from the leader."""
        if not item.key.startswith(VERSION_PREFIX):
            return item
        return create_item(item.key, item.rank, self._cipher.seal_history(item.value))

    def close(self) -> None:
        self.snapshot = None
        if hasattr(self, "_connection"):
            self._connection.close()
            self._file.close()
            self._direct_file.close()

    def is_new(self) -> bool:
        return not self.is_initialized and self._last_row_id == 0

    def get_size(self) -> int:
        return int(self._query_value("PRAGMA page_count") * self._query_value("PRAGMA page_size"))

    def freeze_file(self) -> Snapshot:
        """Move every write so far into the file, and leave it unchanged until `unfreeze_file` or `close`."""
        if self._query_value("PRAGMA wal_checkpoint(TRUNCATE)"):
            raise UnavailableError(f"another process is reading {self.path}")
        self._connection.execute("PRAGMA wal_autocheckpoint = 0")
        self.snapshot = Snapshot(secrets.token_bytes(16), self.get_size(), self.get_position())
        return self.snapshot

    def unfreeze_file(self) -> None:
        self.snapshot = None
        self._connection.execute(f"PRAGMA wal_autocheckpoint = {_DEFAULT_CHECKPOINT_PAGE_COUNT}")

    def read_file(self, offset: int, size: int) -> bytes:
        """Unlike the other methods, this one may run in any thread."""
        return os.pread(self._file.fileno(), size, offset)

    def install_download(self, peer_name: str, cursor: ChangeCursor) -> None:
        """Replace this new database with `download_path`, which is the file of `peer_name` at `cursor`."""
        with contextlib.closing(sqlite3.connect(self.download_path)) as connection:
            # No journal may outlive a crash, because the next download would inherit it.
            connection.execute("PRAGMA journal_mode = OFF")
            with connection:
                connection.execute("DELETE FROM initialized")
                row = (peer_name, cursor.session_id, cursor.row_id)
                connection.execute("INSERT OR REPLACE INTO peer_cursors VALUES (?, ?, ?)", row)
        sync_path(self.download_path)
        self.close()
        self.download_path.replace(self.path)
        self.open()

    def check_file(self) -> None:
        """Raise UnavailableError if the file was deleted or replaced, since no later process would find a write."""
        with contextlib.suppress(FileNotFoundError):
            if os.path.samestat(self.path.stat(), self._file_status):
                return
        raise UnavailableError(f"{self.path} was deleted or replaced while it was open")

    def set_initialized(self) -> None:
        with self._connection:
            self._connection.execute("INSERT OR IGNORE INTO initialized VALUES (1)")
        self.is_initialized, self._has_moved_file = True, False

    def discard_damage(self, row_id: int | None) -> None:
        """Remove the row `row_id`, or move the whole file aside, and close. The database is then uninitialized."""
        if row_id is not None:
            with self._connection:
                self._connection.execute("DELETE FROM items WHERE row_id = ?", (row_id,))
                self._connection.execute("DELETE FROM initialized")
                self._connection.execute("DELETE FROM peer_cursors")
        self.is_initialized = False
        self.close()
        if row_id is None:
            # SQLite deletes the write-ahead log of an empty database, so a crash between these renames is safe.
            for suffix in ("", "-wal", "-shm"):
                with contextlib.suppress(FileNotFoundError):
                    Path(f"{self.path}{suffix}").replace(self.path.with_name(f"{_DAMAGED_FILE_NAME}{suffix}"))
            self._has_moved_file = True

    def salvage_items(self) -> None:
        """Merge the intact rows of the file that this process has moved aside, if any."""
        if self._has_moved_file:
            items = _iterate_intact_items(self.path.with_name(_DAMAGED_FILE_NAME))
            while page := list(itertools.islice(items, _SCRUB_ROW_COUNT)):
                self.write_items(page)

    def write_items(self, items: list[LedgerItem]) -> None:
        """Merge `items` durably. Without items, raise if the database cannot write, and usually write nothing."""
        if (failure_time := self._write_failure_time) is not None:
            if not items and time.monotonic() < failure_time + _WRITE_FAILURE_SECONDS:
                raise UnavailableError(f"a write to {self.path} has just failed")
            # A merge may change no page, and so succeed on a disk that fails every write. This statement changes one.
            self._connection.execute(f"PRAGMA user_version = {LEDGER_DATABASE_FORMAT.version}")
        try:
            if items:
                self._merge_items(items)
        except sqlite3.OperationalError as error:
            if failure_time is None:
                logger.error("cannot write to %s: %s", self.path, error)
            self._write_failure_time = time.monotonic()
            raise
        if failure_time is not None and time.monotonic() >= failure_time + _WRITE_FAILURE_SECONDS:
            self._write_failure_time = None

    def _merge_items(self, items: list[LedgerItem]) -> None:
        """The transaction also saves `peer_cursors`."""
        peer_cursors = dict(self.peer_cursors)
        self._set_checkpoint_size(items)
        with self._connection as connection:
            self._insert_winners(items)
            if any(item.key.startswith(VERSION_PREFIX) for item in items):
                # The rank of a history is its number of steps.
                connection.execute(
                    "DELETE FROM items WHERE key IN (SELECT key FROM"
                    " (SELECT key, sum(max(rank, 1)) OVER (ORDER BY key DESC) - max(rank, 1) AS later_count"
                    " FROM items WHERE key >= ? AND key < ?) WHERE later_count >= ?)",
                    (VERSION_PREFIX, get_prefix_end(VERSION_PREFIX), RETAINED_VERSION_COUNT),
                )
            if peer_cursors != self._saved_peer_cursors:
                rows = [(name, cursor.session_id, cursor.row_id) for name, cursor in peer_cursors.items()]
                connection.executemany("INSERT OR REPLACE INTO peer_cursors VALUES (?, ?, ?)", rows)
        self._saved_peer_cursors = peer_cursors

    def _insert_winners(self, items: list[LedgerItem]) -> None:
        """A statement that selected the rows would first copy them to a temporary file."""
        rows = []
        for item in map(self._seal_item, items):
            self._last_row_id += 1
            rows.append((self._last_row_id, item.key, item.rank, item.checksum, item.value))
        self._connection.executemany(_MERGE_ITEM, rows)

    def _set_checkpoint_size(self, items: list[LedgerItem]) -> None:
        """A checkpoint writes a large entry a second time, so it waits until a wave is over."""
        now = time.monotonic()
        if any(len(item.value) > MAX_SMALL_ENTRY_BYTES and item.key.startswith(ENTRY_PREFIX) for item in items):
            self._wave_end_time = now + _CHECKPOINT_DELAY_SECONDS
        if self.snapshot is None:
            page_count = _WAVE_CHECKPOINT_PAGE_COUNT if now < self._wave_end_time else _DEFAULT_CHECKPOINT_PAGE_COUNT
            self._connection.execute(f"PRAGMA wal_autocheckpoint = {page_count}")

    def read_items(self, keys: list[str]) -> ItemPage:
        """Return the items in the order of `keys`, of which there are MAX_PAGE_ITEMS at most."""
        query = f"{_SELECT_ITEMS} WHERE key IN ({','.join('?' * len(keys))})"
        rows = {row[1]: row for row in self._connection.execute(query, keys)}
        return _create_page(rows[key] for key in keys if key in rows)

    def read_range(self, request: ReadItemRange) -> ItemPage:
        query = f"{_SELECT_ITEMS} WHERE key >= ? AND key < ? ORDER BY key"
        with contextlib.closing(self._connection.execute(query, (request.start, request.end))) as rows:
            return _create_page(rows, min(request.max_count, MAX_PAGE_ITEMS))

    def read_entries(self, request: ReadEntries) -> list[LedgerItem]:
        # SQLite has the length of a value without reading it.
        query = (
            "SELECT row_id, key, rank, checksum, CASE WHEN is_omitted THEN NULL ELSE value END, is_omitted FROM"
            " (SELECT *, NOT ? AND length(value) > ? AS is_omitted FROM items WHERE key >= ? AND key < ?)"
            " ORDER BY key DESC"
        )
        bounds = get_entry_key_range(request.after_sequence, request.head)
        parameters = (request.includes_large_entries, MAX_SMALL_ENTRY_BYTES, *bounds)
        with contextlib.closing(self._connection.execute(query, parameters)) as rows:
            page = _create_page(row[:-1] for row in itertools.takewhile(lambda row: not row[-1], rows))
        return select_ancestors(page.items, request.head)

    def get_position(self) -> ChangeCursor:
        return ChangeCursor(self._session_id, self._last_row_id)

    def _find_merged_row_id(self, cursor: ChangeCursor) -> int:
        """Return the row of this file through which the holder of `cursor` has merged."""
        if cursor.session_id == self._session_id:
            return cursor.row_id
        # This file may be an older copy of the one that issued `cursor`, in which case row ids were reused.
        first_row_id: int | None = self._query_value(
            "SELECT min(first_row_id) FROM sessions WHERE number > (SELECT number FROM sessions WHERE id = ?)",
            cursor.session_id,
        )
        return min(cursor.row_id, (first_row_id or 1) - 1)

    def list_changes(self, request: ListChanges) -> ChangePage:
        row_id = max(map(self._find_merged_row_id, (request.cursor, *request.other_cursors)))
        rows = self._connection.execute(
            "SELECT row_id, key, rank, checksum FROM items WHERE row_id > ? ORDER BY row_id LIMIT ?",
            (row_id, MAX_PAGE_ITEMS),
        ).fetchall()
        next_cursor = ChangeCursor(self._session_id, rows[-1][0] if rows else row_id)
        headers = [ItemHeader(*row[1:]) for row in rows]
        return ChangePage(headers, next_cursor, len(rows) == MAX_PAGE_ITEMS, self.is_initialized)

    def find_missing_keys(self, headers: list[ItemHeader]) -> list[str]:
        """Return the keys of the `headers` that would win over this database's items."""
        if not headers:
            return []
        query = _create_with_clause(len(headers), "key", "rank", "checksum")
        query += f" SELECT key FROM given WHERE {_WINS_OVER_STORED_ITEM}"
        values = [value for header in headers for value in (header.key, header.rank, header.checksum)]
        return [key for (key,) in self._connection.execute(query, values)]

    def scrub_files(self) -> None:
        """Compare the next part of the file and of its write-ahead log with the device, and repair it there."""
        self._file_scrubber.scrub_part(self._file.fileno(), self._direct_file.fileno())
        with (
            contextlib.suppress(OSError),
            open(f"{self.path}-wal", "r+b", buffering=0) as log,
            open(open_direct(log.name), "rb", buffering=0) as direct_log,
        ):
            self._log_scrubber.scrub_part(log.fileno(), direct_log.fileno())

    def scrub_rows(self) -> None:
        """Verify the next few rows, and start again after the last. A pause follows a large row."""
        if time.monotonic() < self._next_scrub_time:
            return
        if self._scrubbed_row_id == 0:
            self._connection.execute("PRAGMA shrink_memory")  # SQLite's own cache would hide a damaged page.
        query = f"{_SELECT_ITEMS} WHERE row_id > ? ORDER BY row_id"
        with contextlib.closing(self._connection.execute(query, (self._scrubbed_row_id,))) as rows:
            page = _create_page(rows, _SCRUB_ROW_COUNT)
        self._next_scrub_time = time.monotonic() + sum(len(item.value) for item in page.items) / _SCRUB_BYTES_PER_SECOND
        last_key = page.items[-1].key if page.is_truncated else ""
        self._scrubbed_row_id = self._query_value("SELECT max(row_id) FROM items WHERE key = ?", last_key) or 0

    def _query_value(self, query: str, *parameters: object) -> Any:
        return self._connection.execute(query, parameters).fetchall()[0][0]


def read_intact_items(directory: Path, after_key: str) -> ItemPage:
    """Read the database in `directory`, if it has one, whether or not its ledger node runs. See `ReadDiskLedger`."""
    path = directory.absolute() / _FILE_NAME
    if not path.exists():
        return ItemPage([], is_truncated=False)
    with translate_errors(), contextlib.closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as connection:
        connection.text_factory = lambda data: data.decode(errors="replace")
        if not connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'items'").fetchall():
            return ItemPage([], is_truncated=False)
        rows = connection.execute(f"{_SELECT_ITEMS} WHERE key > ? ORDER BY key", (after_key,))
        return _create_page(row for row in rows if _is_intact(LedgerItem(*row[1:])))


def _iterate_intact_items(path: Path) -> Iterator[LedgerItem]:
    """Read a corrupt database by single rows. After each error in a row, the next search skips 1% more row ids."""
    query, row_id, skipped_count = f"{_SELECT_ITEMS} WHERE row_id > ? ORDER BY row_id LIMIT 1", 0, 1.0
    with contextlib.closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as connection:
        connection.text_factory = lambda data: data.decode(errors="replace")
        while row_id < _MAX_ROW_ID:
            try:
                row = connection.execute(query, (row_id,)).fetchone()
            except sqlite3.DatabaseError:
                row_id, skipped_count = row_id + int(skipped_count), 1.01 * skipped_count
                continue
            if row is None:
                return
            row_id, skipped_count = max(row[0], row_id + 1), 1.0
            if _is_intact(item := LedgerItem(*row[1:])):
                yield item


def _is_intact(item: LedgerItem) -> bool:
    """A damaged row may have a value of any type."""
    return isinstance(item.value, bytes) and item.is_intact()


def _create_with_clause(row_count: int, *columns: str) -> str:
    """Return a WITH clause that binds `row_count` rows of parameters to the table `given`."""
    row = f"({','.join('?' * len(columns))})"
    return f"WITH given({','.join(columns)}) AS (VALUES {','.join([row] * row_count)})"


def _create_page(rows: Iterable[tuple[int, str, int, bytes, bytes]], max_count: int = MAX_PAGE_ITEMS) -> ItemPage:
    items: list[LedgerItem] = []
    page_bytes = 0
    for row_id, key, rank, checksum, value in rows:
        item = LedgerItem(key, rank, checksum, value)
        if not _is_intact(item):
            raise DamagedLedgerError(f"the ledger item with {row_id=} fails its checksum", row_id)
        items.append(item)
        page_bytes += len(value)
        if len(items) >= max_count or page_bytes >= MAX_PAGE_BYTES:
            return ItemPage(items, is_truncated=True)
    return ItemPage(items, is_truncated=False)
