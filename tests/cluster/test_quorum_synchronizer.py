"""How a node with an empty disk finds out whether it founds a quorum or joins one, and which records it adopts."""

import asyncio
import dataclasses
import errno
import json
from contextlib import ExitStack

import msgspec
import pytest
from cryptography import x509
from msgspec.structs import replace

from expunge.cluster.bucket_confirmation import BucketConfirmer
from expunge.cluster.clean_stops import CleanStopClient
from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import Deployment, resolve_node_deployment, store_deployment, write_quorum_file
from expunge.cluster.ports import reserve_ports
from expunge.cluster.quorum_synchronizer import (
    START_COUNTERS_FILE_NAME,
    QuorumSynchronizer,
    fetch_current_quorum,
    select_newest_quorum,
)
from expunge.cluster.supervisor_server import serve_supervisor_port
from expunge.config import PORTS_PER_NODE, ClusterConfig, Config, NodeConfig, Quorum, load_config
from expunge.errors import DiskFullError, ForbiddenError, InvalidInputError
from expunge.identity.claims import Incarnation
from expunge.storage.metadata.etcd_connection import issue_managed_credentials
from expunge.storage.quorum_view import QUORUM_KEY
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.support.disks import read_files

ORIGINAL, RIVAL, REPLACEMENT = Incarnation(1, "m"), Incarnation(1, "z"), Incarnation(2, "a")


@pytest.mark.parametrize("is_restoring", [False, True])
async def test_restore_founds_no_quorum_before_every_node_has_answered(tmp_path, monkeypatch, is_restoring):
    nodes = tuple(NodeConfig(name, base_port=20000 + index * PORTS_PER_NODE) for index, name in enumerate("abcd"))

    async def fetch_records(*arguments):
        return dict.fromkeys(nodes[:3], Quorum(0, nodes[:3]))

    monkeypatch.setattr("expunge.cluster.quorum_synchronizer.fetch_quorum_records", fetch_records)
    config = Config(cluster=ClusterConfig(nodes=nodes))
    synchronizer = QuorumSynchronizer(
        Deployment(tmp_path, config, generate_secrets(), node_name="a", is_restoring=is_restoring)
    )
    assert await synchronizer._try_bootstrap() == ["d"] * is_restoring
    assert synchronizer.quorum.is_bootstrapped() != is_restoring


def start_synchronizer(directory, name, moved_names="", node_names="abcd", is_moved=False):
    """Start node `name` on an existing etcd, with other addresses for `moved_names` in its configuration."""
    nodes = ", ".join(
        f'{{name = {json.dumps(item)}, host = "127.0.{int(item in moved_names)}.{index + 1}"}}'
        for index, item in enumerate(node_names)
    )
    (config_path := directory / "config.toml").write_text(
        f'[cluster]\nnodes = [{nodes}]\nsecrets_file = "secrets.json"\nmetadata = "etcd"\n'
        'etcd_endpoints = ["http://127.0.0.1:2379"]\nledger_archive = "archive"'
    )
    if is_new := not (directory / "secrets.json").exists():
        write_secrets(directory / "secrets.json", generate_secrets())
    deployment = resolve_node_deployment(directory / "data", config_path, name, is_moved=is_moved)
    store_deployment(deployment, "model-1")
    if is_new:
        write_quorum_file(deployment, Quorum(1, deployment.config.cluster.nodes[:3]))
    return QuorumSynchronizer(deployment)


@pytest.mark.parametrize(("name", "moved_names"), [("d", "bc"), ("a", "b"), ("a", "a")])
async def test_configuration_does_not_move_single_members(tmp_path, name, moved_names):
    expected_quorum = start_synchronizer(tmp_path, name).quorum
    assert start_synchronizer(tmp_path, name, moved_names).quorum == expected_quorum


def check_refused_copy(directory, original_quorum, name, moved_names, node_names):
    """Assert that a start without --moved is refused, and stores nothing that owns the archive or the prefix."""
    expected_files = read_files(directory / "data", "*")
    with pytest.raises(InvalidInputError, match="start each node once with --moved"):
        start_synchronizer(directory, name, moved_names, node_names)
    assert read_files(directory / "data", "*") == expected_files
    config = load_config(directory / "config.toml")
    assert Deployment(directory / "data", config, generate_secrets(), name).read_quorum() == original_quorum


