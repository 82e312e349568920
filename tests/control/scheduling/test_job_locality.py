"""Jobs run on a node that owns the shard's segments, because a remote read costs several times a local one."""

from collections import Counter

import pytest

from expunge.control.nodes.trainers import TRAINER_TIMEOUT_SECONDS, SlotKind
from expunge.control.scheduler import MAX_YIELD_SECONDS
from tests.support.control import TICK_SECONDS, ControlDriver

LARGE_SHARDS = {"training_seconds": 0.03, "record_count": 300_000}


def is_local(driver, trainer, job):
    shard = driver.machine.shards[job.snapshot.shard_index]
    return trainer.node_name in driver.machine.trainers.list_segment_nodes(shard)


def run_wave(driver, slow_node_name=None):
    """Each trainer finishes a job in each round, or in every second round on the slow node. Return both counts."""
    driver.erase(*range(len(driver.machine.shards)))
    round_count = remote_count = 0
    while driver.machine.erasures.untrained_shards:
        round_count += 1
        results = []
        for trainer in driver.machine.trainers.trainers.values():
            job = next((job for job in trainer.list_jobs() if job.kind == "train"), None)
            if job and (trainer.node_name != slow_node_name or round_count % 2 == 0):
                remote_count += not is_local(driver, trainer, job)
                results.append(driver.create_result(job))
        driver.now += 0.03
        driver.run_iteration(*results)
    return round_count, remote_count


@pytest.mark.parametrize("cause", ["erasure", "ingest"])
def test_only_free_slot_takes_a_shard_that_its_node_owns(cause):
    driver = ControlDriver(shard_count=64, trainer_count=8, node_count=8)
    if cause == "erasure":
        driver.erase(*range(64))
    else:
        driver.ingest_batch(range(64))
    driver.advance_time(1)
    trainer = driver.machine.trainers.trainers["trainer-0"]
    for _ in range(4):
        driver.advance_time(TICK_SECONDS)
        (job,) = trainer.list_jobs()
        assert is_local(driver, trainer, job)
        driver.run_iteration(driver.create_result(job))


@pytest.mark.parametrize(("options", "max_remote_count"), [({}, 25), (LARGE_SHARDS, 0)])
def test_jobs_of_a_wave_are_local_and_balanced(options, max_remote_count):
    driver = ControlDriver(shard_count=512, trainer_count=16, node_count=16, **options)
    round_count, remote_count = run_wave(driver)
    assert remote_count <= max_remote_count
    assert round_count <= 512 / 16 + 2


def test_half_speed_node_does_not_set_the_pace():
    driver = ControlDriver(shard_count=512, trainer_count=16, node_count=16, **LARGE_SHARDS)
    round_count, remote_count = run_wave(driver, slow_node_name="node-3")
    assert remote_count == 0
    assert round_count <= 512 / 15.5 + 3


def test_shards_of_a_dead_node_run_on_their_other_owners():
    driver = ControlDriver(shard_count=256, trainer_count=8, node_count=8, **LARGE_SHARDS)
    driver.trainer_ids.remove("trainer-3")
    driver.advance_time(TRAINER_TIMEOUT_SECONDS + 1)
    round_count, remote_count = run_wave(driver)
    assert remote_count == 0
    assert round_count <= 256 / 7 + 2


def test_job_waits_for_an_owner_only_for_a_bounded_time():
    driver = ControlDriver(shard_count=128, trainer_count=8, node_count=8, **LARGE_SHARDS)
    driver.erase(*range(128))
    trainer = driver.machine.trainers.trainers["trainer-0"]
    while job := trainer.slots.get(SlotKind.TRAINING):
        assert is_local(driver, trainer, job)
        driver.run_iteration(driver.create_result(job))
    assert driver.machine.dispatcher.conditions.waiting_retrain_count
    driver.advance_time(MAX_YIELD_SECONDS)
    assert not is_local(driver, trainer, trainer.slots[SlotKind.TRAINING])


def test_rewrites_of_a_wave_are_spread_over_the_disks():
    driver = ControlDriver(shard_count=128, trainer_count=32, node_count=8, **LARGE_SHARDS)
    run_wave(driver)
    driver.advance_time(TICK_SECONDS)
    trainers = driver.machine.trainers.trainers.values()
    counts = Counter(trainer.node_name for trainer in trainers if SlotKind.REWRITE in trainer.slots)
    assert list(counts.values()) == [1] * 8


def test_shard_without_a_home_is_not_starved_by_ingest_jobs_at_their_home():
    driver = ControlDriver(shard_count=16, trainer_count=1, **LARGE_SHARDS)
    shard = driver.machine.shards[5]
    shard.last_node_name = ""
    for _ in range(60):
        driver.ingest_batch(range(16))
        driver.advance_time(0.2)
        driver.finish_jobs()
    assert shard.record.training_count > 1
