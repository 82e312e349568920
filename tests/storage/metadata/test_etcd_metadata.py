"""Behavior that is specific to etcd, on real members."""

import asyncio
import signal
import ssl
import subprocess
from contextlib import ExitStack, suppress

import pytest
from aetcd import rpc
from msgspec.structs import replace

from expunge.cluster.credentials import generate_secrets
from expunge.cluster.ports import reserve_ports
from expunge.config import TlsConfig
from expunge.errors import UnavailableError
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.metadata.commit_log import MAX_PART_BYTES
from expunge.storage.metadata.etcd_connection import (
    EtcdConnection,
    EtcdMember,
    get_managed_url,
    issue_managed_credentials,
)
from expunge.storage.metadata.etcd_metadata import RANGE_PAGE_BYTES
from tests.support.etcd_cluster import EtcdCluster, write_with_retries


@pytest.fixture
def cluster(tmp_path):
    with EtcdCluster(tmp_path, commits_starts=False) as cluster:
        yield cluster


@pytest.fixture
async def store(cluster):
    store = cluster.open_store(0)
    await write_with_retries(store, {"key": b"1"})
    yield store
    await store.close()


def open_external_store(settings, **cluster_fields):
    cluster_config = replace(settings.config.cluster, **cluster_fields)
    return open_metadata_store(replace(settings, config=replace(settings.config, cluster=cluster_config)))


async def test_read_goes_through_raft_and_adds_no_revision(cluster, store):
    before = await cluster.read_status(0)
    for _ in range(20):
        assert await store.read(["key"]) == [b"1"]
    after = await cluster.read_status(0)
    assert after.raftIndex >= before.raftIndex + 20
    assert after.header.revision == before.header.revision


async def test_pages_of_large_values_stay_small(store, monkeypatch):
    expected_entries = [(f"log/{index:02}", bytes(MAX_PART_BYTES if index < 12 else 1)) for index in range(40)]
    for key, value in expected_entries:
        await write_with_retries(store, {key: value})
    reply_sizes, call_hedged, test_task = [], EtcdConnection.call_hedged, asyncio.current_task()

    async def record_reply_size(connection, call):
        reply = await call_hedged(connection, call)
        if asyncio.current_task() is test_task:  # Other tasks of this process probe the members.
            reply_sizes.append(reply.ByteSize())
        return reply

    monkeypatch.setattr(EtcdConnection, "call_hedged", record_reply_size)
    assert await store.read_range("log/", "log0") == expected_entries
    assert len(reply_sizes) == 5 and max(reply_sizes) < 1.1 * RANGE_PAGE_BYTES


@pytest.mark.parametrize("is_leader", [True, False])
async def test_reads_survive_a_frozen_preferred_member(cluster, store, is_leader):
    frozen_index = (await cluster.find_leader_index() + (not is_leader)) % 3
    client = cluster.open_store(frozen_index)
    assert await client.read(["key"]) == [b"1"]
    cluster.signal_member(frozen_index, signal.SIGSTOP)
    # The write is conditional, because an attempt that timed out can still land when the frozen member resumes.
    async with asyncio.timeout(90):
        while True:
            with suppress(UnavailableError):
                await store.compare_and_write({"key": b"1"}, {"key": b"2"})
                break
    assert await client.read(["key"]) == [b"2"]
    assert await client.compare_and_write({"key": b"2"}, {"key": b"3"})
    cluster.signal_member(frozen_index, signal.SIGCONT)
    await client.close()
    client = cluster.open_store(frozen_index)
    assert await client.read(["key"]) == [b"3"]
    await client.close()


async def test_calls_without_a_quorum_raise_and_later_recover(cluster, store):
    for index in (1, 2):
        cluster.signal_member(index, signal.SIGSTOP)
    with pytest.raises(UnavailableError):
        await store.compare_and_write({"key": b"other"}, {"key": b"2"})
    with pytest.raises(UnavailableError):
        await store.read(["key"])
    for index in (1, 2):
        cluster.signal_member(index, signal.SIGCONT)
    await write_with_retries(store, {"other": b""})
    assert await store.read(["key"]) == [b"1"]


