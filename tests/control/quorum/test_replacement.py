"""Which member is replaced, when, and by which node. The first letter of a name is its zone."""

import pytest
from msgspec.structs import replace

from expunge.config import NodeConfig, Quorum, QuorumChange
from expunge.control.quorum.changes import advance_change, plan_request
from expunge.control.quorum.replacement import PREPARATION_TIMEOUT_SECONDS, ReplacementPlanner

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
