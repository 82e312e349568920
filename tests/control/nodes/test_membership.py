"""A purge waits for every disk that is known to be able to hold records."""

import shutil
import time

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.config import ModelConfig
from expunge.control.leader.polls import answer_poll
from expunge.control.nodes.membership import (
    DRAINING_TIMEOUT_SECONDS,
    save_restored_members,
)
from expunge.control.state.write_batch import WriteBatch
from expunge.control.status.summary import create_status
from expunge.errors import ConflictError, ForbiddenError, UnavailableError
from expunge.services.store.node_directory import find_node_disk_id, load_disk_id, read_copy_id
from expunge.storage.disk.birth_time import read_birth_time_ns
from tests.support.control import NODES, ControlDriver

NODE = NODES[2]
FIRST_POLL = protocol.PollSweep(NODE, "first-disk", directory="/first", may_hold_objects=True, copy_id="original")
MOVED_POLL = replace(FIRST_POLL, disk_id="second-disk", directory="/second")


@pytest.fixture
def driver():
    driver = ControlDriver()
    driver.run_iteration(FIRST_POLL)
    return driver


def erase_and_rewrite(driver):
    erasure_id = driver.erase(3)
    for _ in range(3):
        driver.finish_jobs()
    return erasure_id


def sweep_all_nodes(driver, poll):
    driver.sweep_nodes(NODES[:2])
    driver.run_iteration(replace(poll, swept_term=driver.machine.leader_term, swept_round=driver.machine.purge.round))
    driver.advance_time(0.1)


@pytest.mark.parametrize(
    ("changes", "expected_state"),
    [
        ({"disk_id": "mount-point"}, "retrained"),
        ({"disk_id": "mount-point", "directory": ""}, "retrained"),
        ({"directory": "/moved", "absent_directories": ("/first",)}, "purged"),
        ({"directory": "/second", "disk_id": "second-disk", "absent_directories": ("/first",)}, "retrained"),
        ({"node": replace(NODE, host="new-address")}, "purged"),
        ({"node": replace(NODE, host="new-machine"), "copy_id": "copy"}, "retrained"),
        ({"copy_id": "snapshot"}, "purged"),
        ({"directory": ""}, "purged"),
        ({"directory": "/copy"}, "retrained"),
        ({"directory": "/second", "disk_id": "second-disk"}, "retrained"),
        ({"node": replace(NODE, host="new-machine"), "disk_id": "second-disk"}, "retrained"),
    ],
)
def test_purge_waits_only_for_a_directory_that_was_left_behind(driver, changes, expected_state):
    driver.advance_time(DRAINING_TIMEOUT_SECONDS + 1)
    driver.run_iteration(poll := replace(FIRST_POLL, **changes))
    driver.replace_leader()
    erasure_id = erase_and_rewrite(driver)
    sweep_all_nodes(driver, poll)
    assert driver.get_state(erasure_id) == expected_state


@pytest.mark.parametrize("resolution", ["returned", "deleted", "declared_destroyed"])
def test_previous_directory_is_reported_until_it_is_resolved(driver, resolution):
    erasure_id = erase_and_rewrite(driver)
    sweep_all_nodes(driver, MOVED_POLL)
    status = create_status(driver.machine, "node-0", 0)
    (directory_id,) = driver.machine.membership.previous_directories
    (message,) = [problem.message for problem in status.problems if problem.code == "unswept_directory"]
    assert "/first" in message and f"remove-node {directory_id}" in message
    assert status.purge_blocking_nodes == [NODE.name]
    assert answer_poll(driver.machine, MOVED_POLL, True, driver.now).previous_directories == ("/first",)
    polls = {"returned": FIRST_POLL, "deleted": replace(MOVED_POLL, deleted_directories=("/first",))}
    if resolution == "returned":
        driver.advance_time(DRAINING_TIMEOUT_SECONDS + 1)
        driver.run_iteration(FIRST_POLL, replace(FIRST_POLL, deleted_directories=("/second",)))
    elif resolution == "declared_destroyed":
        driver.run_iteration(protocol.RemoveNode(directory_id), protocol.RemoveNode(directory_id))
    sweep_all_nodes(driver, polls.get(resolution, MOVED_POLL))
    assert driver.get_state(erasure_id) == "purged"
    assert driver.machine.membership.list_storage_nodes() == list(NODES)


