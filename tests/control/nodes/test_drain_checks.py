"""The leader refuses a drain that would lose records or copies, and a drain forgets only one disk."""

import pytest
from msgspec.structs import replace

from expunge.control.nodes.membership import DRAINING_TIMEOUT_SECONDS
from expunge.errors import ConflictError, UnavailableError
from expunge.protocol import PollSweep, RemoveNode
from tests.support.control import ControlDriver

DRAIN = RemoveNode("node-3", is_drain=True)


def create_driver(node_count):
    driver = ControlDriver(node_count=node_count)
    polls = [PollSweep(node, node.name, may_hold_objects=True) for node in driver.config.cluster.nodes]
    driver.run_iteration(*polls)
    sweep_disks(driver, polls)
    return driver, polls


def sweep_disks(driver, polls):
    driver.advance_time(1)
    term, round_number = driver.machine.leader_term, driver.machine.purge.round
    driver.run_iteration(*(replace(poll, known_term=term, swept_term=term, swept_round=round_number) for poll in polls))


def test_overlapping_drains_leave_three_nodes():
    driver, _ = create_driver(4)
    driver.run_iteration(DRAIN, DRAIN)
    with pytest.raises(ConflictError, match="fewer than 3"):
        driver.run_iteration(RemoveNode("node-2", is_drain=True))
    assert len(driver.machine.membership.members) == 3


def test_silent_nodes_do_not_count_and_cannot_be_drained():
    driver, polls = create_driver(5)
    driver.advance_time(DRAINING_TIMEOUT_SECONDS + 1)
    sweep_disks(driver, polls[:3])
    with pytest.raises(ConflictError, match="is down"):
        driver.run_iteration(DRAIN)
    with pytest.raises(ConflictError, match="fewer than 3"):
        driver.run_iteration(RemoveNode("node-2", is_drain=True))
    driver.replace_leader()
    with pytest.raises(UnavailableError, match="awaits"):
        driver.run_iteration(DRAIN)


def test_disk_with_unread_data_is_not_drained():
    driver, polls = create_driver(4)
    driver.run_iteration(replace(polls[3], has_unread_data=True))
    with pytest.raises(ConflictError, match="unread data"):
        driver.run_iteration(DRAIN)
    assert not driver.machine.membership.draining_stores


def test_sweep_of_a_view_from_before_the_first_poll_does_not_rule_out_unread_data():
    driver, polls = create_driver(4)
    term, old_round = driver.machine.leader_term, driver.machine.purge.round
    poll = replace(polls[3], last_attempt_id=driver.machine.header.reserved_attempt_id + 100)
    driver.run_iteration(poll, replace(poll, known_term=term, swept_term=term, swept_round=old_round))
    with pytest.raises(UnavailableError, match="may have unread data"):
        driver.run_iteration(DRAIN)
    sweep_disks(driver, [poll])
    driver.run_iteration(DRAIN)
    driver.advance_time(1)
    assert driver.machine.purge.view.draining_nodes == (poll.node,)


@pytest.mark.parametrize(("is_drain", "expected_disk_ids"), [(True, ["node-3"]), (False, [])])
def test_only_remove_node_forgets_a_previous_disk(is_drain, expected_disk_ids):
    driver, polls = create_driver(4)
    driver.run_iteration(poll := replace(polls[3], disk_id="second-disk"))
    sweep_disks(driver, [poll])
    for _ in range(2):
        driver.run_iteration(replace(DRAIN, is_drain=is_drain))
        driver.replace_leader()
    records = driver.machine.membership.previous_directories.values()
    assert [record.disk_id for record in records] == expected_disk_ids
