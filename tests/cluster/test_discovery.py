"""How a node with `[cluster] seeds` finds its cluster, and when it may found one."""

import asyncio
import contextlib
import dataclasses
import random
import socket

import pytest
from msgspec.structs import replace

from expunge.cluster import dependencies, discovery
from expunge.cluster.addresses import format_address, parse_node
from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import NodeOptions, resolve_node_deployment, store_deployment, write_quorum_file
from expunge.cluster.discovery import ArchiveState, Discovery, discover_nodes, plan_discovery
from expunge.cluster.peer_reports import ExchangePeerReport, PeerReport, merge_nodes
from expunge.cluster.ports import reserve_ports
from expunge.cluster.validation import check_own_address
from expunge.config import PORTS_PER_NODE, NodeConfig, Quorum
from expunge.errors import InvalidInputError, UnavailableError
from expunge.identity.claims import Claim, Incarnation
from expunge.storage.archive.claims import take_over
from expunge.storage.archive.location import create_quorum_location
from expunge.storage.archive.search import create_archive
from expunge.transport.rpc import RpcServer

NODES = tuple(NodeConfig(name, f"{name}.example") for name in "abcdef")
SEEDS = tuple(map(format_address, NODES[:3]))
FOUNDED = Quorum(1, NODES[:3])
SEEDS_KEY = 'seeds = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]\n'


def create_report(node, quorum=None, is_running=False, seeds=SEEDS):
    nodes = merge_nodes(node, quorum.members if quorum else ())
    return PeerReport(node, seeds, quorum or Quorum(0, (node,)), nodes, is_running)


def index_reports(*reports):
    return {format_address(report.node): report for report in reports}


EMPTY_SEEDS = index_reports(*map(create_report, NODES[:3]))


def test_empty_seeds_without_an_archive_found_a_cluster_of_exactly_the_seeds():
    reports = EMPTY_SEEDS | index_reports(create_report(NODES[3]))
    for node in NODES[:3]:
        assert plan_discovery(create_report(node), False, reports, ArchiveState()) == Discovery(NODES[:3])
    with pytest.raises(UnavailableError, match="have not founded"):
        plan_discovery(create_report(NODES[3]), False, reports, ArchiveState())


@pytest.mark.parametrize(
    ("last_report", "archive", "message"),
    [
        (None, ArchiveState(), r"\['c.example:8700'\] do not answer"),
        (create_report(NODES[2]), ArchiveState(True, ("d.example:8700",)), "exists, and last ran at .*d.example"),
        (create_report(NODES[2]), ArchiveState(error="timeout"), "archive cannot be read: timeout"),
        (create_report(NODES[2], FOUNDED), ArchiveState(), "have a cluster's data"),
        (create_report(NODES[2], seeds=SEEDS[::-1]), ArchiveState(), r"other \[cluster\] seeds"),
        (create_report(NODES[3]), ArchiveState(), "advertises another address"),
    ],
)
def test_empty_seed_waits_without_proof_that_the_cluster_is_new(last_report, archive, message):
    reports = {address: report for address, report in (EMPTY_SEEDS | {SEEDS[2]: last_report}).items() if report}
    with pytest.raises(UnavailableError, match=message):
        plan_discovery(create_report(NODES[0]), False, reports, archive)


def test_member_of_the_claim_is_joined_only_if_it_shares_a_seed():
    quorum, archive, own = Quorum(7, NODES[3:]), ArchiveState(True), create_report(NODES[0])
    peer = create_report(NODES[3], quorum, is_running=True, seeds=(SEEDS[0], "x:1", "y:1"))
    assert plan_discovery(own, False, index_reports(peer), archive) == Discovery((NODES[0], *NODES[3:]), quorum)
    with pytest.raises(UnavailableError, match="set another"):
        plan_discovery(own, False, index_reports(replace(peer, seeds=("x:1", "y:1", "z:1"))), archive)


def test_disk_starts_alone_at_its_address_and_waits_for_a_running_peer_at_another():
    own, unreadable = create_report(NODES[0], FOUNDED), ArchiveState(error="timeout")
    assert plan_discovery(own, False, {}, unreadable) == Discovery(NODES[:3])
    with pytest.raises(UnavailableError, match="--moved"):
        plan_discovery(own, True, index_reports(create_report(NODES[1], FOUNDED)), unreadable)
    running_reports = index_reports(create_report(NODES[1], FOUNDED, is_running=True))
    assert set(plan_discovery(own, True, running_reports, unreadable).nodes) == set(NODES[:3])