def test_purge_waits_for_the_disk_that_substituted_for_a_returned_one(driver):
    driver.run_iteration(replace(FIRST_POLL, disk_id="mount-point"))
    driver.advance_time(DRAINING_TIMEOUT_SECONDS + 1)
    erasure_id = erase_and_rewrite(driver)
    sweep_all_nodes(driver, poll := replace(FIRST_POLL, absent_directories=("/first",)))
    assert driver.get_state(erasure_id) == "retrained"
    ((directory_id, record),) = driver.machine.membership.previous_directories.items()
    assert record.disk_id == "mount-point"
    driver.run_iteration(protocol.RemoveNode(directory_id))
    sweep_all_nodes(driver, poll)
    assert driver.get_state(erasure_id) == "purged"


def test_deletion_of_a_path_does_not_resolve_two_disks(driver):
    driver.run_iteration(replace(FIRST_POLL, disk_id="mount-point"))
    erasure_id = erase_and_rewrite(driver)
    sweep_all_nodes(driver, replace(MOVED_POLL, deleted_directories=("/first",)))
    assert driver.get_state(erasure_id) == "retrained"


def test_previous_directory_of_an_earlier_release_keeps_its_id(driver):
    driver.run_iteration(MOVED_POLL)
    (directory_id,) = driver.machine.membership.previous_directories
    driver.stored["previous-directory/node-2@old"] = driver.stored.pop(f"previous-directory/{directory_id}")
    driver.replace_leader()
    driver.run_iteration(protocol.RemoveNode("node-2@old"))
    driver.replace_leader()
    assert not driver.machine.membership.previous_directories


@pytest.mark.parametrize(("host", "expected_count"), [(NODE.host, 1), ("rehearsal", 0)])
def test_restore_keeps_the_previous_directories_of_its_own_hosts(driver, host, expected_count):
    driver.run_iteration(MOVED_POLL)
    save_restored_members(write_batch := WriteBatch(), [replace(node, host=host) for node in NODES], driver.stored, {})
    driver.stored = write_batch.take_changes().state
    driver.replace_leader()
    assert len(driver.machine.membership.previous_directories) == expected_count


@pytest.mark.parametrize("outcome", ["swept", "drained", "timed_out"])
def test_removed_running_store_must_sweep_but_holds_no_copies(driver, outcome):
    driver.run_iteration(protocol.RemoveNode(NODE.name))
    driver.replace_leader()
    membership, erasure_id = driver.machine.membership, erase_and_rewrite(driver)
    driver.sweep_nodes(NODES[:2])
    assert (driver.get_state(erasure_id), driver.machine.purge.list_blocking_nodes()) == ("retrained", [NODE.name])
    assert membership.list_storage_nodes() == list(NODES[:2])
    assert answer_poll(driver.machine, FIRST_POLL, True, driver.now).is_draining
    if outcome == "swept":
        sweep_all_nodes(driver, FIRST_POLL)
    elif outcome == "drained":
        with pytest.raises(ForbiddenError):
            driver.run_iteration(replace(FIRST_POLL, may_hold_objects=False))
    driver.advance_time(DRAINING_TIMEOUT_SECONDS if outcome == "timed_out" else 0.1)
    assert driver.get_state(erasure_id) == "purged"


def test_node_without_a_store_serves_predictions_and_delays_no_purge(driver):
    driver.poll_version(node_name="worker")
    membership = driver.machine.membership
    assert [item.poll.node_name for item in driver.machine.predictors.list_serving()] == ["worker"]
    assert [member.record.node for member in membership.list_required_sweepers()] == list(NODES)


def test_second_store_with_a_name_joins_only_once_the_first_has_stopped(driver):
    poll = replace(MOVED_POLL, node=replace(NODE, host="new-machine"))
    for _ in range(2):
        driver.replace_leader()
        with pytest.raises(UnavailableError, match="new-machine"):
            driver.run_iteration(poll)
        driver.run_iteration(FIRST_POLL)
    codes = [problem.code for problem in create_status(driver.machine, "node-0", 0).problems]
    assert "duplicate_node" in codes and "unswept_directory" not in codes
    driver.advance_time(DRAINING_TIMEOUT_SECONDS + 1)
    driver.run_iteration(poll)
    assert poll.node in driver.machine.membership.list_storage_nodes()


@pytest.mark.parametrize(("disk_id", "expected_count"), [("first-disk", 0), ("second-disk", 1)])
def test_restore_remembers_the_disk_of_a_node_that_has_a_new_address(driver, disk_id, expected_count):
    node = replace(NODE, host="new-machine")
    save_restored_members(write_batch := WriteBatch(), [*NODES[:2], node], driver.stored, {})
    driver.stored = write_batch.take_changes().state
    driver.replace_leader()
    driver.run_iteration(replace(FIRST_POLL, node=node, disk_id=disk_id))
    assert len(driver.machine.membership.previous_directories) == expected_count


