"""How a node with an empty disk finds out whether it founds a quorum or joins one, and which records it adopts."""

import asyncio
import errno
import json

import msgspec
import pytest
from msgspec.structs import replace

from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import Deployment, resolve_node_deployment, store_deployment, write_quorum_file
from expunge.cluster.quorum_synchronizer import (
    START_COUNTERS_FILE_NAME,
    QuorumSynchronizer,
    fetch_current_quorum,
    select_newest_quorum,
)
from expunge.config import PORTS_PER_NODE, BucketPrefix, ClusterConfig, Config, NodeConfig, Quorum, load_config
from expunge.errors import DiskFullError, ForbiddenError, InvalidInputError
from expunge.storage.bucket.owners import is_prefix_owner
from expunge.storage.owner import create_hosts_location
from expunge.storage.quorum_view import QUORUM_KEY, JoinRestoredCluster
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.support.disks import read_files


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
    # Only the generation that --moved raises confers the ownership, and not the addresses.
    recorded = create_hosts_location(original.quorum, ()).owner
    location = create_hosts_location(Quorum(original.quorum.generation, moved_quorum.members), ())
    assert not is_prefix_owner(BucketPrefix("prefix", recorded.locations), location, recorded)
    with pytest.raises(ForbiddenError):
        await original.receive_quorum(moved_quorum)
    assert (original.quorum.generation, moved_quorum.generation) == (1, 2)


@pytest.mark.parametrize("name", ["a", "b"])
async def test_one_of_two_nodes_moves_only_with_the_flag(tmp_path, name):
    check_refused_copy(tmp_path, start_synchronizer(tmp_path, name, node_names="ab").quorum, name, "b", "ab")
    quorum = start_synchronizer(tmp_path, name, "b", node_names="ab", is_moved=True).quorum
    assert (quorum.generation, [node.host for node in quorum.members]) == (2, ["127.0.0.1", "127.0.1.2"])
    assert start_synchronizer(tmp_path, name, "b", node_names="ab").quorum == quorum


async def test_cluster_that_moves_as_a_whole_keeps_its_prefix(tmp_path):
    recorded = create_hosts_location(start_synchronizer(tmp_path, "a").quorum, ()).owner
    quorum = start_synchronizer(tmp_path, "a", "abcd", is_moved=True).quorum
    assert [node.host for node in quorum.members] == ["127.0.1.1", "127.0.1.2", "127.0.1.3"]
    location = create_hosts_location(quorum, ())
    assert is_prefix_owner(BucketPrefix("prefix", recorded.locations), location, recorded)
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
    await synchronizer.exchange_with_non_members()
    assert synchronizer.quorum == initial_quorum
    expected_quorum = disjoint_quorum if generation > initial_quorum.generation else initial_quorum
    await synchronizer.exchange_quorum(nodes)
    assert synchronizer.quorum == expected_quorum
    await synchronizer.receive_quorum(disjoint_quorum)
    assert synchronizer.quorum == expected_quorum


def test_stale_node_adopts_the_descendants_of_its_record_and_no_copy():
    nodes = tuple(map(NodeConfig, "abcdefghij"))
    records = [Quorum(1, nodes[:3])]
    for index in range(1, 6):
        records.append(records[-1].create_next_generation(nodes[index : index + 3], None))
    for quorum in (Quorum(0, nodes[8:]), *records):
        assert select_newest_quorum(quorum, [records[-1]]) == records[-1]
    # The copy runs on a founding member that has since left the original.
    copy_quorum = Quorum(1, (nodes[0], *nodes[8:]), history_number=7)
    for _ in records:
        copy_quorum = copy_quorum.create_next_generation(copy_quorum.members, None)
    for quorum in (*records[1:], replace(records[-1], founding_members=())):
        assert select_newest_quorum(quorum, [copy_quorum]) == quorum


def create_nodes(names):
    return tuple(NodeConfig(name, base_port=ord(name) * PORTS_PER_NODE) for name in names)


def create_synchronizer(directory, listed_names, is_empty=False, is_restoring=False):
    """Return the synchronizer of node a. Unless `is_empty`, its disk has the first generation of a, b and c."""
    config = Config(cluster=ClusterConfig(nodes=create_nodes(listed_names), quorum_size=3))
    deployment = Deployment(directory, config, generate_secrets(), node_name="a", is_restoring=is_restoring)
    if not is_empty:
        write_quorum_file(deployment, Quorum(1, create_nodes("abc")))
    return QuorumSynchronizer(deployment)


