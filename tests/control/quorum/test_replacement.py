"""Which member is replaced, when, and by which node. The first letter of a name is its zone."""

import pytest
from msgspec.structs import replace

from expunge.config import NodeConfig, Quorum, QuorumChange
from expunge.control.quorum.changes import advance_change, plan_request
from expunge.control.quorum.replacement import PREPARATION_TIMEOUT_SECONDS, ReplacementPlanner, find_awaited_seat

TIMEOUT_SECONDS = 10


def create_nodes(names: str) -> tuple[NodeConfig, ...]:
    return tuple(NodeConfig(name, f"host-{name}", zone=name[0]) for name in names.split())


def plan_change(planner, quorum, running_nodes, now):
    return planner.plan_change(quorum, running_nodes, [*quorum.members, *running_nodes], running_nodes, now)


def list_changes(quorum, running_nodes):
    """Return the changes that happen. Each starts under a new leader."""
    changes = []
    while True:
        planner = ReplacementPlanner(TIMEOUT_SECONDS)
        if (quorum := plan_change(planner, quorum, running_nodes, 0)).change is None:
            assert plan_change(planner, quorum, running_nodes, TIMEOUT_SECONDS - 1) == quorum
            if (quorum := plan_change(planner, quorum, running_nodes, TIMEOUT_SECONDS)).change is None:
                assert quorum.vacancy is None
                return ", ".join(changes)
        changes.append(f"{quorum.change.action} {quorum.change.node.name}")
        quorum = advance_change(advance_change(quorum))


@pytest.mark.parametrize(
    ("member_names", "running_names", "expected_changes"),
    [
        ("a1 b1 c1", "a1 b1 c1 c2", ""),
        ("a1 b1 c1", "a1 b1", ""),
        ("a1 b1 c1", "a1 c2 c3", ""),
        ("a1 b1 c1", "a1 a2 b1 c2 d1", "remove c1, add c2"),
        ("a1 b1 c1", "a1 a2 b1 d1", "remove c1, add d1"),
        ("a1 b1 c1", "a1 a2 b1 b2", ""),
        ("a1 a2 b1", "a1 a2 a3", "remove b1, add a3"),
        ("a1 a2 b1 b2 c1", "a2 a3 b2 b3 c1 c2", "remove a1, add a3, remove b1, add b3"),
        ("a1 a2 b1 b2 c1", "b1 b2 b3 c1 c2 c3", "remove a1, add c2"),
    ],
)
def test_dead_members_are_replaced_one_at_a_time(member_names, running_names, expected_changes):
    assert list_changes(Quorum(1, create_nodes(member_names)), create_nodes(running_names)) == expected_changes


@pytest.mark.parametrize(("name", "host"), [("c1", "new-host"), ("c0", "host-c1")])
def test_successor_may_have_the_old_name_or_the_old_address(name, host):
    running_nodes = [*create_nodes("a1 b1 c0" if name == "c1" else "a1 b1"), NodeConfig(name, host, zone="c")]
    assert list_changes(Quorum(1, create_nodes("a1 b1 c1")), running_nodes) == f"remove c1, add {name}"


def test_an_answer_restarts_the_timeout():
    planner, quorum = ReplacementPlanner(TIMEOUT_SECONDS), Quorum(1, create_nodes("a1 b1 c1"))
    for now, names in [(0, "a1 b1 c2"), (8, "a1 b1 c1 c2"), (9, "a1 b1 c2"), (18, "a1 b1 c2")]:
        assert plan_change(planner, quorum, create_nodes(names), now) == quorum


def test_stalled_addition_gives_way_to_another_node_unless_it_is_the_operators():
    planner, nodes = ReplacementPlanner(TIMEOUT_SECONDS), create_nodes("a1 b1 c2 c3")
    prepared = plan_change(planner, Quorum(1, nodes[:2], vacancy=create_nodes("c1")[0]), nodes, 0)
    assert planner.plan_reversal(prepared, 0) == prepared
    manual = replace(prepared, vacancy=None)
    assert planner.plan_reversal(manual, PREPARATION_TIMEOUT_SECONDS) == manual
    reverted = planner.plan_reversal(prepared, PREPARATION_TIMEOUT_SECONDS)
    assert plan_change(planner, reverted, nodes, PREPARATION_TIMEOUT_SECONDS).change == QuorumChange("add", nodes[3])
    assert plan_request(prepared, "remove", "c2", {}, nodes).vacancy is None


def list_immediate_changes(quorum, running_nodes, removed_names=(), dead_names=()):
    """Return the changes that wait for no timeout. A removed node answers unless it is in `dead_names`."""
    changes = []
    while True:
        removed_members = [node for node in quorum.members if node.name in {*removed_names} - {*dead_names}]
        reachable_nodes = [*running_nodes, *removed_members]
        planner = ReplacementPlanner(TIMEOUT_SECONDS)
        quorum = planner.plan_change(quorum, reachable_nodes, running_nodes, running_nodes, 0, removed_names)
        if quorum.change is None:
            assert quorum.vacancy is quorum.next_vacancy is None
            return ", ".join(changes)
        changes.append(f"{quorum.change.action} {quorum.change.node.name}")
        quorum = advance_change(advance_change(quorum))


@pytest.mark.parametrize(
    ("member_names", "running_names", "dead_names", "expected_changes"),
    [
        ("a1 b1 c1", "a1 b1 c2", [], "add c2, remove c1"),
        ("a1 b1 c1", "a1 b1 c2", ["c1"], "remove c1, add c2"),
        ("a1 b1 c1", "a1 b1", [], ""),
        ("a1 b1 c1", "a1 a2 b1 b2", ["c1"], ""),
        ("a1 b1 c1 c2", "a1 b1 c2 c3", [], "remove c1"),
    ],
)
def test_seat_of_a_removed_node_moves_at_once(member_names, running_names, dead_names, expected_changes):
    quorum = Quorum(1, create_nodes(member_names))
    assert list_immediate_changes(quorum, create_nodes(running_names), ["c1"], dead_names) == expected_changes


def test_seat_follows_its_node_to_a_new_address_at_once():
    members = create_nodes("a1 b1 c1")
    nodes = [*members[:2], replace(members[2], host="new-host")]
    assert list_immediate_changes(Quorum(1, members), nodes) == "remove c1, add c1"


def test_members_with_swapped_addresses_both_get_their_seats():
    first, second, *others = members = create_nodes("a1 b1 c1 d1 e1")
    nodes = [replace(first, host=second.host), replace(second, host=first.host), *others]
    assert list_immediate_changes(Quorum(1, members), nodes) == "remove a1, remove b1, add a1, add b1"


@pytest.mark.parametrize("name", ["c1", "c2"])
def test_successor_awaits_the_seat_until_it_is_a_member(name):
    members, (other_zone_node,) = create_nodes("a1 b1 c1"), create_nodes("a2")
    node = NodeConfig(name, "new-host", zone="c")
    quorum, nodes, planner = Quorum(1, members), [*members[:2], node, other_zone_node], ReplacementPlanner(1)
    assert find_awaited_seat(quorum, node, [*members, node], True) is None
    assert bool(find_awaited_seat(quorum, node, nodes, False)) == (name == "c1")
    while node not in quorum.members:
        assert find_awaited_seat(quorum, node, nodes, True) == members[2]
        assert find_awaited_seat(quorum, other_zone_node, nodes, True) is None
        quorum = (
            advance_change(quorum)
            if quorum.change
            else planner.plan_change(quorum, nodes, nodes, nodes, quorum.generation, {"c1"} - {name})
        )
    assert find_awaited_seat(quorum, node, nodes, True) is None
