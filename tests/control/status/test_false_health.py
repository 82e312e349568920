"""Statuses that differ from what clients can do."""

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.api import QuorumStatus
from expunge.config import NodeConfig, Quorum
from expunge.control.nodes.membership import GATEWAY_TIMEOUT_SECONDS
from expunge.control.quorum.changes import QuorumProgress, create_quorum_status
from expunge.control.status.stop_check import find_stop_blocker
from expunge.control.status.summary import create_status
from tests.control.status.test_health_verdict import get_verdict, send_reports
from tests.support.control import NODES, ControlDriver


def test_leader_may_not_stop_while_its_followers_cannot_reach_each_other():
    driver = ControlDriver()
    send_reports(driver)
    for node, peer in (NODES[1:], NODES[:0:-1]):
        driver.run_iteration(protocol.PollSweep(node, node.name, unreachable_nodes=(peer,)))
        driver.poll_version(predictor_id=node.name, node_name=node.name)
    status = create_status(driver.machine, "node-0", 0, quorum=QuorumStatus([node.name for node in NODES]))
    assert (status.health, [problem.code for problem in status.problems]) == ("degraded", ["link_down"])
    assert find_stop_blocker(status, NODES[0]) == "two other nodes cannot reach each other"
    assert [find_stop_blocker(status, node) for node in NODES[1:]] == [None, None]


def test_model_that_a_power_loss_has_lost_is_no_lost_object():
    driver = ControlDriver()
    send_reports(driver, lost_keys=(driver.machine.shards[0].record.model.reference.key,))
    assert "objects_lost" not in get_verdict(driver)[1]


def test_cluster_is_not_down_while_two_of_three_predictors_serve():
    driver = ControlDriver()
    send_reports(driver)
    driver.poll_version(predictor_id="p1", node_name="node-1")
    driver.poll_version(predictor_id="p2", node_name="node-2", stop_reason="the changed models are late")
    assert get_verdict(driver) == ("degraded", ["predictors_down"])


@pytest.mark.parametrize("fields", [{"stop_reason": "the changed models are late"}, {"model_errors": ((0, "error"),)}])
def test_cluster_is_down_once_every_predictor_refuses(fields):
    driver = ControlDriver()
    send_reports(driver)
    driver.poll_version(predictor_id="p1", node_name="node-1", **fields)
    assert get_verdict(driver) == ("degraded", ["predictors_down"])
    driver.poll_version(**fields)
    assert get_verdict(driver) == ("down", ["predictions_stopped"])


def test_vacant_seat_is_named():
    driver = ControlDriver()
    send_reports(driver)
    quorum = Quorum(2, (*NODES, NodeConfig("node-3", "host-3")), vacancy=NodeConfig("node-4", "host-4"))
    status = create_status(driver.machine, "node-0", 0, quorum=create_quorum_status(QuorumProgress(quorum)))
    assert [(item.code, "node-4" in item.message) for item in status.problems] == [("quorum_seat_vacant", True)]


def test_emptied_shards_that_get_records_again_are_not_below_the_floor():
    driver = ControlDriver()
    driver.erase(*range(1, 8))
    while driver.machine.erasures.unretrained:
        results = [driver.create_result(job) for job in driver.list_jobs()]
        driver.run_iteration(*(replace(result, record_count=0, slice_count=0, model=None) for result in results))
        driver.advance_time(1)
    driver.ingest_batch(range(8))
    assert "below_vote_floor" not in get_verdict(driver)[1]


@pytest.mark.parametrize("fields", [{"is_disk_failing": True}, {"missing_copy_count": 1, "in_flight_copy_count": 1}])
def test_no_other_node_may_stop_while_a_store_cannot_write_or_awaits_a_copy(fields):
    driver = ControlDriver()
    send_reports(driver, **fields)
    driver.poll_version(predictor_id="p1", node_name="node-1")
    status = create_status(driver.machine, "node-0", 0)
    assert [find_stop_blocker(status, node) is None for node in NODES] == [True, False, False]


def test_gateway_that_does_not_call_the_leader_is_reported():
    def run_node(seconds, has_running_gateway):
        for _ in range(seconds):
            driver.advance_time(1)
            driver.run_iteration(*(protocol.PollSweep(node, node.name, has_gateway=node == NODES[1]) for node in NODES))
            driver.poll_version()
            driver.poll_version(predictor_id="p1", node_name="node-1")
            if has_running_gateway:
                driver.machine.membership.record_gateway_call("node-1", driver.now)
        return get_verdict(driver)

    driver = ControlDriver()
    assert run_node(GATEWAY_TIMEOUT_SECONDS, False) == ("healthy", [])  # It may be starting.
    assert run_node(2, False) == ("degraded", ["gateway_down"])
    status = create_status(driver.machine, "node-0", 0)
    assert [find_stop_blocker(status, node) is None for node in NODES] == [False, True, False]
    assert run_node(2 * GATEWAY_TIMEOUT_SECONDS, True) == ("healthy", [])
    driver.advance_time(2 * GATEWAY_TIMEOUT_SECONDS)
    assert "gateway_down" not in get_verdict(driver)[1]  # The whole node is down.
    assert run_node(2, False) == ("healthy", [])
