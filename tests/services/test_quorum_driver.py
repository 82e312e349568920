"""A request to change the quorum, against scripted peers."""

from time import sleep as block_event_loop
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from expunge.config import ClusterConfig, NodeConfig, ProcessSettings, QuorumChange
from expunge.errors import InvalidInputError, UnavailableError
from expunge.protocol import ChangeQuorum, RemoveNode
from expunge.services.controller import quorum_driver
from expunge.services.controller.quorum_driver import QuorumDriver
from expunge.services.controller.quorum_probe import PROBE_TIMEOUT_SECONDS
from expunge.storage.archive.location import create_quorum_location
from expunge.storage.quorum_view import QUORUM_KEY
from expunge.transport.rpc import RpcPool
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.support.fake_serving import SECRETS, create_config

NODES = tuple(NodeConfig(name, base_port=1000 * index) for index, name in enumerate("abcde", 1))


@pytest.mark.parametrize("service", ["controller", "supervisor"])
async def test_timeouts_during_a_stall_of_the_leader_do_not_refuse_a_removal(tmp_path, monkeypatch, service):
    config = create_config(cluster=ClusterConfig(nodes=NODES, metadata="sqlite"))
    settings = ProcessSettings(
        role="controller", node=NODES[1], node_directory=str(tmp_path), config=config, secrets=SECRETS
    )
    silent_ports = {node.get_port(service) for node in NODES}
    stall_durations = [PROBE_TIMEOUT_SECONDS]

    async def call_peer(pool, host, port, request, timeout_seconds):
        if stall_durations:
            block_event_loop(stall_durations.pop())
        if port in silent_ports:
            raise UnavailableError(f"{port=} did not answer")
        return SimpleNamespace(node_name=NODES[port // 1000 - 1].name)

    monkeypatch.setattr(RpcPool, "call", call_peer)
    store, request = FaultyStore(), ChangeQuorum("remove", "a", None)
    driver = QuorumDriver(settings, store)
    machine = Mock(membership=Mock(list_storage_nodes=lambda: NODES, describe_name_conflict=lambda *_: None))

    with pytest.raises(UnavailableError, match="the leader stalled"):
        await driver.handle_request(request, machine)
    assert await store.read([QUORUM_KEY]) == [None]
    with pytest.raises(InvalidInputError, match="start"):
        await driver.handle_request(request, machine)
    silent_ports.clear()
    assert (await driver.handle_request(request, machine)).quorum.change == QuorumChange("remove", NODES[0])


async def test_reverted_addition_for_a_removed_member_waits_for_the_timeout_and_ranks_last(tmp_path, monkeypatch):
    cluster = ClusterConfig(nodes=NODES[:3], metadata="sqlite")
    config = create_config(cluster=cluster)
    settings = ProcessSettings(
        role="controller", node=NODES[1], node_directory=str(tmp_path), config=config, secrets=SECRETS
    )

    async def call_peer(pool, host, port, request, timeout_seconds):
        return SimpleNamespace(node_name=NODES[port // 1000 - 1].name)

    monkeypatch.setattr(RpcPool, "call", call_peer)
    clock = SimpleNamespace(monotonic=Mock(return_value=0))
    monkeypatch.setattr(quorum_driver, "time", clock)
    membership = Mock(
        list_storage_nodes=lambda: NODES[1:],
        list_running_members=lambda now: [Mock(record=Mock(node=node)) for node in NODES[1:]],
        is_removed=lambda name: name == "a",
        describe_name_conflict=lambda *_: None,
    )
    driver, machine = QuorumDriver(settings, FaultyStore()), Mock(membership=membership)

    async def plan_replacement():
        await driver.handle_removal(RemoveNode("a"), machine, AsyncMock())
        return driver.get_progress().quorum.change

    assert await plan_replacement() == QuorumChange("add", NODES[3])
    assert (await driver.handle_request(ChangeQuorum("remove", "d", None), machine)).quorum.change is None
    clock.monotonic.return_value = cluster.replacement_timeout_seconds - 1
    assert await plan_replacement() is None
    clock.monotonic.return_value = cluster.replacement_timeout_seconds
    assert await plan_replacement() == QuorumChange("add", NODES[4])


def prepare_replacement(tmp_path, monkeypatch, archive):
    """Return a driver and its machine. The member "a" is silent, and has been removed from the cluster."""
    config = create_config(cluster=ClusterConfig(nodes=NODES[:3], metadata="sqlite"))
    settings = ProcessSettings(
        role="controller", node=NODES[1], node_directory=str(tmp_path), config=config, secrets=SECRETS
    )

    async def call_peer(pool, host, port, request, timeout_seconds):
        if port == NODES[0].get_port("supervisor"):
            raise UnavailableError(f"{port=} did not answer")
        return SimpleNamespace(node_name=NODES[port // 1000 - 1].name)

    monkeypatch.setattr(RpcPool, "call", call_peer)
    monkeypatch.setattr(quorum_driver, "find_archive", archive.find_archive)
    membership = Mock(
        list_storage_nodes=lambda: NODES[1:],
        list_running_members=lambda now: [Mock(record=Mock(node=node)) for node in NODES[1:]],
        is_removed=lambda name: name == "a",
    )
    machine = Mock(membership=membership, seat_disks=Mock(get_required_generation=lambda: 0))
    machine.versions.header.version, machine.shards.catalog.cluster_version = 0, 2
    return QuorumDriver(settings, FaultyStore()), machine


@pytest.mark.parametrize("fault", ["absent", "unreachable", "read_only"])
async def test_silent_member_is_removed_only_while_the_archive_can_record_its_successor(tmp_path, monkeypatch, fault):
    archive = AsyncMock()
    archive.find_archive.return_value = None if fault == "absent" else archive
    archive.find_archive.side_effect = UnavailableError("no answer") if fault == "unreachable" else None
    archive.write_probe.side_effect = UnavailableError("read-only") if fault == "read_only" else None
    driver, machine = prepare_replacement(tmp_path, monkeypatch, archive)
    await driver.handle_removal(RemoveNode("a"), machine, AsyncMock())
    assert driver.get_progress().quorum.change is None
    archive.find_archive.return_value = archive
    archive.find_archive.side_effect = archive.write_probe.side_effect = None
    await driver.handle_removal(RemoveNode("a"), machine, AsyncMock())
    assert driver.get_progress().quorum.change == QuorumChange("remove", NODES[0])


@pytest.mark.parametrize("outage_step", [0, 1, 2, 3, 4, 10])
async def test_started_replacement_ends_with_three_members(tmp_path, monkeypatch, outage_step):
    """The archive fails before the step with the index `outage_step`. Its last claim must name every member."""
    archive = AsyncMock()
    archive.find_archive.return_value = archive
    driver, machine = prepare_replacement(tmp_path, monkeypatch, archive)
    location = create_quorum_location(driver.get_progress().quorum, ())
    archive.read_claim.side_effect = lambda: Mock(location=location)
    for name in ("find_ledger_blocker", "find_service_blocker"):
        monkeypatch.setattr(quorum_driver, name, lambda *_: None)
    await driver.handle_removal(RemoveNode("a"), machine, AsyncMock())
    for step in range(20):
        if step == 10:
            assert driver.get_progress().quorum.members == (NODES[1:4] if outage_step else NODES[:3])
        current_location = create_quorum_location(driver.get_progress().quorum, ())
        assert set(current_location.members) <= {*location.members, *location.joining_members}
        is_down = outage_step <= step < 10
        archive.find_archive.side_effect = UnavailableError("no answer") if is_down else None
        location = location if is_down else current_location
        await driver._run_step(machine, *await driver._read_quorum())
    assert driver.get_progress().quorum.members == NODES[1:4]


async def test_no_successor_is_recorded_before_the_upgrade_is_finalized(tmp_path, monkeypatch):
    driver, machine = prepare_replacement(tmp_path, monkeypatch, AsyncMock())
    machine.shards.catalog.cluster_version = 1
    await driver.handle_removal(RemoveNode("a"), machine, AsyncMock())
    assert (driver.get_progress().quorum.vacancy, driver.get_progress().quorum.successor) == (NODES[0], None)
