"""The health verdict of a leader, whose stores, trainers and predictors report only when a test lets them."""

import pytest

from expunge import protocol
from expunge.api import QuorumStatus
from expunge.config import NodeConfig
from expunge.control.status.health import CONTACT_TIMEOUT_SECONDS, format_index_ranges
from expunge.control.status.summary import DEADLINE_MISS_NOTICE_SECONDS, DEADLINE_MISS_PROBLEM_SECONDS, create_status
from tests.support.control import NODES, ControlDriver


def send_reports(driver, has_predictor=True, nodes=NODES, **report_fields):
    """Let earlier reports time out, then send new ones. `report_fields` go into the PollSweep of node-0."""
    driver.advance_time(CONTACT_TIMEOUT_SECONDS + 0.5)
    driver.run_iteration(
        *(protocol.PollSweep(node, node.name, **report_fields if node == NODES[0] else {}) for node in nodes)
    )
    if has_predictor:
        poll = driver.poll_version()
        driver.machine.predictors.record_reply(poll, driver.now)


def get_verdict(driver):
    status = create_status(driver.machine, "node-0", 0)
    return status.health, [problem.code for problem in status.problems]


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        # node-1 and node-2 are configured without trainers and predictors.
        ({"trainer_count": 2, "predictor_count": 1}, ("healthy", [])),
        ({"trainer_count": 3}, ("degraded", ["trainers_down"])),
        ({"predictor_count": 2}, ("degraded", ["predictors_down"])),
        ({"nodes": NODES[:2]}, ("degraded", ["store_down"])),
        ({"missing_copy_count": 1}, ("degraded", ["copies_missing"])),
        ({"missing_copy_count": 2, "in_flight_copy_count": 1}, ("degraded", ["copies_missing"])),
        ({"missing_copy_count": 2, "in_flight_copy_count": 2}, ("healthy", [])),
        ({"is_disk_failing": True}, ("degraded", ["disk_failing"])),
        ({"lost_keys": ("shard-0/1-segment",)}, ("degraded", ["objects_lost"])),
        ({"bucket_error": "S3 AccessDenied"}, ("degraded", ["bucket_failing"])),
        ({"has_unread_data": True}, ("degraded", ["unread_data"])),
        ({"is_disk_full": True, "has_predictor": False}, ("down", ["no_predictors", "disk_full"])),
    ],
)
def test_verdict_follows_the_reports(reports, expected):
    driver = ControlDriver()
    send_reports(driver, **reports)
    assert get_verdict(driver) == expected
    send_reports(driver)
    assert get_verdict(driver) == ("healthy", [])


def test_quorum_of_two_is_degraded_until_its_third_member_counts():
    driver = ControlDriver()
    send_reports(driver)
    for names, expected_codes in (("ab", ["quorum_too_small", "quorum_changing"]), ("abc", ["quorum_changing"])):
        status = create_status(driver.machine, "node-0", 0, quorum=QuorumStatus(list(names), "add c"))
        assert [problem.code for problem in status.problems] == expected_codes


def test_cluster_without_trainers_is_degraded_even_when_settled():
    driver = ControlDriver()
    driver.trainer_ids = []
    send_reports(driver)
    assert get_verdict(driver) == ("degraded", ["no_trainers"])


def test_new_leader_reports_neither_health_nor_a_node_down_before_the_timeout():
    driver = ControlDriver()
    send_reports(driver)
    driver.replace_leader()
    nodes = create_status(driver.machine, "node-1", 0).nodes
    assert [(node.is_store_up, node.has_reported) for node in nodes] == [(True, False)] * 3
    assert get_verdict(driver) == ("degraded", ["new_leader"])
    send_reports(driver, nodes=NODES[1:])
    assert get_verdict(driver) == ("degraded", ["store_down"])


def test_missed_deadline_outlasts_its_erasure_and_its_leader():
    driver = ControlDriver(deadline_seconds=900)
    driver.erase(0, waited_seconds=899)
    driver.finish_jobs()
    send_reports(driver)
    assert get_verdict(driver) == ("healthy", [])
    erasure_id = driver.erase(1, waited_seconds=901)
    while driver.get_state(erasure_id) != "purged":
        driver.finish_jobs()
        driver.sweep_nodes()
    driver.replace_leader()
    for elapsed_seconds, expected in [
        (0, ("degraded", ["deadline_missed"])),
        (DEADLINE_MISS_PROBLEM_SECONDS, ("healthy", ["earlier_deadline_miss"])),
        (DEADLINE_MISS_NOTICE_SECONDS, ("healthy", [])),
    ]:
        driver.advance_time(elapsed_seconds)
        send_reports(driver)
        assert get_verdict(driver) == expected


