"""Ledger database format 1, in which the histories of versions are not encrypted."""

import sqlite3
from collections.abc import Callable

from expunge.storage.ledger.protocol import VERSION_PREFIX, LedgerItem, get_prefix_end


def seal_stored_histories(connection: sqlite3.Connection, read_sealed_item: Callable[[str], LedgerItem]) -> None:
    """Replace each history. The file is then rewritten, because its free pages hold deleted histories too."""
    query = "SELECT key FROM items WHERE key >= ? AND key < ?"
    for (key,) in connection.execute(query, (VERSION_PREFIX, get_prefix_end(VERSION_PREFIX))).fetchall():
        item = read_sealed_item(key)
        with connection:
            values = (item.checksum, item.value, key)
            connection.execute("UPDATE items SET checksum = ?, value = ? WHERE key = ?", values)
    connection.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE)")
