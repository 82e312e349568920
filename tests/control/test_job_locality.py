"""Jobs run on a node that owns the shard's segments, because a remote read costs several times a local one."""

import itertools

import pytest

from expunge import formats, protocol
from expunge.control.replicas import select_owners
from expunge.control.trainers import TRAINER_TIMEOUT_SECONDS, SlotKind
from tests.support.control import TICK_SECONDS, ControlDriver

NODE_NAMES = frozenset(f"node-{index}" for index in range(8))


@pytest.mark.parametrize("cause", ["erasure", "ingest"])
def test_only_free_slot_takes_a_shard_that_its_node_owns(cause):
    driver = ControlDriver(shard_count=32, trainer_count=1)
    driver.run_turn(*(protocol.PollJobs(name, name, []) for name in NODE_NAMES - {"node-0"}))
    if cause == "erasure":
        driver.erase(*range(32))
    else:
        driver.ingest_batch(range(32))
    driver.advance_time(TICK_SECONDS)
    for _ in range(4):
        (job,) = driver.machine.trainers.trainers["trainer-0"].list_jobs()
        assert "node-0" in select_owners(formats.get_shard_group(job.snapshot.shard_index), NODE_NAMES)
        driver.run_turn(driver.create_result(job))


def test_nearly_all_jobs_of_a_wave_are_local():
    shard_count, node_names = 512, frozenset(f"node-{index}" for index in range(16))
    driver = ControlDriver(shard_count=shard_count, trainer_count=32)
    driver.trainer_ids = []
    driver.advance_time(TRAINER_TIMEOUT_SECONDS + 1)
    driver.run_turn(*(protocol.PollJobs(name, name, []) for name in sorted(node_names)))
    driver.erase(*range(shard_count))
    local_count = 0
    for name in itertools.islice(itertools.cycle(sorted(node_names)), shard_count):
        if job := driver.machine.trainers.trainers[name].slots.get(SlotKind.TRAINING):
            local_count += name in select_owners(formats.get_shard_group(job.snapshot.shard_index), node_names)
            driver.run_turn(driver.create_result(job))
    assert local_count >= 0.95 * shard_count
