"""Empty disks lead only once the members in the archive's claim have joined their quorum."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from expunge.config import Quorum
from expunge.errors import ClusterReplacedError, UnavailableError
from expunge.identity.claims import Incarnation
from expunge.services.controller.incarnation import claim_archives
from expunge.services.controller.previous_members import list_unconfirmed_members
from expunge.services.controller.rollback_guard import RollbackGuard
from tests.identity.test_starts import start_with_erasure
from tests.support.disks import read_files
from tests.support.identities import Disks, MemoryLedger


def create_founder_settings(create_settings):
    """Six nodes are configured, and the first three have founded a quorum."""
    settings = create_settings("abcxyz")
    return replace(settings, quorum=Quorum(1, settings.config.cluster.nodes[:3]))


@pytest.mark.parametrize(
    ("joined_names", "running_names", "expected_names"), [("", "", "xyz"), ("x", "yz", "yz"), ("xy", "", "")]
)
async def test_majority_of_the_last_members_must_join(create_settings, joined_names, running_names, expected_names):
    original = await start_with_erasure(create_settings("xyz", generation=7))

    async def call_nodes(nodes, service, request, timeout_seconds):
        quorums = dict.fromkeys(joined_names, request.quorum)
        quorums |= dict.fromkeys(running_names, original.client.settings.quorum)
        return {node: SimpleNamespace(quorum=quorums[node.name]) for node in nodes if node.name in quorums}

    settings, pool = create_founder_settings(create_settings), SimpleNamespace(call_nodes=call_nodes)
    addresses = await list_unconfirmed_members(settings, pool, Incarnation(), await original.archive.read_claim())
    assert addresses == [f"{name}:8700" for name in expected_names]


async def test_controller_writes_nothing_while_the_last_members_do_not_answer(create_settings, tmp_path):
    await start_with_erasure(create_settings("xyz", generation=7))
    expected_files, pool = read_files(tmp_path / "archive", "*/*/*/*"), Mock(call_nodes=AsyncMock(return_value={}))
    guard = RollbackGuard(create_founder_settings(create_settings), pool, AsyncMock(), MemoryLedger())
    with pytest.raises(UnavailableError, match="last ran on x:8700, y:8700, z:8700"):
        await guard.check_state(Mock(), b"a/leader")
    assert read_files(tmp_path / "archive", "*/*/*/*") == expected_files


async def test_declared_move_fences_the_members_that_have_not_joined(create_settings):
    original = await start_with_erasure(create_settings("xyz", generation=7))
    client = Disks(replace(create_founder_settings(create_settings), is_moved=True)).client
    await claim_archives(client, await client.find_archives(), is_at_rest=True, counts_other_nodes=False)
    with pytest.raises(ClusterReplacedError):
        await original.start_cluster()
