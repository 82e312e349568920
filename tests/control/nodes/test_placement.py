import hashlib
import random
from collections import Counter

import msgspec
import pytest

from expunge.catalog import MAX_SHARD_COUNT, Catalog, EnsembleDefinition
from expunge.config import EnsembleConfig, NodeConfig, TrainingSpecification
from expunge.control import replicas
from expunge.control.nodes.placement import Placement, place_restored_nodes
from expunge.control.replicas import get_layout, rank_nodes
from expunge.control.state.write_batch import WriteBatch
from expunge.protocol import PlacedNode, PollSweep
from expunge.recovery.commit import create_recovery_commit
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence, plan_restore


def create_nodes(zones: str) -> list[NodeConfig]:
    """Each character is the zone of one node, and "-" is a node without one."""
    return [NodeConfig(f"node-{index}", zone=zone.strip("-") or None) for index, zone in enumerate(zones)]


def create_catalog(*shard_counts: int) -> Catalog:
    specifications = (TrainingSpecification(EnsembleConfig(shard_count=count)) for count in shard_counts)
    ensembles = tuple(EnsembleDefinition(index, f"e{index}", item) for index, item in enumerate(specifications))
    return Catalog(0, len(ensembles) - 1, 0, ensembles)


def list_owners(nodes: list[PlacedNode], catalog: Catalog) -> list[tuple[str, ...]]:
    layout = get_layout(msgspec.msgpack.decode(msgspec.msgpack.encode(nodes), type=list[PlacedNode]))
    return [layout.select_owners(f"shard-{index}") for item in catalog.ensembles for index in item.shard_indexes]


def commit_placement(stored: dict[str, bytes], nodes: list[NodeConfig], catalog: Catalog) -> list[tuple[str, ...]]:
    """Act as a new leader, and return the owners of each shard."""
    write_batch = WriteBatch()
    placed_nodes = Placement(write_batch, stored).place_nodes(nodes, catalog)
    stored.update(write_batch.take_changes().state)
    return list_owners(placed_nodes, catalog)


def count_shards(owners: list[tuple[str, ...]]) -> Counter[str]:
    return Counter(name for names in owners for name in names)


def count_moved_copies(old_owners: list[tuple[str, ...]], new_owners: list[tuple[str, ...]]) -> int:
    return sum(len(set(new) - set(old)) for old, new in zip(old_owners, new_owners, strict=True))


def check_table(nodes: list[NodeConfig], owners: list[tuple[str, ...]]) -> None:
    zones, counts = {node.name: node.get_zone() for node in nodes}, count_shards(owners)
    for names in owners:
        assert len(set(names)) == min(3, len(nodes))
        assert len({zones[name] for name in names}) == min(3, len(set(zones.values())))
    for zone in set(zones.values()):
        zone_counts = [counts[name] for name in zones if zones[name] == zone]
        assert max(zone_counts) - min(zone_counts) <= 1, counts


# Each digest is of the owners that release 0.7.0 computes for two ensembles.
@pytest.mark.parametrize(
    ("zones", "expected_digest"),
    [
        ("abcabcabcabcabca", "2b6d7d9677976f85"),
        ("aaaaaabcd", "a9e115f440b03b81"),
        ("aabb", "fb5b63cf0b4a530e"),
        ("aaaa", "fb5b63cf0b4a530e"),
        ("ab", "11d140d743ecb93e"),
        ("aabbcc-", "dd857c2045991b38"),
        ("-------", "6da7ed23df6ecc4e"),
    ],
)
def test_first_table_has_the_owners_of_earlier_releases(zones: str, expected_digest: str) -> None:
    owners = commit_placement({}, create_nodes(zones), create_catalog(300, 64))
    assert hashlib.sha256(repr(list(map(sorted, owners))).encode()).hexdigest()[:16] == expected_digest


@pytest.mark.parametrize("shard_count", [16, 384, 1024])
def test_owners_and_first_owners_are_balanced(shard_count: int) -> None:
    nodes = create_nodes("abc" * 5 + "a")
    owners = commit_placement({}, nodes, create_catalog(shard_count))
    check_table(nodes, owners)
    first_counts = Counter(names[0] for names in owners)
    assert all(abs(first_counts[node.name] - shard_count / len(nodes)) <= 1 for node in nodes), first_counts


