"""The leader's probe of a ledger whose writes fail."""

import pytest

from expunge.errors import UnavailableError
from expunge.services.controller.quorum_probe import _probe_service
from expunge.services.ledger import database
from expunge.storage.ledger.protocol import WriteItems, create_item


async def test_probe_fails_from_a_failed_write_until_the_database_can_write(cluster, monkeypatch):
    node, merge_items, connections = cluster.nodes[0], database.LedgerDatabase._merge_items, []

    def merge_without_write_access(self, items):
        connections.append(self._connection)
        self._connection.execute("PRAGMA query_only = ON")
        merge_items(self, items)

    async def probe_ledger():
        await _probe_service(cluster.pool, "ledger", node)

    await cluster.open_ledger(0).read_items(["key"])
    with monkeypatch.context() as patch:
        patch.setattr(database.LedgerDatabase, "_merge_items", merge_without_write_access)
        with pytest.raises(UnavailableError, match="readonly"):
            await cluster.pool.call(node.host, node.get_port("ledger"), WriteItems([create_item("key", 1, b"")]), 30)
    monkeypatch.setattr(database, "_WRITE_FAILURE_SECONDS", 0)
    with pytest.raises(UnavailableError, match="readonly"):
        await probe_ledger()
    connections[0].execute("PRAGMA query_only = OFF")
    monkeypatch.setattr(database, "_WRITE_FAILURE_SECONDS", 3600)
    with pytest.raises(UnavailableError, match="has just failed"):
        await probe_ledger()
    monkeypatch.setattr(database, "_WRITE_FAILURE_SECONDS", 0)
    await probe_ledger()