def simulate_starts(seed):
    """Return how often a quorum was founded, among lost replies, restarts, emptied disks and an unreadable archive."""
    generator = random.Random(seed)
    disks, proposals, running_nodes = {}, set(), set()
    memories = {node: {} for node in NODES}
    has_archive, founding_count = False, 0
    for _ in range(400):
        node, draw = generator.choice(NODES), generator.random()
        if draw < 0.15:
            running_nodes.discard(node)
            proposals.discard(node)
            memories[node] = {}
            # Until the first leader has created the archive, only the founders' disks know of the cluster.
            if has_archive and generator.random() < 0.7:
                disks.pop(node, None)
        elif draw < 0.2 and running_nodes & disks.keys() >= set(NODES[:3]):
            has_archive = True
        elif node in proposals:
            if any(peer in disks and peer in running_nodes for peer in NODES[:3]):
                proposals.remove(node)
                disks[node] = FOUNDED
            elif proposals >= set(NODES[:3]):
                proposals.remove(node)
                disks[node], founding_count = FOUNDED, founding_count + 1
        elif node not in running_nodes:
            peers = [peer for peer in NODES if peer == node or generator.random() < 0.6]
            memories[node] |= index_reports(
                *(create_report(peer, disks.get(peer), peer in running_nodes) for peer in peers)
            )
            archive = ArchiveState(has_archive) if generator.random() < 0.8 else ArchiveState(error="timeout")
            with contextlib.suppress(UnavailableError):
                result = plan_discovery(create_report(node, disks.get(node)), False, memories[node], archive)
                running_nodes.add(node)
                if quorum := disks.get(node) or result.quorum:
                    disks[node] = quorum
                else:
                    proposals.add(node)
    return founding_count


def test_no_schedule_founds_a_second_quorum():
    founding_counts = [simulate_starts(seed) for seed in range(200)]
    assert max(founding_counts) == 1 and sum(founding_counts) > 190


@pytest.fixture
def resolve_node(tmp_path):
    write_secrets(tmp_path / "secrets.json", generate_secrets())

    def resolve_node(cluster_keys, name, options):
        path = tmp_path / "expunge.toml"
        path.write_text(f'[cluster]\nsecrets_file = "secrets.json"\nledger_archive = "archive"\n{cluster_keys}')
        return resolve_node_deployment(tmp_path / name, path, name, options=options)

    return resolve_node


def test_seeds_agree_on_their_nodes_and_a_later_node_finds_the_quorum_through_the_archive(resolve_node, monkeypatch):
    monkeypatch.setattr(discovery, "ROUND_INTERVAL_SECONDS", 0.02)

    async def run_nodes(nodes):
        seeds = [format_address(node) for node in nodes[:3]]
        deployments = [
            resolve_node(f"seeds = {seeds}", node.name, NodeOptions(format_address(node), f"zone-{node.name}"))
            for node in nodes
        ]
        founders = await asyncio.gather(*map(discover_nodes, deployments[:3]))
        for founder in founders:
            assert [node.zone for node in founder.config.cluster.nodes] == ["zone-a", "zone-b", "zone-c"]
            assert founder.read_quorum() == Quorum(0, tuple(nodes[:3]))

        # Every seed has been replaced, and one returns with an empty disk.
        quorum, settings = Quorum(7, tuple(nodes[3:])), founders[0].list_processes()[0]
        claim = Claim(settings.cluster_id, Incarnation(1, "first"), create_quorum_location(quorum, ()))
        await take_over([(await create_archive(settings)).claims], claim)

        async def get_report(request):
            return create_report(nodes[4], quorum, is_running=True, seeds=tuple(seeds))

        server = RpcServer(settings.secrets.internal_token, None, {ExchangePeerReport: get_report})
        await server.start(nodes[4].host, nodes[4].get_port("supervisor"))
        joined = await discover_nodes(deployments[0])
        await server.close()
        assert joined.read_quorum() == quorum and set(joined.config.cluster.nodes) == {nodes[0], *nodes[3:]}

        # Its next start needs no peer.
        store_deployment(joined, "1")
        restarted = await discover_nodes(resolve_node(f"seeds = {seeds}", "a", NodeOptions(seeds[0])))
        assert restarted.read_quorum() == quorum and set(restarted.config.cluster.nodes) == {nodes[0], *nodes[3:]}
        with pytest.raises(InvalidInputError, match="address of every node"):
            await discover_nodes(dataclasses.replace(deployments[3], is_restoring=True))

    with contextlib.ExitStack() as reservations:
        base_port = reserve_ports(6, reservations)
        nodes = [NodeConfig(name, base_port=base_port + index * PORTS_PER_NODE) for index, name in enumerate("abcdef")]
        asyncio.run(asyncio.wait_for(run_nodes(nodes), 60))


