"""No job can count an erasure's records among those that a rollback or a restore has left unread."""

import dataclasses

import pytest
from msgspec import msgpack

from expunge.api import create_erasure_info
from expunge.control.state.entities import UNREAD_DATA_KEY
from expunge.protocol import PollSweep, RemoveNode, UnreadData
from tests.control.status.test_health_verdict import send_reports
from tests.support.control import NODES, ControlDriver
from tests.support.recovery import collect_evidence, execute_plan, plan_restore


@pytest.mark.parametrize("has_unread_data", [False, True])
def test_erasure_has_no_count_while_a_store_holds_unread_records(has_unread_data):
    driver = ControlDriver()
    send_reports(driver, has_predictor=False, has_unread_data=has_unread_data)
    erasure_id = driver.erase(0)
    for _ in range(3):
        driver.finish_jobs()
        driver.advance_time(5)
    info = create_erasure_info(driver.machine.erasures.get_details(erasure_id).status)
    assert (info.state, info.matched_records is None) == ("retrained", has_unread_data)


def has_partial_counts(driver):
    erasure_id = driver.erase(0)
    return driver.machine.erasures.get_details(erasure_id).status.has_partial_counts


def create_restored_driver():
    """Return a driver whose last restore has read only the disk of node-0."""
    driver = ControlDriver()
    driver.stored[UNREAD_DATA_KEY] = msgpack.encode(UnreadData(1000, frozenset({NODES[0].name}), frozenset()))
    driver.replace_leader()
    send_reports(driver, has_predictor=False, nodes=NODES[:1])
    return driver


def test_erasure_has_no_count_while_a_disk_that_the_restore_did_not_read_is_absent():
    driver = create_restored_driver()
    assert has_partial_counts(driver)
    driver.run_iteration(*(PollSweep(node, node.name, last_attempt_id=1) for node in NODES[1:]))
    assert has_partial_counts(driver), "the stores have not swept yet"
    term = driver.machine.leader_term
    driver.run_iteration(*(PollSweep(node, node.name, term, 1, last_attempt_id=1) for node in NODES[1:]))
    assert not has_partial_counts(driver)
    driver.replace_leader()
    assert not has_partial_counts(driver)


def test_erasure_has_a_count_once_the_absent_disks_are_declared_destroyed():
    driver = create_restored_driver()
    driver.run_iteration(*(RemoveNode(node.name) for node in NODES[1:]))
    assert not has_partial_counts(driver)


def test_new_leader_knows_of_unread_records_before_their_store_reports():
    driver = ControlDriver()
    send_reports(driver, has_predictor=False, has_unread_data=True)
    driver.replace_leader()
    assert has_partial_counts(driver)


def test_restore_keeps_the_finding_of_an_absent_disk_with_unread_records():
    driver = ControlDriver()
    driver.run_iteration(PollSweep(NODES[0], NODES[0].name, last_attempt_id=2**39, has_unread_data=True))
    evidence, _ = plan_restore(collect_evidence(driver))
    execute_plan(driver, evidence)
    assert has_partial_counts(driver)


def replace_read_disks(evidence, nodes):
    inventory = dataclasses.replace(evidence.inventory, disk_ids=frozenset(node.name for node in nodes))
    return dataclasses.replace(evidence, inventory=inventory)


def create_recovered_driver(answering_nodes):
    driver = ControlDriver()
    send_reports(driver, has_predictor=False)
    execute_plan(driver, replace_read_disks(collect_evidence(driver, has_unread_archive=True), answering_nodes))
    return driver


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("absent_count", [0, 1])
def test_erasure_has_no_count_while_a_disk_that_a_recovery_did_not_inspect_is_absent(absent_count, is_restored):
    driver = create_recovered_driver(NODES[absent_count:])
    if is_restored:
        execute_plan(driver, plan_restore(replace_read_disks(collect_evidence(driver), NODES[1:]))[0])
    assert has_partial_counts(driver) == bool(absent_count)


def test_second_recovery_discards_the_finding_of_an_absent_disk():
    driver = create_recovered_driver(NODES)
    execute_plan(driver, replace_read_disks(collect_evidence(driver, has_unread_archive=True), NODES[1:]))
    assert has_partial_counts(driver)
    driver.run_iteration(PollSweep(NODES[0], NODES[0].name, driver.machine.leader_term, 1, last_attempt_id=1))
    assert not has_partial_counts(driver)
