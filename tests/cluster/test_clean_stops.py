"""Member b stops and starts while a is down. The supervisors' ports and the ledgers are real."""

import asyncio
import contextlib
import dataclasses
import shutil
from types import SimpleNamespace

import msgspec
import pytest

from expunge.catalog import create_default_catalog
from expunge.cluster import clean_stops, quorum_resume
from expunge.cluster.bucket_confirmation import BucketConfirmer
from expunge.cluster.clean_stops import CleanStopClient
from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import resolve_node_deployment, write_quorum_file
from expunge.cluster.etcd.start_counters import ExchangeCounter
from expunge.cluster.ports import is_listening, reserve_ports
from expunge.cluster.quorum_synchronizer import QuorumSynchronizer
from expunge.cluster.supervisor_server import serve_supervisor_port
from expunge.config import FIRST_QUORUM_GENERATION, NodeConfig, Quorum
from expunge.errors import UnavailableError
from expunge.services.ledger.server import run_ledger
from expunge.services.store.catalog_copy import CatalogWriter
from expunge.storage.ledger.protocol import ChangeCursor, ListChanges
from expunge.storage.quorum_view import DeclareDiskCurrent


class Members:
    def __init__(self, directory, stack):
        self._directory, self._stack = directory, stack
        write_secrets(directory / "secrets.json", generate_secrets())
        nodes = ", ".join(f'{{name = "{name}", base_port = {reserve_ports(1, stack)}}}' for name in "abc")
        keys = f'secrets_file = "secrets.json"\nledger_archive = "archive"\nnodes = [{nodes}]'
        (directory / "expunge.toml").write_text(f"[cluster]\n{keys}")
        self.ledger_directory = directory / "b" / "b" / "ledger"

    async def create_supervisor(self, name, **changes):
        deployment = resolve_node_deployment(self._directory / name, self._directory / "expunge.toml", name)
        deployment = dataclasses.replace(deployment, **changes)
        write_quorum_file(deployment, Quorum(FIRST_QUORUM_GENERATION, deployment.config.cluster.nodes))
        synchronizer = QuorumSynchronizer(deployment)
        await self._stack.enter_async_context(synchronizer.pool)
        return deployment, synchronizer, CleanStopClient(deployment, synchronizer)

    async def start_peer(self, name):
        """Its ledger knows no peer, so that it calls no other."""
        deployment, synchronizer, client = await self.create_supervisor(name)
        node, confirmer = deployment.get_own_node(), BucketConfirmer(deployment, synchronizer)
        server = serve_supervisor_port(deployment, node, synchronizer, confirmer, client, {}.get)
        await self._stack.enter_async_context(server)
        settings = next(item for item in deployment.list_processes() if item.role == "ledger")
        settings = msgspec.structs.replace(settings, quorum=Quorum(FIRST_QUORUM_GENERATION + 1, (node,)))
        ledger = asyncio.create_task(run_ledger(settings, stop := asyncio.Event()))
        self._stack.push_async_callback(asyncio.wait_for, ledger, None)
        self._stack.callback(stop.set)
        while not await is_listening(node, "ledger"):
            assert not ledger.done()
        return node, synchronizer.pool

    async def stop_member(self, has_caught_up=True, is_etcd_current=True, cluster_version=2):
        deployment, _, client = await self.create_supervisor("b")
        self.ledger_directory.mkdir(parents=True, exist_ok=True)
        self.ledger_directory.with_name("etcd").mkdir(exist_ok=True)
        (self.ledger_directory / "start-id").write_text(deployment.start_id if has_caught_up else "earlier")
        catalog = create_default_catalog(deployment.config.get_specification())
        catalog = msgspec.structs.replace(catalog, revision=1, cluster_version=cluster_version)
        await CatalogWriter(str(self.ledger_directory.parent), None).save_catalog(catalog)
        await client.record_stop(is_etcd_current)

    async def is_start_trusted(self):
        _, synchronizer, client = await self.create_supervisor("b")
        await client.claim_last_stop()
        return synchronizer.is_disk_declared_current


