"""Calls that the leader refuses at first: during a failover, and while its queue is full."""

import asyncio
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from expunge import formats, protocol
from expunge.catalog import create_default_catalog
from expunge.config import NodeConfig, ProcessSettings
from expunge.errors import (
    ArchiveUnreadableError,
    CatalogChangedError,
    ClusterReplacedError,
    NotLeaderError,
    OverloadedError,
    UnavailableError,
)
from expunge.services import leader_client
from expunge.services.gateway.erasure_requests import ErasureTargets
from expunge.services.gateway.erasures import ErasureService
from expunge.services.identity import create_identity
from expunge.services.leader_client import LeaderClient
from tests.support.fake_serving import SECRETS, create_config
from tests.support.waiting import WAIT_SECONDS

FAILOVER_SECONDS = 0.3


@pytest.fixture
def settings(tmp_path):
    config = create_config()
    node = config.cluster.nodes[0]
    return ProcessSettings(role="gateway", node=node, node_directory=str(tmp_path), config=config, secrets=SECRETS)


async def test_time_without_a_leader_counts_towards_the_deadline(settings):
    received_time, waited_durations = time.monotonic(), []

    async def call_controller(host, port, request, timeout_seconds):
        if time.monotonic() < received_time + FAILOVER_SECONDS:
            raise NotLeaderError("node-0 is a standby")
        if isinstance(request, protocol.ProbeLeader):
            return create_identity(settings)
        waited_durations.append(request.erasures[0].waited_seconds)
        return [formats.ErasureStatus(request.erasures[0].id, 1, 1, 0)]

    leader = LeaderClient(SimpleNamespace(call=call_controller), settings)
    ensemble, catalog = settings.config.ensemble, create_default_catalog(settings.config.get_specification())
    context = SimpleNamespace(leader=leader, tombstone_key=bytes(32), ensemble=ensemble, catalog=catalog, nodes=[])
    service = ErasureService(context)
    async with asyncio.TaskGroup() as tasks:
        submissions = tasks.create_task(service.submissions.process_groups())
        await service.erase_targets(ErasureTargets(["user"], [None], received_time), timeout_seconds=0)
        submissions.cancel()
    assert waited_durations[0] >= FAILOVER_SECONDS - 0.01


async def test_takeover_is_noticed_before_the_probe_of_the_frozen_leader_ends(settings, monkeypatch):
    monkeypatch.setattr(leader_client, "TAKEOVER_CHECK_SECONDS", 0)
    nodes = tuple(NodeConfig(f"node-{index}", f"host-{index}") for index in range(3))
    settings = replace(settings, config=replace(settings.config, cluster=replace(settings.config.cluster, nodes=nodes)))
    is_frozen, refused_probe_count = False, 0

    async def call_controller(host, port, request, timeout_seconds):
        nonlocal is_frozen, refused_probe_count
        is_probe = isinstance(request, protocol.ProbeLeader)
        if host == "host-0":
            is_frozen = is_frozen or not is_probe
            if is_frozen:
                await asyncio.Event().wait()
        elif host == "host-2" or refused_probe_count < 10:
            refused_probe_count += is_frozen
            raise NotLeaderError(f"{host} is a standby")
        return create_identity(settings) if is_probe else host

    leader = LeaderClient(SimpleNamespace(call=call_controller), settings)
    assert await asyncio.wait_for(leader.call(protocol.GetLedgerHead()), WAIT_SECONDS) == "host-1"


async def test_call_to_a_frozen_leader_fails_with_the_explanation_of_a_standby(settings, monkeypatch):
    monkeypatch.setattr(leader_client, "TAKEOVER_CHECK_SECONDS", 0)
    is_frozen, refused_probes = False, asyncio.Queue()

    async def call_controller(host, port, request, timeout_seconds):
        nonlocal is_frozen
        if not isinstance(request, protocol.ProbeLeader):
            is_frozen = True
            for _ in range(2):  # The second search starts after the first has ended.
                await refused_probes.get()
            raise UnavailableError(f"{host}:{port} did not answer")
        if is_frozen:
            refused_probes.put_nowait(request)
            raise NotLeaderError("no answer from: controller on node-1")
        return create_identity(settings)

    leader = LeaderClient(SimpleNamespace(call=call_controller), settings)
    with pytest.raises(UnavailableError, match="controller on node-1"):
        await leader.call(protocol.GetClusterStatus(), timeout_seconds=0)


async def test_call_to_a_frozen_leader_fails_as_soon_as_a_standby_knows_of_a_replacement(settings, monkeypatch):
    monkeypatch.setattr(leader_client, "TAKEOVER_CHECK_SECONDS", 0)
    nodes = tuple(NodeConfig(f"node-{index}", f"host-{index}") for index in range(3))
    settings = replace(settings, config=replace(settings.config, cluster=replace(settings.config.cluster, nodes=nodes)))
    is_frozen = False

    async def call_controller(host, port, request, timeout_seconds):
        nonlocal is_frozen
        is_frozen |= not isinstance(request, protocol.ProbeLeader)
        if host != "host-0":
            raise ClusterReplacedError("replaced") if is_frozen else NotLeaderError(f"{host} is a standby")
        if is_frozen:
            await asyncio.Event().wait()
        return create_identity(settings)

    leader = LeaderClient(SimpleNamespace(call=call_controller), settings)
    with pytest.raises(ClusterReplacedError):
        await asyncio.wait_for(leader.call(protocol.GetLedgerHead()), WAIT_SECONDS)


@pytest.mark.parametrize("refusal_type", [OverloadedError, CatalogChangedError])
@pytest.mark.parametrize("is_reply_lost", [False, True])
async def test_erasure_is_refused_only_if_no_earlier_call_may_have_stored_it(settings, refusal_type, is_reply_lost):
    errors = [refusal_type("refused"), *[UnavailableError("no reply")] * is_reply_lost]

    async def call_controller(host, port, request, timeout_seconds):
        if isinstance(request, protocol.ProbeLeader):
            return create_identity(settings)
        raise errors.pop()

    with pytest.raises(UnavailableError if is_reply_lost else refusal_type, match="refused"):
        await LeaderClient(SimpleNamespace(call=call_controller), settings).call(protocol.SubmitErasures([]))


@pytest.mark.parametrize("has_standbys", [True, False])
async def test_unreadable_archive_is_reported_only_if_no_standby_can_take_over(settings, has_standbys):
    nodes = tuple(NodeConfig(f"node-{index}", f"host-{index}") for index in range(3))
    settings = replace(settings, config=replace(settings.config, cluster=replace(settings.config.cluster, nodes=nodes)))

    async def call_controller(host, port, request, timeout_seconds):
        if has_standbys and host != "host-0":
            raise NotLeaderError(f"{host} is a standby")
        raise ArchiveUnreadableError("start with --skip-archive-check")

    leader = LeaderClient(SimpleNamespace(call=call_controller), settings)
    with pytest.raises(UnavailableError, match="is a standby" if has_standbys else "--skip-archive-check"):
        await leader.call(protocol.GetClusterStatus(), timeout_seconds=0)
