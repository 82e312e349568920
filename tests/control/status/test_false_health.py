"""Statuses that differ from what clients can do."""

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.api import QuorumStatus
from expunge.control.status.stop_check import find_stop_blocker
from expunge.control.status.summary import create_status
from tests.control.status.test_health_verdict import get_verdict, send_reports
from tests.support.control import NODES, ControlDriver


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/health-misses-link-between-followers.md")
def test_leader_may_not_stop_while_its_followers_cannot_reach_each_other():
    driver = ControlDriver()
    send_reports(driver)
    for node, peer in (NODES[1:], NODES[:0:-1]):
        driver.run_iteration(protocol.PollSweep(node, node.name, unreachable_nodes=(peer,)))
        driver.poll_version(predictor_id=node.name, node_name=node.name)
    status = create_status(driver.machine, "node-0", 0, quorum=QuorumStatus([node.name for node in NODES]))
    assert find_stop_blocker(status, NODES[0]) is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/health-raises-false-alarms.md")
def test_model_that_a_power_loss_has_lost_is_no_lost_object():
    driver = ControlDriver()
    send_reports(driver, lost_keys=(driver.machine.shards[0].record.model.reference.key,))
    assert "objects_lost" not in get_verdict(driver)[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/health-raises-false-alarms.md")
def test_cluster_is_not_down_while_two_of_three_predictors_serve():
    driver = ControlDriver()
    send_reports(driver)
    driver.poll_version(predictor_id="p1", node_name="node-1")
    driver.poll_version(predictor_id="p2", node_name="node-2", stop_reason="the changed models are late")
    assert get_verdict(driver)[0] != "down"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/health-raises-false-alarms.md")
def test_emptied_shards_that_get_records_again_are_not_below_the_floor():
    driver = ControlDriver()
    driver.erase(*range(1, 8))
    while driver.machine.erasures.unretrained:
        results = [driver.create_result(job) for job in driver.list_jobs()]
        driver.run_iteration(*(replace(result, record_count=0, model=None) for result in results))
        driver.advance_time(1)
    driver.ingest_batch(range(8))
    assert "below_vote_floor" not in get_verdict(driver)[1]