@pytest.mark.parametrize("name", ["a", "d"])
async def test_moved_copy_takes_nothing_from_its_original(tmp_path, name):
    original = start_synchronizer(tmp_path, name)
    with pytest.raises(InvalidInputError, match="one member at a time"):
        start_synchronizer(tmp_path, name, "ab" + name)
    check_refused_copy(tmp_path, original.quorum, name, "abcd", "abcd")
    moved_quorum = start_synchronizer(tmp_path, name, "abcd", is_moved=True).quorum
    assert [node.host for node in moved_quorum.members] == ["127.0.1.1", "127.0.1.2", "127.0.1.3"]
    with pytest.raises(ForbiddenError):
        await original.receive_quorum(moved_quorum)
    assert (original.quorum.generation, moved_quorum.generation) == (1, 2)


@pytest.mark.parametrize("name", ["a", "b"])
async def test_one_of_two_nodes_moves_only_with_the_flag(tmp_path, name):
    check_refused_copy(tmp_path, start_synchronizer(tmp_path, name, node_names="ab").quorum, name, "b", "ab")
    quorum = start_synchronizer(tmp_path, name, "b", node_names="ab", is_moved=True).quorum
    assert (quorum.generation, [node.host for node in quorum.members]) == (2, ["127.0.0.1", "127.0.1.2"])
    assert start_synchronizer(tmp_path, name, "b", node_names="ab").quorum == quorum


async def test_cluster_that_moves_as_a_whole_gets_one_new_record(tmp_path):
    start_synchronizer(tmp_path, "a")
    quorum = start_synchronizer(tmp_path, "a", "abcd", is_moved=True).quorum
    assert [node.host for node in quorum.members] == ["127.0.1.1", "127.0.1.2", "127.0.1.3"]
    for is_moved in (True, False):
        assert start_synchronizer(tmp_path, "a", "abcd", is_moved=is_moved).quorum == quorum


@pytest.mark.parametrize("has_plain_restart", [False, True])
async def test_wrong_address_in_a_move_can_be_corrected(tmp_path, has_plain_restart):
    start_synchronizer(tmp_path, "a")
    wrong_quorum = start_synchronizer(tmp_path, "a", "abcd", node_names="abdc", is_moved=True).quorum
    if has_plain_restart:
        start_synchronizer(tmp_path, "a", "abcd")
    quorum = start_synchronizer(tmp_path, "a", "abcd", is_moved=True).quorum
    assert quorum.members[2].host == "127.0.1.3" and quorum.generation > wrong_quorum.generation
    assert start_synchronizer(tmp_path, "a", "abcd").quorum == quorum


async def test_start_keeps_a_change_that_was_committed_and_not_published(tmp_path):
    synchronizer, store = start_synchronizer(tmp_path, "a"), FaultyStore()
    changed_quorum = Quorum(3, synchronizer.quorum.members[:2])
    store.values[QUORUM_KEY] = msgspec.json.encode(changed_quorum)
    await synchronizer.commit_start(store)
    assert synchronizer.quorum.history_number > 0 and replace(synchronizer.quorum, history_number=0) == changed_quorum
    assert store.values[QUORUM_KEY] == msgspec.json.encode(synchronizer.quorum)


async def test_record_that_arrives_before_the_commit_of_a_start_is_not_adopted(tmp_path):
    synchronizer, store = start_synchronizer(tmp_path, "a"), FaultyStore()
    members, store.faults = synchronizer.quorum.members, ["lost request"] * 2
    await asyncio.gather(
        synchronizer.commit_start(store), synchronizer.receive_quorum(Quorum(4, members[:2], history_number=7))
    )
    assert (synchronizer.quorum.generation, synchronizer.quorum.members) == (1, members)


@pytest.mark.parametrize(
    ("generation", "member_count", "is_abandoned"), [(1, 3, True), (4, 2, True), (4, 3, False), (7, 2, False)]
)
async def test_only_an_abandoned_record_resets_the_etcd_member(tmp_path, generation, member_count, is_abandoned):
    synchronizer = start_synchronizer(tmp_path, "a")
    await synchronizer.adopt_quorum(replace(synchronizer.quorum, generation=4))
    (counters_path := tmp_path / "data" / "a" / "etcd" / START_COUNTERS_FILE_NAME).parent.mkdir(parents=True)
    counters_path.touch()
    await synchronizer.receive_quorum(
        quorum := Quorum(generation, synchronizer.quorum.members[:member_count], history_number=7)
    )
    assert synchronizer.quorum == quorum
    assert (synchronizer.abandoned_record_count, counters_path.exists()) == (is_abandoned, not is_abandoned)


