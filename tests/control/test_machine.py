"""Known races of the control state machine, as explicit event sequences."""

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.config import Config, TrainingConfig
from expunge.control.machine import ControlMachine
from expunge.control.scheduler import MIN_INGEST_INTERVAL_SECONDS
from expunge.control.versions.tracker import find_voters
from expunge.errors import AttemptClosedError, ForbiddenError, NotFoundError
from expunge.recovery.evidence import OldState
from tests.support.control import NODES, ControlDriver


def test_acknowledgment_waits_for_the_ledger_watermark():
    driver = ControlDriver()
    driver.writes_watermarks = False
    erasure_id = driver.erase(3)
    assert (driver.list_dropped_shards(), driver.get_state(erasure_id)) == ([3], "queued")
    driver.writes_watermarks = True
    driver.advance_time(0)
    assert driver.get_state(erasure_id) == "acknowledged"


def test_fence_during_the_prefetch_prevents_publication():
    driver = ControlDriver(training_seconds=10, deadline_seconds=40)
    driver.erase(3)
    driver.advance_time(31)
    late_id = driver.erase(3)
    driver.advance_time(29.95)
    driver.poll_version()
    (job,) = driver.list_jobs()
    driver.run_iteration(driver.create_result(job))
    driver.advance_time(0.06)
    driver.poll_version()
    assert driver.get_state(late_id) == "acknowledged"
    driver.advance_time(0.1)
    assert driver.list_dropped_shards() == [3]


def test_result_of_an_earlier_leaders_attempt_is_refused():
    driver = ControlDriver()
    driver.erase(3)
    (job,) = driver.list_jobs()
    driver.replace_leader()
    assert driver.list_jobs()[0].attempt_id > job.attempt_id
    with pytest.raises(AttemptClosedError):
        driver.run_iteration(driver.create_result(job))


def test_purge_waits_for_an_ingest_that_began_before_the_erasure_for_a_pin_and_for_every_node():
    driver = ControlDriver()
    attempt, pin = driver.run_iteration(protocol.OpenIngest(), protocol.PinShard(3))
    erasure_id = driver.erase(3)
    driver.finish_jobs()
    driver.finish_jobs()
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "retrained"
    driver.run_iteration(protocol.ReleasePin(pin.id))
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "retrained"
    driver.ingest_batch([3], attempt)
    driver.advance_time(MIN_INGEST_INTERVAL_SECONDS)
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "retrained"
    driver.finish_jobs()
    driver.sweep_nodes(NODES[:2])
    assert (driver.get_state(erasure_id), driver.machine.purge.list_blocking_nodes()) == ("retrained", ["node-2"])
    driver.run_iteration(protocol.RemoveNode("node-2"))
    driver.sweep_nodes(NODES[:2])
    assert driver.get_state(erasure_id) == "purged"
    with pytest.raises(ForbiddenError):
        driver.run_iteration(protocol.PollSweep(NODES[2], "node-2"))


def test_node_removal_can_be_repeated_after_a_change_of_leader():
    driver = ControlDriver()
    driver.run_iteration(protocol.RemoveNode("node-2"), protocol.RemoveNode("node-2"))
    driver.replace_leader()
    driver.run_iteration(protocol.RemoveNode("node-2"))
    assert driver.machine.membership.list_storage_nodes() == list(NODES[:2])
    with pytest.raises(NotFoundError):
        driver.run_iteration(protocol.RemoveNode("node-9"))


def test_lowering_min_slice_seconds_lowers_the_expected_training_time():
    """The expected time bounds the restarts of a job, so an outdated one would keep a busy shard out of the vote."""
    driver = ControlDriver(training_seconds=30)
    unpaced_config = driver.config
    driver.config = replace(unpaced_config, training=TrainingConfig(min_slice_seconds=3600))
    driver.replace_leader()
    driver.erase(3)
    assert driver.machine.shards[3].full_training_seconds >= 3600
    driver.config = unpaced_config
    driver.replace_leader()
    assert driver.machine.shards[3].full_training_seconds == 30


def test_history_lists_the_voters_of_earlier_versions_after_a_change_of_leader():
    driver = ControlDriver()
    version = driver.machine.versions.header.version
    original_voters = driver.machine.versions.get_history().voters
    driver.erase(3)
    driver.finish_jobs()
    driver.replace_leader()
    history = driver.machine.versions.get_history()
    assert find_voters(history, version) == original_voters
    assert sorted(find_voters(history, version + 1)) == [0, 1, 2, 4, 5, 6, 7]
    assert find_voters(history, version + 2)[3].erasure_sequence == 1
    assert find_voters(history, version + 3) is None


def test_each_attempt_id_is_committed_and_no_leader_repeats_one():
    stored, attempt_ids = {}, []
    for leader_term in (1, 2):
        machine = ControlMachine(Config(), stored, leader_term, 0, 0)
        for _ in range(1025):
            attempt_ids.append(machine.handle_request(protocol.OpenIngest()).attempt_id)
            machine.ingest.close_attempt(attempt_ids[-1])
            stored |= machine.write_batch.take_changes().state
            assert OldState(Config(), stored, 0).header.reserved_attempt_id == attempt_ids[-1]
    assert attempt_ids == sorted(set(attempt_ids))


def test_pin_requires_a_commit():
    machine = ControlMachine(Config(), {}, 1, 0, 0)
    for _ in range(2):
        machine.handle_request(protocol.PinShard(0))
        assert machine.write_batch.take_changes()
