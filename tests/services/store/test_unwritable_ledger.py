"""The leader's probe of a ledger whose writes fail."""

import asyncio
import sqlite3
from contextlib import suppress
from unittest.mock import Mock

import pytest

from expunge.errors import ExpungeError
from expunge.services.controller.quorum_probe import _probe_service
from expunge.services.ledger.database import LedgerDatabase
from expunge.storage.ledger.protocol import create_item


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/health-misses-unwritable-ledger.md")
async def test_probe_fails_after_a_failed_write(cluster, monkeypatch):
    monkeypatch.setattr(LedgerDatabase, "write_items", Mock(side_effect=sqlite3.OperationalError("disk I/O error")))
    with suppress(ExpungeError):
        await cluster.open_ledger(0).merge_items([create_item("key", 1, b"value")])
    (error,) = await asyncio.gather(_probe_service(cluster.pool, "ledger", cluster.nodes[0]), return_exceptions=True)
    assert error is not None