def test_first_import_is_healthy_before_any_shard_is_trained():
    driver = ControlDriver()
    driver.stored = {}
    driver.replace_leader()
    driver.ingest_batch(range(8))
    send_reports(driver)
    assert get_verdict(driver) == ("healthy", ["first_training"])
    driver.machine.shards.promoted[0].error = "the model raised an error"
    assert get_verdict(driver) == ("down", ["no_voters", "jobs_failing"])


def test_restored_cluster_without_voters_is_down():
    driver = ControlDriver(deadline_seconds=900)
    driver.erase(*range(8), waited_seconds=880)
    send_reports(driver)
    for shard in driver.machine.shards.promoted:
        shard.record.training_count = 0
    assert get_verdict(driver) == ("down", ["no_voters"])


def test_restored_cluster_is_below_the_vote_floor_until_it_is_retrained():
    driver = ControlDriver(deadline_seconds=900)
    driver.erase(*range(5), waited_seconds=880)
    send_reports(driver)
    for shard in driver.machine.shards.promoted[:5]:
        shard.record.training_count = 0
    assert get_verdict(driver) == ("degraded", ["below_vote_floor"])


def test_first_import_is_not_below_the_vote_floor():
    driver = ControlDriver(trained_shard_count=1)
    driver.ingest_batch(range(8))
    send_reports(driver)
    assert get_verdict(driver) == ("healthy", ["first_training"])
    assert create_status(driver.machine, "node-0", 0).shards[7].drop_reason == "first_training"


@pytest.mark.parametrize(
    ("dropped_count", "expected"),
    [(2, ("healthy", [])), (3, ("degraded", ["below_vote_floor"])), (8, ("down", ["no_voters"]))],
)
def test_verdict_follows_the_voters_that_the_deadline_leaves(dropped_count, expected):
    driver = ControlDriver(deadline_seconds=900)
    driver.erase(*range(dropped_count), waited_seconds=880)
    send_reports(driver)
    assert get_verdict(driver) == expected


def test_list_of_shards_is_truncated():
    assert format_index_ranges([0, 1, 2, 7]) == "0-2, 7"
    assert format_index_ranges(range(0, 4096, 2)).endswith("16, 18 and 2,038 more")


def test_quorum_of_two_stays_degraded_after_the_removal_of_the_lost_node():
    driver = ControlDriver()
    send_reports(driver)
    send_reports(driver, nodes=NODES[:2])
    driver.run_iteration(protocol.RemoveNode(NODES[2].name))
    status = create_status(driver.machine, "node-0", 0, quorum=QuorumStatus(["node-0", "node-1"]))
    assert "quorum_too_small" in [problem.code for problem in status.problems]


@pytest.mark.parametrize(("reporter_count", "expected_codes"), [(1, ["link_down"]), (2, ["store_down"])])
def test_store_that_polls_is_down_if_most_peers_cannot_call_it(reporter_count, expected_codes):
    driver = ControlDriver()
    send_reports(driver)
    for node in NODES[:reporter_count]:
        driver.run_iteration(protocol.PollSweep(node, node.name, unreachable_nodes=(NODES[2],)))
    assert get_verdict(driver)[1] == expected_codes


def test_missing_copy_count_is_zero_only_once_every_copy_is_counted():
    driver, nodes = ControlDriver(), [*NODES, NodeConfig("node-3", "fourth-host")]

    def report_counts(senders, counted_nodes):
        driver.advance_time(CONTACT_TIMEOUT_SECONDS + 0.5)
        names = frozenset(node.name for node in counted_nodes)
        driver.run_iteration(*(protocol.PollSweep(node, node.name, counted_node_names=names) for node in senders))
        return [node.missing_copy_count for node in create_status(driver.machine, "node-0", 0).nodes]

    assert report_counts(nodes, []) == [1, 1, 1, 1]
    assert report_counts(nodes, nodes) == [0, 0, 0, 0]
    assert report_counts(NODES, nodes) == [0, 0, 0, 1]
    assert report_counts(NODES, NODES) == [0, 0, 0, 0]
    assert report_counts(NODES[:2], NODES[:2]) == [0, 0, 1, 1]
    driver.run_iteration(protocol.RemoveNode("node-3"))
    assert report_counts(NODES, nodes) == [1, 1, 1]
    assert report_counts(NODES, NODES) == [0, 0, 0]
