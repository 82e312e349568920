"""The policy `replaced_volumes_are_destroyed`. `tests/simulation/test_automatic_replacement.py` adds random faults."""

import pytest
from msgspec.structs import replace

from expunge.config import NodeConfig
from expunge.control.nodes.membership import DRAINING_TIMEOUT_SECONDS
from expunge.control.status.summary import RETURNED_VOLUME_NOTICE_SECONDS, create_status
from expunge.errors import UnavailableError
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
def test_purge_passes_a_replaced_volume_only_with_the_policy_and_its_return_is_reported(has_policy):
    driver = create_driver(replaced_volumes_are_destroyed=has_policy)
    erasure_id = driver.erase(3)
    for _ in range(3):
        driver.finish_jobs()
    send_polls(driver, [*POLLS[:2], NEW_DISK_POLL])
    send_polls(driver, [*POLLS[:2], NEW_DISK_POLL], 3)
    assert driver.get_state(erasure_id) == ("purged" if has_policy else "retrained")
    assert "volume_returned" not in list_problem_codes(driver)
    driver.advance_time(DRAINING_TIMEOUT_SECONDS + 1)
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
        # A node that is added for capacity replaces no unreachable one.
        [NEW_NODE_POLL],
        [replace(NEW_DISK_POLL, missing_copy_count=1)],
        [replace(NEW_DISK_POLL, counted_node_names=frozenset({"node-0", "node-1", "node-2", "new"}))],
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


@pytest.mark.parametrize("successor_host", [NODES[2].host, "new-host"])
def test_volume_that_returns_beside_its_successor_blocks_purges_while_it_runs(successor_host):
    driver = create_driver()
    send_polls(driver, POLLS[:2])
    polls = [*POLLS[:2], replace(NEW_DISK_POLL, node=replace(NODES[2], host=successor_host))]
    send_polls(driver, polls)
    assert not is_old_disk_awaited(driver)
    for index in range(20):
        if index == 10:
            driver.replace_leader()
        with pytest.raises(UnavailableError):
            driver.run_iteration(replace(POLLS[2], last_attempt_id=1))
        send_polls(driver, polls, 1)
        assert is_old_disk_awaited(driver)
        assert driver.machine.membership.members["node-2"].record.disk_id == "new-disk"
    assert {"duplicate_node", "unswept_directory", "volume_returned"} <= set(list_problem_codes(driver))
    send_polls(driver, polls)
    assert not is_old_disk_awaited(driver) and "volume_returned" in list_problem_codes(driver)
