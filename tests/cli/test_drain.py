"""The decisions of `expunge drain` and of `/health/stoppable`, on statuses."""

import pytest
from msgspec.structs import replace

from expunge.api import NodeStatus, QuorumStatus
from expunge.cli.commands.drain import check_node_can_leave, select_successor_name
from expunge.cli.commands.prepare_rollout import find_last_node, find_rollout_blocker
from expunge.cli.copy_progress import select_copying_problems
from expunge.config import NodeConfig
from expunge.control.status.health import add_verdict, create_problem
from expunge.control.status.stop_check import find_stop_blocker
from expunge.control.status.summary import create_status
from expunge.errors import ConflictError, InvalidInputError
from tests.support.control import ControlDriver

BASE_STATUS = create_status(ControlDriver().machine, "a1", 0)
NAMES = "a1 a2 a3 b1 b2 c1"


def build_status(names=NAMES, members="a1 b1 c1", change=None, codes=(), services=(), **node_changes):
    """The first letter of a name is its zone. `node_changes` has, by name, the unhealthy fields."""
    nodes = [NodeStatus(name, True, 1, 1, 0, 0, zone=name[0]) for name in names.split()]
    status = replace(
        BASE_STATUS,
        nodes=[replace(node, **node_changes.get(node.name, {})) for node in nodes],
        quorum=QuorumStatus(members.split(), change, None, 1),
        unreachable_services=services,
    )
    return add_verdict(status, [create_problem(code, "") for code in codes])


@pytest.mark.parametrize(
    ("name", "changes", "expected_name"),
    [
        ("a2", {}, None),
        ("b1", {}, "b2"),
        ("a1", {"a2": {"is_store_up": False}}, "a3"),
        ("c1", {"names": f"{NAMES} d1"}, "d1"),
        ("c1", {"members": "a1 a2 b1 b2 c1"}, None),
        # A repeated command continues the interrupted one.
        ("a1", {"change": "add a3"}, "a3"),
        ("a1", {"members": "a1 b1 c1 a3"}, None),
        ("a1", {"members": "a1 a2 b1 b2 c1", "change": "remove a1"}, None),
    ],
)
def test_seat_moves_within_its_zone_or_to_a_zone_that_gets_no_majority(name, changes, expected_name):
    assert select_successor_name(build_status(**changes), name) == expected_name


def test_drain_is_refused_if_the_seat_would_give_a_zone_the_majority():
    with pytest.raises(InvalidInputError, match="add a node to its zone"):
        select_successor_name(build_status(), "c1")


@pytest.mark.parametrize(
    ("name", "changes", "message"),
    [
        ("a2", {"a2": {"is_store_up": False}}, "remove-node a2"),
        ("a1", {"names": "a1 b1 c1"}, "fewer than 3"),
        ("a1", {"names": "a1 a2 b1 c1", "b1": {"is_store_up": False}}, "fewer than 3"),
        ("a1@12345678", {}, "previous disk"),
    ],
)
def test_drain_is_refused_before_it_changes_anything(name, changes, message):
    with pytest.raises(InvalidInputError, match=message):
        check_node_can_leave(build_status(**changes), name)


@pytest.mark.parametrize("changes", [{"codes": ["unread_data"]}, {"a1": {"has_reported": False}}])
def test_drain_checks_for_unread_data_itself_until_the_upgrade_is_finalized(changes):
    status = build_status(**changes)
    check_node_can_leave(replace(status, cluster_version=2), "a1")
    with pytest.raises(ConflictError, match="unread"):
        check_node_can_leave(replace(status, cluster_version=1), "a1")


@pytest.mark.parametrize("missing_count", [0, 1])
def test_drain_waits_for_a_down_node_only_until_its_copies_are_repaired(missing_count):
    status = build_status(b2={"is_store_up": False, "missing_copy_count": missing_count})
    assert len(select_copying_problems(status, status.problems, counts_down_nodes=True)) == missing_count
    assert not select_copying_problems(status, status.problems, counts_down_nodes=False)


@pytest.mark.parametrize(
    ("name", "changes", "expected_reason"),
    [
        ("a1", {}, None),
        ("a1", {"a1": {"is_store_up": False, "missing_copy_count": 1}}, None),
        ("a1", {"services": ("ledger on a1", "etcd at https://a1:8704")}, None),
        ("a2", {"services": ("ledger on a1",)}, None),
        ("removed", {"b2": {"is_store_up": False}}, None),
        ("b1", {"services": ("ledger on a1",)}, "another member"),
        ("b1", {"services": ("etcd at https://a1:8704",)}, "another member"),
        ("a1", {"members": "a1 b1"}, "fewer than 3 members"),
        ("a1", {"names": "a1 b1", "members": "b1"}, "fewer than 3 nodes"),
        ("a2", {"b2": {"is_store_up": False}}, "is down"),
        ("a2", {"b2": {"has_reported": False}}, "is down"),
        ("a2", {"b2": {"missing_copy_count": 1}}, "lacks copies"),
        ("a2", {"change": "add a2"}, "changing"),
        ("removed", {"codes": ["node_draining"]}, "still holds objects"),
        ("a1", {"codes": ["new_leader"]}, "new leader"),
        ("a1", {"names": "a1 b1 c1", "b1": {"predictor_count": 0}, "c1": {"predictor_count": 0}}, "predictor"),
    ],
)
def test_node_may_stop_only_while_the_others_are_complete(name, changes, expected_reason):
    reason = find_stop_blocker(build_status(**changes), NodeConfig(name, host=name))
    assert reason is None if expected_reason is None else expected_reason in reason


@pytest.mark.parametrize(
    ("changes", "expected_reason"),
    [
        ({}, None),
        ({"x-0": {"is_store_up": False}}, "is down"),
        ({"x-1": {"missing_copy_count": 1}}, "lacks copies"),
        ({"services": ("ledger on x-0",)}, "ledger on x-0"),
        ({"codes": ["node_draining"]}, "still holds objects"),
        # The rollback of an update that has broken its first pod.
        ({"x-10": {"is_store_up": False}, "services": ("etcd at https://x-10.example:8704",)}, None),
    ],
)
def test_rollout_starts_only_while_all_pods_before_the_last_are_complete(changes, expected_reason):
    status = build_status("x-0 x-1 x-10 x-2 x-y-11", "x-0 x-1 x-10", **changes)
    assert find_last_node(status, "x")[0] == 10
    reason = find_rollout_blocker(status, "x")
    assert reason is None if expected_reason is None else expected_reason in reason