@pytest.mark.parametrize(("directory", "expected_state"), [("/second", "retrained"), ("/rehearsal", "purged")])
def test_previous_directory_survives_the_loss_of_the_metadata(driver, directory, expected_state):
    sweep_all_nodes(driver, MOVED_POLL)
    disk_list = answer_poll(driver.machine, MOVED_POLL, True, driver.now).disk_list
    driver = ControlDriver()
    erasure_id = erase_and_rewrite(driver)
    sweep_all_nodes(driver, replace(MOVED_POLL, directory=directory, disk_list=disk_list))
    assert driver.get_state(erasure_id) == expected_state


def test_missing_base_is_named_with_its_ensemble():
    driver = ControlDriver(model=ModelConfig("package:Model", options={"base": "/source"}, base_digest="ab" * 32))
    for digests, is_named in ((("ab" * 32,), True), (("cd" * 32,), False)):
        driver.run_iteration(protocol.PollSweep(NODE, NODE.name, missing_copy_count=1, missing_base_digests=digests))
        problems = create_status(driver.machine, "node-0", 0).problems
        text = " ".join(problem.message for problem in problems if problem.code == "copies_missing")
        assert (f"The base of ensemble default is missing on {NODE.name}." in text) == is_named


def test_object_is_not_lost_while_a_draining_store_may_have_it(driver):
    def list_problem_codes():
        return {problem.code for problem in create_status(driver.machine, "node-0", 0).problems}

    report = protocol.PollSweep(NODES[0], NODES[0].name, missing_copy_count=1, lost_keys=("shard-0/1-segment",))
    driver.run_iteration(protocol.RemoveNode(NODE.name), report)
    assert list_problem_codes() >= {"node_draining", "copies_missing"} and "objects_lost" not in list_problem_codes()
    driver.advance_time(DRAINING_TIMEOUT_SECONDS + 1)
    assert "objects_lost" in list_problem_codes()


def test_listed_disk_of_a_discovered_node_is_awaited_after_a_restore_without_that_node():
    old_driver = ControlDriver(node_count=4)
    polls = [protocol.PollSweep(node, node.name) for node in old_driver.config.cluster.nodes]
    old_driver.run_iteration(*polls)
    driver = ControlDriver()
    driver.config = old_driver.config  # Discovery by seeds fills `nodes` from the disk list.
    driver.replace_leader()
    driver.run_iteration(replace(polls[0], disk_list=old_driver.machine.membership.encode_disk_list()))
    assert "node-3" in [disk.record.disk_id for disk in driver.machine.membership.list_required_sweepers()]


def test_copy_id_changes_with_a_copy_and_not_with_a_move(tmp_path):
    disk_id, copy_id = load_disk_id(tmp_path / "original"), read_copy_id(tmp_path / "original")
    moved_directory = (tmp_path / "original").rename(tmp_path / "moved")
    copied_directory = shutil.copytree(moved_directory, tmp_path / "original")
    assert load_disk_id(moved_directory) == load_disk_id(copied_directory) == disk_id
    assert read_copy_id(moved_directory) == copy_id != read_copy_id(copied_directory)


def test_copy_id_does_not_change_with_permissions(tmp_path):
    load_disk_id(tmp_path)
    path, copy_id = tmp_path / "disk_id", read_copy_id(tmp_path)
    if (birth_time_ns := read_birth_time_ns(path)) is None:
        pytest.skip("the file system of tmp_path reports no birth time")
    change_time_ns = path.stat().st_ctime_ns
    assert birth_time_ns / 1e9 == pytest.approx(time.time(), abs=600)
    while path.stat().st_ctime_ns == change_time_ns:
        path.chmod(0o660)
    assert read_copy_id(tmp_path) == copy_id


def test_node_disk_id_does_not_change_with_the_objects_directory(tmp_path):
    disk_id = load_disk_id(tmp_path)
    shutil.rmtree(tmp_path / "objects")
    assert load_disk_id(tmp_path) != disk_id == find_node_disk_id(tmp_path)


def test_superseded_disk_returns_only_with_a_confirmed_address(driver):
    driver.run_iteration(replace(FIRST_POLL, disk_id="successor", is_address_unconfirmed=True))
    driver.advance_time(DRAINING_TIMEOUT_SECONDS + 1)
    members = driver.machine.membership.members
    with pytest.raises(ConflictError, match="replaced machine"):
        driver.run_iteration(replace(FIRST_POLL, is_address_unconfirmed=True))
    assert members[NODE.name].record.disk_id == "successor"
    driver.run_iteration(FIRST_POLL)
    assert members[NODE.name].record.disk_id == FIRST_POLL.disk_id
