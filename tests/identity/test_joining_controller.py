"""A replacement does not wait for a node that its original's claim lacks, so that node must not lead."""

from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from expunge.config import NodeConfig, QuorumChange
from expunge.errors import UnavailableError
from expunge.services.controller.rollback_guard import RollbackGuard
from expunge.storage.quorum_view import QUORUM_KEY
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.support.identities import MemoryLedger


@pytest.mark.parametrize("action", ["add", "remove"])
async def test_only_a_member_takes_over_without_the_start_up_checks(create_settings, action):
    settings, node, position = create_settings("abc"), NodeConfig("d", "d"), Mock()

    async def check_state(members):
        quorum = settings.quorum.create_next_generation(members, QuorumChange(action, node))
        guard = RollbackGuard(replace(settings, node=node, quorum=quorum), Mock(), FaultyStore(), MemoryLedger())
        guard.is_at_rest = False
        return await guard.check_state(position, b"d/1")

    assert await check_state((*settings.quorum.members, node)) is position
    with pytest.raises(UnavailableError, match="no member"):
        await check_state(settings.quorum.members)


async def test_former_member_that_missed_its_removal_does_not_take_over(create_settings):
    settings, store, position = create_settings("abc"), FaultyStore(), Mock()
    guard = RollbackGuard(settings, Mock(), store, MemoryLedger())
    guard.is_at_rest = False
    assert await guard.check_state(position, b"a/1") is position
    members = tuple(node for node in settings.quorum.members if node != settings.node)
    quorum = settings.quorum.create_next_generation(members, None)
    assert await store.compare_and_write({QUORUM_KEY: None}, {QUORUM_KEY: msgspec.json.encode(quorum)})
    with pytest.raises(UnavailableError, match="no member"):
        await guard.check_state(position, b"a/1")
