"""A start leaves a trace in the archive before it serves, because an outage may prevent every later write."""

from unittest.mock import AsyncMock, Mock

import pytest

from expunge.errors import RolledBackError, UnavailableError
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.services.controller import rollback_guard
from expunge.storage.archive.ledger_archive import LedgerArchive
from expunge.storage.metadata.commit_log import CommitLog, read_position
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.support.identities import MemoryLedger


@pytest.fixture
def create_guard(create_settings, tmp_path, monkeypatch):
    def refuse_recovery(evidence):
        raise RolledBackError(f"{evidence.is_archive_ahead()=}")

    monkeypatch.setattr(rollback_guard, "plan_recovery", refuse_recovery)
    monkeypatch.setattr(rollback_guard, "collect_inventory", AsyncMock())
    monkeypatch.setattr(LedgerCopies, "read_nodes", AsyncMock())
    (ledger := MemoryLedger()).put_versions = AsyncMock()
    return lambda store: rollback_guard.RollbackGuard(create_settings(tmp_path / "data"), Mock(), store, ledger)


async def start_cluster(guard, store):
    """The leader then writes nothing to the archive."""
    log = CommitLog(store, await guard.check_state(await read_position(store), b"a/1"))
    await log.take_over(b"a/1")
    await guard.record_takeover(log.position.commit_number)


async def test_rollback_to_before_a_start_is_detected_without_a_write_of_its_leader(create_guard):
    store, snapshot = FaultyStore(), FaultyStore()
    await CommitLog(snapshot, await read_position(snapshot)).take_over(b"a/1")
    for _ in range(2):
        await start_cluster(create_guard(store), store)
    with pytest.raises(RolledBackError, match=r"is_archive_ahead\(\)=True"):
        await start_cluster(create_guard(snapshot), snapshot)


async def test_start_is_repeated_if_its_takeover_cannot_be_recorded(create_guard, monkeypatch):
    await start_cluster(create_guard(store := FaultyStore()), store)
    monkeypatch.setattr(LedgerArchive, "write_takeover", AsyncMock(side_effect=UnavailableError("outage")))
    with pytest.raises(RolledBackError, match="until it can use its ledger archive"):
        await start_cluster(guard := create_guard(store), store)
    assert guard.is_at_rest