@pytest.mark.parametrize("generation", [1, 2])
async def test_record_without_a_common_node_needs_a_higher_generation(tmp_path, monkeypatch, generation):
    synchronizer = start_synchronizer(tmp_path, "a", node_names="abcdef")
    initial_quorum, nodes = synchronizer.quorum, load_config(tmp_path / "config.toml").cluster.nodes[3:]
    disjoint_quorum = Quorum(generation, nodes, history_number=7)

    async def fetch_records(*arguments):
        return dict.fromkeys(nodes, disjoint_quorum)

    monkeypatch.setattr("expunge.cluster.quorum_synchronizer.fetch_quorum_records", fetch_records)
    expected_quorum = disjoint_quorum if generation > initial_quorum.generation else initial_quorum
    await synchronizer.exchange_with_non_members()
    assert synchronizer.quorum == expected_quorum
    await synchronizer.receive_quorum(disjoint_quorum)
    assert synchronizer.quorum == expected_quorum


def test_stale_node_adopts_the_descendants_of_its_record_and_no_other_cluster():
    nodes = tuple(map(NodeConfig, "abcdefghij"))
    records = [Quorum(1, nodes[:3], incarnation=ORIGINAL)]
    for index in range(1, 6):
        records.append(records[-1].create_next_generation(nodes[index : index + 3], None))
    for quorum in (Quorum(0, nodes[8:]), *records):
        assert select_newest_quorum(quorum, [records[-1]]) == records[-1]
    # The other cluster has the same id, and runs on a founding member that has since left the original.
    copy_quorum = Quorum(1, (nodes[0], *nodes[8:]), history_number=7, incarnation=RIVAL)
    for _ in records:
        copy_quorum = copy_quorum.create_next_generation(copy_quorum.members, None)
    for quorum in (*records[1:], replace(records[-1], incarnation=Incarnation())):
        assert select_newest_quorum(quorum, [copy_quorum]) == quorum


def create_nodes(names):
    return tuple(NodeConfig(name, base_port=ord(name) * PORTS_PER_NODE) for name in names)


def create_synchronizer(directory, listed_names, is_empty=False, is_restoring=False):
    """Return the synchronizer of node a. Unless `is_empty`, its disk has the first generation of a, b and c."""
    config = Config(cluster=ClusterConfig(nodes=create_nodes(listed_names), quorum_size=3))
    deployment = Deployment(directory, config, generate_secrets(), node_name="a", is_restoring=is_restoring)
    if not is_empty:
        write_quorum_file(deployment, Quorum(1, create_nodes("abc"), history_number=9, incarnation=ORIGINAL))
    return QuorumSynchronizer(deployment)


@pytest.fixture
def peer_records(monkeypatch):
    """The record of each running supervisor, by its node's name."""
    records = {}

    async def fetch_records(pool, quorum, nodes):
        return {node: records[node.name] for node in nodes if node.name in records}

    monkeypatch.setattr("expunge.cluster.quorum_synchronizer.fetch_quorum_records", fetch_records)
    return records


@pytest.mark.parametrize("listed_names", ["defa", "defab", "dea", "abcd", "abcdef"])
@pytest.mark.parametrize("generation", [1, 4])
@pytest.mark.parametrize("incarnation", [Incarnation(), RIVAL, REPLACEMENT])
@pytest.mark.parametrize("is_restoring", [False, True])
async def test_only_a_replacement_takes_a_node_from_its_quorum(
    tmp_path, peer_records, listed_names, generation, incarnation, is_restoring
):
    """The default incarnation is that of empty disks which have founded a quorum, and cannot lead."""
    synchronizer = create_synchronizer(tmp_path, listed_names, is_restoring=is_restoring)
    own_quorum, is_replaced = synchronizer.quorum, incarnation == REPLACEMENT
    record = Quorum(generation, create_nodes("def"), history_number=7 if is_replaced else 11, incarnation=incarnation)
    peer_records.update(dict.fromkeys("def", record), b=own_quorum)
    await synchronizer._exchange_with_one_member()
    if not is_replaced:
        await synchronizer.receive_quorum(record)
    assert synchronizer.quorum == (record if is_replaced else own_quorum)
    assert synchronizer.abandoned_record_count == is_replaced


async def test_first_incarnation_restarts_no_process(tmp_path):
    synchronizer = start_synchronizer(tmp_path, "a")
    await synchronizer.receive_quorum(quorum := replace(synchronizer.quorum, incarnation=ORIGINAL))
    assert (synchronizer.quorum, synchronizer.abandoned_record_count) == (quorum, 0)