@pytest.mark.parametrize("zones", ["abc", "abcd", "aabcde", "-"])
def test_a_change_of_one_node_moves_little_more_than_its_copies(zones: str) -> None:
    generator, catalog, stored = random.Random(zones), create_catalog(256), {}
    nodes = create_nodes((zones * 12)[:12])
    owners = commit_placement(stored, nodes, catalog)
    for step in range(40):
        if len(nodes) > 8 and generator.random() < 0.5:
            node = nodes.pop(generator.randrange(len(nodes)))
        else:
            nodes.append(node := NodeConfig(f"new-{step}", zone=generator.choice(zones).strip("-") or None))
        old_owners, owners = owners, commit_placement(stored, nodes, catalog)
        check_table(nodes, owners)
        own_count = max(count_shards(old_owners)[node.name], count_shards(owners)[node.name])
        assert own_count <= count_moved_copies(old_owners, owners) <= 1.5 * own_count, f"{step=}"
        first_counts = Counter(names[0] for names in owners)
        assert max(first_counts.values()) <= 256 / len(nodes) + 2, f"{step=}"


def test_a_new_node_without_a_zone_gets_an_average_share() -> None:
    catalog, stored = create_catalog(1024), {}
    commit_placement(stored, create_nodes("-" * 7), catalog)
    assert set(count_shards(commit_placement(stored, create_nodes("-" * 8), catalog)).values()) == {384}


@pytest.mark.parametrize("zones", ["abcabcab", "aaabbbcc", "--------"])
def test_a_cluster_grows_from_one_node_and_shrinks_to_one(zones: str) -> None:
    nodes, catalog, stored = create_nodes(zones), create_catalog(64), {}
    for node_count in [*range(1, 9), *range(7, 0, -1)]:
        check_table(nodes[:node_count], commit_placement(stored, nodes[:node_count], catalog))


def test_a_rolling_restart_that_assigns_zones_separates_and_balances_the_owners() -> None:
    zones, catalog, stored = "abcabcabca", create_catalog(128), {}
    for count in range(len(zones) + 1):
        nodes = create_nodes(zones[:count].ljust(len(zones), "-"))
        owners, layout = commit_placement(stored, nodes, catalog), get_layout(nodes)
        assert all(len({layout.zones[name] for name in names}) == 3 for names in owners)
    check_table(nodes, owners)


def test_a_new_leader_and_a_restore_use_the_stored_table_without_ranking(monkeypatch) -> None:
    nodes, catalog, stored = create_nodes("abc" * 4), create_catalog(128), {}
    commit_placement(stored, nodes[:-1], catalog)
    expected_owners = commit_placement(stored, nodes, catalog)
    assert expected_owners != commit_placement({}, nodes, catalog)
    monkeypatch.setattr(replicas, "hashlib", None)
    write_batch = WriteBatch()
    assert list_owners(Placement(write_batch, stored).place_nodes(nodes, catalog), catalog) == expected_owners
    assert not write_batch.has_changes()
    assert list_owners(place_restored_nodes(stored, reversed(nodes), catalog), catalog) == expected_owners


def test_a_join_changes_the_committed_table_and_a_restore_keeps_it() -> None:
    driver = ControlDriver()
    first_table = driver.stored["owner-table/0"]
    driver.run_iteration(PollSweep(NodeConfig("new"), "new-disk"))
    restored_state = create_recovery_commit(*plan_restore(collect_evidence(driver))).state
    assert first_table != driver.stored["owner-table/0"] == restored_state["owner-table/0"]


def test_each_ensemble_has_a_table_until_it_is_deleted() -> None:
    nodes, write_batch = create_nodes("abcabca"), WriteBatch()
    placement = Placement(write_batch, {})
    placement.place_nodes(nodes, create_catalog(16))
    write_batch.take_changes()
    placed_nodes = placement.place_nodes(nodes, create_catalog(16, MAX_SHARD_COUNT))
    check_table(nodes, list_owners(placed_nodes, create_catalog(16, MAX_SHARD_COUNT))[16:])
    assert write_batch.take_changes().state.keys() == {"owner-table/1"}
    placement.place_nodes(nodes, create_catalog(16))
    assert write_batch.take_changes().state == {"owner-table/1": None}


def test_a_ranking_has_the_owners_and_then_every_other_node() -> None:
    nodes = place_restored_nodes({}, create_nodes("abcabcabc"), create_catalog(64))
    layout = get_layout(nodes)
    for group in (f"shard-{index}" for index in range(64)):
        lost_name, *other_names = owners = layout.select_owners(group)
        assert layout.rank_nodes(group) == (*owners, *rank_nodes(group, layout.zones.keys() - owners))
        new_owners = layout.select_owners(group, layout.zones.keys() - {lost_name})
        assert list(new_owners[:2]) == other_names
        assert layout.zones[new_owners[2]] == layout.zones[lost_name]
        assert get_layout(node for node in nodes if node.name != lost_name).select_owners(group) == new_owners


def test_a_placed_node_equals_its_configuration() -> None:
    (node,) = place_restored_nodes({}, nodes := create_nodes("a"), create_catalog(4))
    assert node in nodes
    assert node in set(nodes)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(node.get_config()), type=NodeConfig).zone == "a"
