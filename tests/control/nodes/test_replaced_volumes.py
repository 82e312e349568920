"""The policy `replaced_volumes_are_destroyed`. `tests/simulation/test_automatic_replacement.py` adds random faults."""

import pytest
from msgspec.structs import replace

from expunge.config import NodeConfig, Quorum
from expunge.control.status.summary import RETURNED_VOLUME_NOTICE_SECONDS, create_status
from expunge.protocol import PollSweep
from tests.support.control import NODES, ControlDriver

TIMEOUT_SECONDS = 30
POLLS = [PollSweep(node, node.name, directory="/data", may_hold_objects=True) for node in NODES]
NEW_DISK_POLL = replace(POLLS[2], disk_id="new-disk")
NEW_NODE_POLL = PollSweep(NodeConfig("new"), "new-disk")


def create_driver(**cluster_keys):
    driver = ControlDriver()
    keys = {"replacement_timeout_seconds": TIMEOUT_SECONDS, "replaced_volumes_are_destroyed": True} | cluster_keys
    driver.config = replace(driver.config, cluster=replace(driver.config.cluster, **keys))
    driver.replace_leader()
    send_polls(driver, POLLS, 1)
    return driver


def send_polls(driver, polls, seconds=TIMEOUT_SECONDS + 2):
    for _ in range(seconds):
        driver.now += 1
        position = {"swept_term": driver.machine.leader_term, "swept_round": driver.machine.purge.round}
        driver.run_iteration(*(replace(poll, **position) for poll in polls))


def is_old_disk_awaited(driver):
    return "node-2" in [disk.record.disk_id for disk in driver.machine.membership.list_required_sweepers()]


def list_problem_codes(driver):
    return [problem.code for problem in create_status(driver.machine, "node-0", 0).problems]


@pytest.mark.parametrize("has_policy", [False, True])
@pytest.mark.parametrize("new_poll", [NEW_DISK_POLL, NEW_NODE_POLL])
def test_purge_passes_a_replaced_volume_only_with_the_policy_and_its_return_is_reported(new_poll, has_policy):
    driver = create_driver(replaced_volumes_are_destroyed=has_policy)
    erasure_id = driver.erase(3)
    for _ in range(3):
        driver.finish_jobs()
    send_polls(driver, [*POLLS[:2], new_poll])
    send_polls(driver, [*POLLS[:2], new_poll], 3)
    assert driver.get_state(erasure_id) == ("purged" if has_policy else "retrained")
    assert "volume_returned" not in list_problem_codes(driver)
    driver.run_iteration(POLLS[2])
    driver.replace_leader()
    assert is_old_disk_awaited(driver)
    assert ("volume_returned" in list_problem_codes(driver)) == has_policy
    driver.clock_offset_seconds = RETURNED_VOLUME_NOTICE_SECONDS + 1
    driver.run_iteration()
    assert "volume_returned" not in list_problem_codes(driver)


@pytest.mark.parametrize(
    "polls",
    [
        [],
        [replace(NEW_NODE_POLL, node=NodeConfig("new", zone="other"))],
        [replace(NEW_NODE_POLL, missing_copy_count=1)],
        [replace(NEW_NODE_POLL, counted_node_names=frozenset({"node-0", "node-1", "node-2", "new"}))],
        [replace(NEW_DISK_POLL, counted_node_names=frozenset())],
        [replace(NEW_DISK_POLL, lost_keys=("shard-0/1-segment",))],
        [replace(NEW_DISK_POLL, has_unread_data=True)],
        # The store sees the old directory, or it is on the disk that the node still uses.
        [replace(NEW_DISK_POLL, directory="/other")],
        [replace(POLLS[2], directory="/copy")],
    ],
)
def test_volume_stays_until_its_node_is_replaced_and_repaired(polls):
    driver = create_driver()
    send_polls(driver, POLLS[:2] + polls)
    assert is_old_disk_awaited(driver)
    assert not any(key.startswith("presumed-destroyed/") for key in driver.stored)


def test_node_that_polled_after_a_join_is_not_replaced_by_it():
    driver = create_driver()
    send_polls(driver, [NEW_NODE_POLL, *POLLS], 1)
    driver.replace_leader()
    send_polls(driver, [*POLLS[:2], NEW_NODE_POLL])
    assert is_old_disk_awaited(driver)


def test_one_new_node_replaces_neither_of_two_silent_ones():
    driver, spare_polls = create_driver(), [PollSweep(NodeConfig(name), name) for name in ("x", "y")]
    send_polls(driver, spare_polls + POLLS, 2)
    send_polls(driver, [POLLS[0], *spare_polls, NEW_NODE_POLL])
    assert driver.machine.membership.members.keys() >= {"node-1", "node-2"}
    send_polls(driver, [*POLLS[:2], *spare_polls, NEW_NODE_POLL], 2)
    assert driver.machine.membership.members.keys() == {"node-0", "node-1", "x", "y", "new"}


def test_replaced_node_stays_until_it_has_left_the_quorum():
    driver = create_driver()
    driver.machine.grantors.adopt_quorum(Quorum(1, NODES))
    send_polls(driver, [*POLLS[:2], NEW_NODE_POLL])
    assert is_old_disk_awaited(driver)
    driver.machine.grantors.adopt_quorum(Quorum(2, NODES[:2]))
    send_polls(driver, [*POLLS[:2], NEW_NODE_POLL], 1)
    assert not is_old_disk_awaited(driver)
