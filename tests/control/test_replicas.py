from collections import Counter

import pytest

from expunge.api import NodeStatus
from expunge.config import ClusterConfig, NodeConfig
from expunge.control.nodes.zones import find_zone_risk
from expunge.control.replicas import compute_quorum_size, get_layout, get_placement_group, rank_nodes

NAMES = [f"node-{index}" for index in range(10)]
GROUPS = [f"shard-{index}" for index in range(2000)]


def test_removing_a_node_keeps_the_order_of_the_others() -> None:
    for group in GROUPS:
        assert rank_nodes(group, reversed(NAMES[1:])) == [name for name in rank_nodes(group, NAMES) if name != NAMES[0]]


def test_ownership_is_balanced() -> None:
    counts = Counter(name for group in GROUPS for name in rank_nodes(group, NAMES)[:3])
    assert all(520 < counts[name] < 680 for name in NAMES), counts


def test_shard_objects_stay_together_and_batches_spread() -> None:
    assert get_placement_group("shard-1/1-a") == get_placement_group("shard-1/2-b") == "shard-1"
    assert get_placement_group("batches/1-a") != get_placement_group("batches/2-a")


def test_quorum_is_a_majority_of_at_most_three() -> None:
    assert [compute_quorum_size(count) for count in (1, 2, 3, 100)] == [1, 2, 2, 2]


def create_nodes(zones: str) -> list[NodeConfig]:
    """Each character is the zone of one node, and "-" is a node without one."""
    return [NodeConfig(f"node-{index}", zone=zone.strip("-") or None) for index, zone in enumerate(zones)]


def test_nodes_without_zones_keep_the_placement_of_earlier_releases() -> None:
    layout = get_layout(create_nodes("-" * len(NAMES)))
    assert layout.select_owners("shard-7") == ("node-1", "node-4", "node-3")
    for group in [*GROUPS, "batches/1-a"]:
        assert list(layout.rank_nodes(group)) == rank_nodes(group, NAMES)
        assert list(layout.rank_nodes(group, NAMES[2:])) == rank_nodes(group, NAMES[2:])


@pytest.mark.parametrize("zones", ["abc" * 5 + "a", "aabbccdd", "aaaaaabcd", "aab-", "aabbcc-"])
def test_owners_are_in_three_zones(zones: str) -> None:
    layout = get_layout(create_nodes(zones))
    for group in [*GROUPS[:200], *(f"batches/{index}-a" for index in range(200))]:
        assert len({layout.zones[name] for name in layout.select_owners(group)}) == 3
        assert sorted(layout.rank_nodes(group)) == sorted(layout.zones)


def test_lost_owner_is_replaced_from_its_zone_and_the_others_stay() -> None:
    layout = get_layout(create_nodes("abcabcabc"))
    for group in GROUPS[:100]:
        lost_name, *other_names = layout.select_owners(group)
        (new_name,) = set(layout.select_owners(group, layout.zones.keys() - {lost_name})) - set(other_names)
        assert layout.zones[new_name] == layout.zones[lost_name]


@pytest.mark.parametrize(
    ("zones", "expected_indexes"),
    [
        ("----", [0, 1, 2]),
        ("------", [0, 1, 2, 3, 4]),
        ("aaaaaabbbbbccccc", [0, 1, 6, 7, 11]),
        ("aaabc", [0, 3, 4]),
        ("aabc", [0, 2, 3]),
        ("aaabbb", [0, 1, 2, 3, 4]),
    ],
)
def test_founding_members_have_no_majority_in_one_zone_if_that_is_possible(zones, expected_indexes) -> None:
    nodes = create_nodes(zones)
    members = ClusterConfig(nodes=tuple(nodes)).list_initial_members()
    assert [nodes.index(node) for node in members] == expected_indexes
    statuses = [NodeStatus(node.name, True, 0, 0, 0, 0, zone=node.zone) for node in nodes]
    assert (find_zone_risk(statuses, [node.name for node in members]) is None) == (zones != "aaabbb")