@pytest.fixture
async def members(tmp_path, monkeypatch):
    monkeypatch.setattr(clean_stops, "CALL_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(clean_stops, "PEER_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr("expunge.cluster.quorum_synchronizer.PEER_TIMEOUT_SECONDS", 60)
    async with contextlib.AsyncExitStack() as stack:
        members = Members(tmp_path, stack)
        members.witness, members.pool = await members.start_peer("c")
        yield members


async def test_unchanged_disk_is_trusted_once(members):
    await members.stop_member()
    data = (path := members.ledger_directory.with_name(clean_stops.FILE_NAME)).read_bytes()
    assert await members.is_start_trusted()
    path.write_bytes(data)  # The volume is rolled back to its snapshot of the stop.
    assert not await members.is_start_trusted()


@pytest.mark.parametrize("condition", [{"has_caught_up": False}, {"is_etcd_current": False}, {"cluster_version": 1}])
async def test_stop_proves_nothing_unless_the_disk_was_current(members, condition):
    await members.stop_member(**condition)
    assert not await members.is_start_trusted()


async def test_stop_beside_both_peers_leaves_no_digest(members):
    await members.start_peer("a")
    await members.stop_member()
    assert not await members.is_start_trusted()


async def test_copy_of_one_file_is_not_trusted(members, tmp_path):
    members.ledger_directory.mkdir(parents=True)
    (path := members.ledger_directory / "items").write_text("old")
    shutil.copy2(path, tmp_path / "items")
    path.write_text("new")
    await members.stop_member()
    change_time = path.stat().st_ctime_ns
    while path.stat().st_ctime_ns == change_time:
        shutil.copy2(tmp_path / "items", path)
    assert not await members.is_start_trusted()


@pytest.mark.parametrize(
    ("service", "call"), [("ledger", ListChanges(ChangeCursor())), ("supervisor", ExchangeCounter("b", 0))]
)
async def test_start_from_another_disk_ends_the_trust(members, service, call):
    await members.stop_member()
    with contextlib.suppress(UnavailableError):  # The witness runs no etcd member.
        await members.pool.call(members.witness.host, members.witness.get_port(service), call, 60)
    assert not await members.is_start_trusted()


async def test_digest_expires(members, monkeypatch):
    await members.stop_member()
    expiry_time = clean_stops.read_lease_clock() + clean_stops.VALIDITY_SECONDS
    monkeypatch.setattr(clean_stops, "read_lease_clock", lambda: expiry_time)
    assert not await members.is_start_trusted()


@pytest.mark.parametrize("has_flag", [False, True])
async def test_declaration_waits_for_the_expiry_if_the_witness_does_not_answer(members, monkeypatch, has_flag):
    await members.stop_member()
    monkeypatch.setattr(clean_stops, "RETRY_DELAY_SECONDS", 0)
    monkeypatch.setattr(clean_stops, "read_clock", lambda: 0)
    _, synchronizer, client = await members.create_supervisor("b", trusts_disk=has_flag)
    calls = asyncio.Queue()

    async def fail_call(*arguments):
        calls.put_nowait(arguments)
        raise UnavailableError("the witness is cut off")

    async def start_member():
        await client.claim_last_stop()
        if not has_flag:
            await client.declare_disk_current(DeclareDiskCurrent())
            await client.revoke_last_stop()

    monkeypatch.setattr(synchronizer.pool, "call", fail_call)
    start = asyncio.create_task(start_member())
    monkeypatch.setattr(clean_stops, "read_clock", lambda: 1.04 * clean_stops.VALIDITY_SECONDS)
    for _ in range(3):
        await asyncio.wait_for(calls.get(), 60)
    assert not start.done() and not synchronizer.is_disk_declared_current
    monkeypatch.setattr(clean_stops, "read_clock", lambda: 1.06 * clean_stops.VALIDITY_SECONDS)
    await start
    assert has_flag or synchronizer.is_disk_declared_current


async def test_resume_returns_only_once_a_deferred_declaration_is_in_effect(members, monkeypatch):
    await members.stop_member()
    monkeypatch.setattr(quorum_resume, "POLL_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(clean_stops, "read_clock", lambda: 0)
    _, synchronizer, client = await members.create_supervisor("b")
    call_count, waits = 0, []

    async def call_supervisor(host, port, request, timeout_seconds):
        nonlocal call_count
        if (call_count := call_count + 1) == 3:
            assert not synchronizer.is_disk_declared_current
            monkeypatch.setattr(clean_stops, "read_clock", lambda: 2 * clean_stops.VALIDITY_SECONDS)
            await client.revoke_last_stop()
        return await client.declare_disk_current(request)

    await quorum_resume.declare_disks_current(SimpleNamespace(call=call_supervisor), [NodeConfig("b")], waits.append)
    assert synchronizer.is_disk_declared_current
    assert waits == [pytest.approx(1.05 * clean_stops.VALIDITY_SECONDS)]
