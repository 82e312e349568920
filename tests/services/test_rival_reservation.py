"""A controller that is about to lose the first election reserves no versions."""

from unittest.mock import AsyncMock, Mock

import pytest

from expunge.config import ProcessSettings
from expunge.services.controller import rollback_guard
from expunge.storage.metadata.commit_log import CommitLog, LeadershipLostError, read_position
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.support.fake_serving import SECRETS, create_config


async def test_rival_that_reads_the_reservation_of_the_winner_writes_none(tmp_path, monkeypatch):
    config, store = create_config(), FaultyStore()
    node = config.cluster.nodes[0]
    settings = ProcessSettings(
        role="controller", node=node, node_directory=str(tmp_path), config=config, secrets=SECRETS
    )
    position = await read_position(store)

    async def take_over_and_reserve():
        await CommitLog(store, position).take_over(b"node-1/winner")
        return 1

    archive = AsyncMock(read_reservation=take_over_and_reserve)
    guard = rollback_guard.RollbackGuard(settings, Mock(), store, AsyncMock())
    guard.archive_client = AsyncMock()
    guard.archive_client.find_archives.return_value = Mock(error=None, archives=[archive])
    guard.archive_client.prepare_archive.return_value = archive
    monkeypatch.setattr(rollback_guard, "claim_archives", AsyncMock(return_value=False))
    monkeypatch.setattr(guard, "_check_id_rules", AsyncMock())
    monkeypatch.setattr(guard, "_is_state_current", AsyncMock(return_value=True))
    with pytest.raises(LeadershipLostError):
        await guard.check_state(position, b"node-0/rival")
    archive.write_reservation.assert_not_called()