@pytest.mark.parametrize("is_empty", [False, True])
async def test_command_selects_the_replacement_beside_a_majority_of_the_replaced(tmp_path, peer_records, is_empty):
    create_synchronizer(tmp_path, "abdef", is_empty)
    peer_records.update(dict.fromkeys("ab", Quorum(4, create_nodes("abc"), history_number=9, incarnation=ORIGINAL)))
    peer_records.update(dict.fromkeys("def", Quorum(1, create_nodes("def"), history_number=5, incarnation=REPLACEMENT)))
    config = Config(cluster=ClusterConfig(nodes=create_nodes("abdef")))
    deployment = Deployment(tmp_path, config, generate_secrets(), node_name="a")
    assert await fetch_current_quorum(deployment) == peer_records["d"]


async def test_empty_members_found_no_quorum_beside_a_listed_one(tmp_path, peer_records):
    synchronizer = create_synchronizer(tmp_path, "abcd", is_empty=True)
    peer_records.update(dict.fromkeys("abc", synchronizer.quorum), d=Quorum(1, create_nodes("def")))
    await synchronizer._try_bootstrap()
    assert synchronizer.quorum == peer_records["d"]


@pytest.mark.parametrize(("sender_id", "is_joined"), [("test", False), ("primary", True)])
async def test_empty_node_ignores_a_copy_on_a_proposed_member(tmp_path, sender_id, is_joined):
    """With the id of the empty node, the same record is that of its own cluster after changes of the quorum."""
    with ExitStack() as resources:
        nodes = tuple(NodeConfig(name, base_port=reserve_ports(1, resources)) for name in "abcdefg")
        config = Config(cluster=ClusterConfig(nodes=nodes[:5]))
        deployment = Deployment(tmp_path / "a", config, generate_secrets(), node_name="a")
        sender = dataclasses.replace(deployment, data_directory=tmp_path / "d", node_name="d", cluster_id=sender_id)
        write_quorum_file(sender, Quorum(1, (nodes[3], *nodes[5:]), incarnation=ORIGINAL))
        synchronizer, sender_synchronizer = QuorumSynchronizer(deployment), QuorumSynchronizer(sender)
        confirmer = BucketConfirmer(sender, sender_synchronizer)
        clean_stops = CleanStopClient(sender, sender_synchronizer)
        async with (
            serve_supervisor_port(sender, nodes[3], sender_synchronizer, confirmer, clean_stops, {}.get),
            synchronizer.pool,
        ):
            await synchronizer._try_bootstrap()
            refusal = synchronizer.pool.find_refusal(nodes, "supervisor") or ""
        assert (synchronizer.quorum.is_bootstrapped(), "[cluster] id" in refusal) == (is_joined, not is_joined)


def test_managed_etcd_of_a_copy_has_another_authority():
    secrets, node = replace(generate_secrets(), next_values={"internal_token": "n" * 32}), NodeConfig("a")
    original, copy = (secrets.bind_to_cluster(cluster_id) for cluster_id in ("primary", "test"))
    assert set(original.list_accepted_values("internal_token")).isdisjoint(copy.list_accepted_values("internal_token"))
    authorities = [issue_managed_credentials(node, item).ca_certificate for item in (original, copy)]
    keys = [[item.public_key() for item in x509.load_pem_x509_certificates(data)] for data in authorities]
    assert not any(key in keys[1] for key in keys[0])


def test_empty_node_prefers_the_record_of_its_proposed_members():
    nodes = tuple(map(NodeConfig, "abcdef"))
    original_quorum, copy_quorum = Quorum(1, nodes[:3], history_number=5), Quorum(1, nodes[3:], history_number=7)
    assert select_newest_quorum(Quorum(0, nodes[:3]), [copy_quorum, original_quorum]) == original_quorum
    assert select_newest_quorum(Quorum(0, nodes[:3]), [copy_quorum]) == copy_quorum


async def test_full_disk_refuses_a_change_and_accepts_a_history_number(tmp_path, monkeypatch):
    def write_to_full_disk(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    synchronizer = start_synchronizer(tmp_path, "a")
    monkeypatch.setattr("expunge.cluster.quorum_synchronizer.write_quorum_file", write_to_full_disk)
    await synchronizer.receive_quorum(quorum := replace(synchronizer.quorum, history_number=7))
    with pytest.raises(DiskFullError):
        await synchronizer.receive_quorum(replace(quorum, generation=2))
    assert synchronizer.quorum == quorum


async def test_proposal_of_an_empty_disk_replaces_no_quorum_whatever_its_incarnation(tmp_path):
    """A restore that began before the nodes had founded their quorum sent one, and no leader was elected."""
    synchronizer = start_synchronizer(tmp_path, "a")
    expected_quorum = synchronizer.quorum
    await synchronizer.adopt_quorum(Quorum(0, expected_quorum.members, incarnation=REPLACEMENT))
    assert synchronizer.quorum == expected_quorum