async def test_compaction_discards_only_history_before_the_previous_call(cluster, store):
    revisions = []
    for value in (b"2", b"3"):
        await write_with_retries(store, {"key": value})
        revisions.append((await cluster.read_status(0)).header.revision)
        await store.compact()
    for _ in range(3):
        await cluster.read_status(0)
    member = cluster.connect_to_member(0)
    async with member.channel:
        reply = await member.kv.Range(rpc.RangeRequest(key=b"/expunge/key", revision=revisions[0]))
        assert reply.kvs[0].value == b"2"
        with pytest.raises(rpc.AioRpcError, match="compacted"):
            await member.kv.Range(rpc.RangeRequest(key=b"/expunge/key", revision=revisions[0] - 1))
    for _ in range(3):
        await store.compact()


async def test_managed_member_refuses_clients_without_the_secrets(cluster, store):
    node, secrets = cluster.settings[0].node, cluster.settings[0].secrets
    ca_certificate = issue_managed_credentials(node, secrets).ca_certificate
    foreign_credentials = issue_managed_credentials(node, generate_secrets())._replace(ca_certificate=ca_certificate)
    url = get_managed_url(node)
    for member in (EtcdMember(url, foreign_credentials), EtcdMember(url.replace("https", "http"), None)):
        async with member.channel:
            with pytest.raises(rpc.AioRpcError):
                await member.kv.Range(rpc.RangeRequest(key=b"/expunge/key"), timeout=5)
    context = ssl.create_default_context(cadata=ca_certificate.decode())
    for service in ("etcd", "etcd_peer"):
        with pytest.raises((ssl.SSLError, ConnectionError, asyncio.IncompleteReadError)):
            reader, writer = await asyncio.open_connection(node.host, node.get_port(service), ssl=context)
            writer.write(b"GET /version HTTP/1.0\r\n\r\n")
            await reader.readexactly(1)


async def test_existing_cluster_with_tls_keeps_prefixes_apart_and_is_not_compacted(cluster, store):
    # The two other members may have stored the key before this one has started and written its certificates.
    revision = (await cluster.read_status(0)).header.revision
    tls_directory = cluster.get_directory(0) / "etcd-tls"
    other_store = open_external_store(
        cluster.settings[0],
        etcd_endpoints=tuple(get_managed_url(settings.node) for settings in cluster.settings),
        etcd_prefix="/other/",
        etcd_tls=TlsConfig(*(str(tls_directory / name) for name in ("cert.pem", "key.pem", "trusted-ca.pem"))),
    )
    for value in (b"a", b"b", b"c"):
        assert await other_store.compare_and_write({}, {"key": value})
        await other_store.compact()
    assert await other_store.read_range("", "z") == [("key", b"c")]
    await other_store.compare_and_write({}, {}, [("", "z")])
    await other_store.close()
    member = cluster.connect_to_member(0)
    async with member.channel:
        assert (await member.kv.Range(rpc.RangeRequest(key=b"/expunge/key", revision=revision))).kvs[0].value == b"1"
    assert await store.read_range("", "z") == [("key", b"1")]


async def test_existing_plaintext_cluster_with_one_dead_endpoint(cluster, tmp_path):
    with ExitStack() as resources:
        base_port = reserve_ports(1, resources)
        dead_url, url, peer_url = (f"http://127.0.0.1:{base_port + offset}" for offset in range(3))
        flags = [f"--{name}-client-urls={url}" for name in ("listen", "advertise")]
        flags += [f"--{name}-peer-urls={peer_url}" for name in ("listen", "initial-advertise")]
        flags += [f"--data-dir={tmp_path / 'external'}", f"--initial-cluster=default={peer_url}"]
        process = resources.enter_context(subprocess.Popen(["etcd", *flags], stderr=subprocess.DEVNULL))
        resources.callback(process.kill)
        store = open_external_store(cluster.settings[0], etcd_endpoints=(dead_url, url))
        await write_with_retries(store, {"key": b"1"})
        assert await store.read(["key"]) == [b"1"]
        await store.close()