@pytest.fixture
def peer_records(monkeypatch):
    """The record of each running supervisor, by its node's name."""
    records = {}

    async def fetch_records(pool, quorum, nodes):
        return {node: records[node.name] for node in nodes if node.name in records}

    monkeypatch.setattr("expunge.cluster.quorum_synchronizer.fetch_quorum_records", fetch_records)
    return records


@pytest.mark.parametrize(("listed_names", "generation"), [("defa", 4), ("defa", 1), ("defab", 4), ("dea", 4)])
async def test_record_with_other_founding_members_is_ignored(tmp_path, peer_records, listed_names, generation):
    synchronizer, members = create_synchronizer(tmp_path, listed_names), create_nodes("def")
    peer_records["d"] = Quorum(generation, members, history_number=7, founding_members=members)
    await synchronizer._exchange_with_one_member()
    assert synchronizer.quorum.members == create_nodes("abc")


async def test_restore_replaces_an_old_record_with_a_higher_rank(tmp_path):
    synchronizer = create_synchronizer(tmp_path, "defab", is_restoring=True)
    await synchronizer.adopt_quorum(replace(synchronizer.quorum, history_number=9))
    await synchronizer.join_restored_cluster(
        JoinRestoredCluster(quorum := Quorum(4, create_nodes("def"), history_number=7))
    )
    assert (synchronizer.quorum, synchronizer.abandoned_record_count) == (quorum, 1)


@pytest.mark.parametrize(
    ("listed_names", "is_restoring"), [("defa", False), ("abcd", True), ("abde", True), ("abcdef", True)]
)
async def test_restore_of_a_copy_does_not_change_the_quorum(tmp_path, listed_names, is_restoring):
    synchronizer = create_synchronizer(tmp_path, listed_names, is_restoring=is_restoring)
    await synchronizer.join_restored_cluster(JoinRestoredCluster(Quorum(1, create_nodes("def"), history_number=7)))
    assert synchronizer.quorum.members == create_nodes("abc")


async def test_command_refuses_the_majorities_of_two_clusters(tmp_path, peer_records):
    peer_records.update(dict.fromkeys("ab", Quorum(1, create_nodes("abc"), history_number=3)))
    peer_records.update(dict.fromkeys("def", Quorum(1, create_nodes("def"), history_number=5)))
    config = Config(cluster=ClusterConfig(nodes=create_nodes("defab")))
    deployment = Deployment(tmp_path, config, generate_secrets(), node_name="d")
    with pytest.raises(InvalidInputError, match="quorums of two clusters"):
        await fetch_current_quorum(deployment)
    del peer_records["b"]
    assert await fetch_current_quorum(deployment) == peer_records["d"]


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize(
    ("listed_names", "sender_name", "is_restoring", "is_adopted"),
    [("abcd", "d", False, False), ("abcde", "d", False, True), ("abc", "b", False, True), ("abcd", "d", True, True)],
)
async def test_record_without_comparable_founding_members_needs_more_than_one_listed_address(
    tmp_path, peer_records, is_empty, listed_names, sender_name, is_restoring, is_adopted
):
    synchronizer = create_synchronizer(tmp_path, listed_names, is_empty, is_restoring)
    peer_records[sender_name] = Quorum(4, create_nodes("def"), history_number=7)
    await synchronizer.exchange_quorum(create_nodes(listed_names))
    assert (synchronizer.quorum == peer_records[sender_name]) == is_adopted


async def test_empty_members_found_no_quorum_beside_a_listed_one(tmp_path, peer_records):
    synchronizer = create_synchronizer(tmp_path, "abcd", is_empty=True)
    peer_records.update(dict.fromkeys("abc", synchronizer.quorum), d=Quorum(1, create_nodes("def")))
    await synchronizer._try_bootstrap()
    assert synchronizer.quorum == peer_records["d"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/quorum-empty-node-proposes-rehearsal.md")
async def test_empty_node_ignores_a_copy_on_a_proposed_member(tmp_path, peer_records):
    config = Config(cluster=ClusterConfig(nodes=create_nodes("abcde")))
    synchronizer = QuorumSynchronizer(Deployment(tmp_path, config, generate_secrets(), node_name="a"))
    peer_records.update(a=synchronizer.quorum, d=Quorum(1, create_nodes("dfg")))
    await synchronizer._try_bootstrap()
    assert not synchronizer.quorum.is_bootstrapped()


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
