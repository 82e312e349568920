"""Slow nodes: their detection, their limit of jobs, and their problem in the status."""

from collections import Counter

import pytest

from expunge.control.nodes.slow_nodes import SAMPLE_RETENTION_SECONDS
from expunge.control.nodes.trainers import UNRESPONSIVE_SECONDS
from expunge.control.status.summary import create_status
from expunge.protocol import PollSweep
from expunge.services.store.io_scheduler import RateController
from tests.support.control import NODES, ControlDriver

SHARD_COUNT = 256
JOB_SECONDS = 0.3


@pytest.fixture
def driver():
    driver = ControlDriver(SHARD_COUNT, trainer_count=16, node_count=4, training_seconds=JOB_SECONDS)
    driver.start_times = {}  # When each running job started to compute.
    return driver


def run_jobs(driver, seconds, slow_names=()):
    """A job takes JOB_SECONDS, or 2 s on `slow_names`. Return the highest number of concurrent jobs on each node."""
    peak_counts = Counter()
    for _ in range(round(seconds / 0.1)):
        shards = driver.machine.trainers.open_shards.values()
        attempts = [item for shard in shards for item in (shard.attempt, shard.speculative_attempt) if item]
        jobs = {job.attempt_id for job in driver.list_jobs()}
        attempts = [item for item in attempts if item.job.attempt_id in jobs and item.trainer_id in driver.trainer_ids]
        start_times = driver.start_times = {item: driver.start_times.get(item, driver.now) for item in attempts}
        peak_counts |= Counter(driver.node_names[item.trainer_id] for item in attempts if item.job.kind == "train")
        finished_jobs = {
            item.job.snapshot.shard_index: item.job
            for item in attempts
            if driver.now - start_times[item]
            >= (2 if driver.node_names[item.trainer_id] in slow_names else JOB_SECONDS)
        }
        driver.run_iteration(*map(driver.create_result, finished_jobs.values()))
        driver.advance_time(0.1)
    return peak_counts


def list_slow_node_messages(driver, code="node_slow"):
    problems = create_status(driver.machine, "node-0", 0).problems
    return [problem.message for problem in problems if problem.code == code]


def test_slow_node_gets_no_job_of_a_wave(driver):
    driver.erase(*range(SHARD_COUNT))
    run_jobs(driver, 40, slow_names=["node-1"])
    erasure_id = driver.erase(*range(SHARD_COUNT))
    assert run_jobs(driver, 5, slow_names=["node-1"]) == {"node-0": 4, "node-2": 4, "node-3": 4}
    run_jobs(driver, 5, slow_names=["node-1"])
    assert driver.get_state(erasure_id) == "retrained"


def test_slow_node_is_named_and_runs_one_job_at_a_time_until_it_recovers(driver):
    driver.ingest_batch(range(SHARD_COUNT), is_bulk=True)
    driver.advance_time(1.1)
    run_jobs(driver, 2.5, slow_names=["node-1"])
    (message,) = list_slow_node_messages(driver)
    assert "node-1" in message
    assert "node-0" not in message
    assert run_jobs(driver, 1, slow_names=["node-1"]) == {"node-0": 4, "node-1": 1, "node-2": 4, "node-3": 4}
    assert run_jobs(driver, 3.5)["node-1"] == 4
    assert list_slow_node_messages(driver) == []


def test_no_node_is_named_if_most_are_slow(driver):
    driver.erase(*range(SHARD_COUNT))
    run_jobs(driver, 2.5, slow_names=["node-0", "node-1", "node-2"])
    assert list_slow_node_messages(driver) == []


def test_ingest_job_of_a_slow_node_gets_a_speculative_attempt_and_an_idle_node_is_forgiven(driver):
    driver.erase(*range(SHARD_COUNT))
    run_jobs(driver, 40, slow_names=["node-1"])
    shard = next(item for item in driver.machine.shards if "node-1" in driver.machine.trainers.list_segment_nodes(item))
    shard.last_node_name = "node-1"
    driver.ingest_batch([shard.record.index])
    while shard.attempt is None:
        driver.advance_time(0.1)
    assert driver.node_names[shard.attempt.trainer_id] == "node-1"
    driver.advance_time(1)
    assert shard.speculative_attempt is not None
    driver.advance_time(SAMPLE_RETENTION_SECONDS + 1)
    assert list_slow_node_messages(driver) == []


@pytest.mark.parametrize(("speeds", "is_named"), [([125, 5, 100], True), ([125, 60, 100], False), ([125, 5, 5], False)])
def test_disk_that_has_become_far_slower_than_most_is_named(speeds, is_named):
    driver = ControlDriver()
    for node, speed in zip(NODES, speeds, strict=True):
        controller = RateController()
        for throughput in [125] * 5 + [speed] * 5:
            controller.record_window(throughput * 2**20, 0.5, is_congested=True)
        driver.run_iteration(PollSweep(node, node.name, disk_bytes_per_second=controller.estimate_disk_speed()))
    assert ["node-1" in message for message in list_slow_node_messages(driver, "disk_slow")] == [True] * is_named


def test_silent_trainers_get_no_job_before_their_timeout(driver):
    driver.trainer_ids = [key for key in driver.trainer_ids if driver.node_names[key] != "node-1"]
    driver.advance_time(UNRESPONSIVE_SECONDS + 0.1)
    driver.erase(*range(SHARD_COUNT))
    trainers = driver.machine.trainers.trainers.values()
    assert Counter(trainer.node_name for trainer in trainers if not trainer.slots) == {"node-1": 4}