@pytest.mark.parametrize(
    ("address", "host", "base_port"),
    [
        ("A.example", "a.example", 8700),
        ("10.0.0.1:9000", "10.0.0.1", 9000),
        ("::1", "::1", 8700),
        ("[::1]:9", "::1", 9),
    ],
)
def test_address_has_an_optional_base_port(address, host, base_port):
    assert parse_node("a", address, None, "seeds") == NodeConfig("a", host, base_port)


@pytest.mark.parametrize(
    ("cluster_keys", "options", "message"),
    [
        (SEEDS_KEY, NodeOptions(), "pass this node's --advertise-address"),
        (SEEDS_KEY, NodeOptions("https://127.0.0.1"), "HOST or HOST:BASE_PORT"),
        (SEEDS_KEY, NodeOptions("127.0.0.1:0"), "base_port"),
        (SEEDS_KEY, NodeOptions("0.0.0.0"), "no address at which"),
        (SEEDS_KEY, NodeOptions("127.0.0.1", zone="a b"), "zone"),
        (SEEDS_KEY, NodeOptions("127.0.0.1", listen_host="0.0.0.0:8700"), "without a port"),
        (SEEDS_KEY, NodeOptions("127.0.0.1", listen_host="0.0.0.0"), "allow_plaintext"),
        (SEEDS_KEY.replace("127.0.0.3", "c.example"), NodeOptions("127.0.0.1"), "allow_plaintext"),
        (SEEDS_KEY.replace("0.3", "0.2:8700"), NodeOptions("127.0.0.1"), "each only once"),
        (SEEDS_KEY + "quorum_size = 5", NodeOptions("127.0.0.1"), "there are 3"),
        (SEEDS_KEY + 'metadata = "sqlite"', NodeOptions("127.0.0.1"), "cannot share SQLite"),
        (SEEDS_KEY + 'nodes = [{name = "a"}]', NodeOptions("127.0.0.1"), "not both"),
        ('seeds = ["127.0.0.1"]', NodeOptions("127.0.0.1"), "3 or more"),
        ('nodes = [{name = "a"}]', NodeOptions(zone="a"), r"need \[cluster\] seeds"),
    ],
)
def test_invalid_seeds_and_addresses_are_refused(resolve_node, cluster_keys, options, message):
    with pytest.raises(InvalidInputError, match=message):
        resolve_node(cluster_keys, "a", options)


def test_start_waits_while_dns_lacks_the_host_or_has_an_old_address(monkeypatch, caplog):
    resolve_host = socket.getaddrinfo
    answers = [None, "192.0.2.1", "192.0.2.1", "127.0.0.1", "127.0.0.1"]

    def resolve_next(host, port):
        if (address := answers.pop(0)) is None:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return resolve_host(address, port)

    def find_bind_error(host, port):
        return None if resolve_next(host, port)[0][4][0] == "127.0.0.1" else OSError(99, "Cannot assign")

    monkeypatch.setattr(socket, "getaddrinfo", resolve_next)
    monkeypatch.setattr("expunge.cluster.validation.find_bind_error", find_bind_error)
    monkeypatch.setattr(dependencies, "RETRY_DELAY_SECONDS", 0)
    dependencies.retry_until_available(lambda: check_own_address("a.example", "a.example"))
    assert not answers and "a.example does not resolve" in caplog.text


def test_readdressed_node_is_checked_against_the_newer_quorum_of_its_peer(resolve_node):
    old_nodes = tuple(NodeConfig(name, f"127.0.0.{index + 1}") for index, name in enumerate("abc"))
    deployment = resolve_node(SEEDS_KEY, "a", NodeOptions(advertised_address="127.0.0.1"))
    deployment = discovery._apply_discovery(deployment, Discovery(old_nodes))
    store_deployment(deployment, "model-1")
    write_quorum_file(deployment, Quorum(1, old_nodes), False)
    moved = resolve_node(SEEDS_KEY, "a", NodeOptions(advertised_address="127.0.0.9"))
    members = (old_nodes[2], NodeConfig("d", "127.0.0.4"), NodeConfig("e", "127.0.0.5"))
    nodes = (moved.get_own_node(), *members)
    assert discovery._apply_discovery(moved, Discovery(nodes, Quorum(13, members))).config.cluster.nodes == nodes
    with pytest.raises(InvalidInputError, match="addresses of its quorum"):
        discovery._apply_discovery(moved, Discovery(nodes))
