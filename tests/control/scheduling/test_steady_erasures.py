"""Erasures that never stop, and waves whose requests queue for their admission, with jobs of a fraction of a second."""

import random

import pytest
from msgspec.structs import replace

from expunge.control import scheduler
from expunge.planning.simulation import Simulation
from expunge.planning.workload import SECONDS_PER_DAY, Layout, Population, Request, Workload
from tests.support.control import TICK_SECONDS, ControlDriver

SHARD_COUNT = 128
WORKLOAD = Workload(training_seconds=0.1 * SHARD_COUNT, erasures_per_day=60 * SECONDS_PER_DAY, records_per_second=0)


def create_simulation(slot_count, requests=(), **changes):
    layout = Layout(shard_count=SHARD_COUNT, slot_count=slot_count)
    return Simulation(Population(replace(WORKLOAD, **changes), layout), requests)


def create_list(time, id_count, generator):
    return Request(time, [(generator.randrange(SHARD_COUNT), 0) for _ in range(id_count)])


def get_purge_age_seconds(simulation):
    return simulation.machine.erasures.unpurged.get_oldest_seconds(simulation.now)


@pytest.mark.parametrize(("slot_count", "max_purge_seconds"), [(24, 20), (3, 50)], ids=["free slots", "backlog"])
def test_steady_erasures_are_purged_in_seconds_and_keep_the_vote(slot_count, max_purge_seconds):
    simulation = create_simulation(slot_count)
    simulation.run_until(20)
    first_index = len(simulation.voter_changes)
    simulation.run_until(60)
    voter_counts = [count for _, count in simulation.voter_changes[first_index - 1 :]]
    assert min(voter_counts) >= scheduler.STEADY_VOTING_SHARE * SHARD_COUNT
    assert max(*simulation.individual.purge_seconds, get_purge_age_seconds(simulation)) < max_purge_seconds
    assert max(simulation.individual.acknowledgment_seconds) < 2 * scheduler.MAX_SHORT_JOB_SECONDS
    job_counts = simulation.machine.dispatcher.started_job_counts
    assert job_counts["wave rewrite"] < SHARD_COUNT * (60 / scheduler.MAX_YIELD_SECONDS + 1)


def test_steady_lists_are_purged_in_seconds():
    generator = random.Random(0)
    requests = [create_list(index / 10, 30, generator) for index in range(400)]
    simulation = create_simulation(48, requests, erasures_per_day=0)
    simulation.run_until(40)
    assert max(*simulation.wave.purge_seconds, get_purge_age_seconds(simulation)) < 20


def test_backlog_that_comes_and_goes_stops_the_rewrites_only_once():
    generator = random.Random(0)
    simulation = create_simulation(24, [create_list(time, 1000, generator) for time in range(8, 40, 4)])
    simulation.run_until(25)
    conditions, has_seen_wave = simulation.machine.dispatcher.conditions, False
    while simulation.now < 35:
        simulation.run_iteration()
        has_seen_wave |= conditions.is_wave_running
        assert conditions.are_rewrites_periodic
    assert has_seen_wave


def test_last_steady_erasures_do_not_wait_for_their_phase():
    requests = [Request(index / 60, [(index % SHARD_COUNT, 0)]) for index in range(8 * 60)]
    simulation = create_simulation(24, requests, erasures_per_day=0)
    simulation.run_until(7.9)
    assert simulation.machine.dispatcher.conditions.are_erasures_steady
    simulation.run_until(16)
    assert len(simulation.wave.purge_seconds) == len(requests)


def test_wave_among_steady_erasures_takes_the_slots_from_the_rewrites():
    simulation = create_simulation(24, [create_list(10, 5000, random.Random(0))])
    simulation.run_until(10)
    job_counts = simulation.machine.dispatcher.started_job_counts
    rewrite_count = job_counts["wave rewrite"]
    assert rewrite_count > 0
    while simulation.machine.dispatcher.conditions.is_wave_running:
        assert job_counts["wave rewrite"] == rewrite_count
        assert all(shard.attempt.job.kind == "train" for shard in simulation.machine.trainers.open_shards.values())
        simulation.run_iteration()
    simulation.run_until(11.5)
    assert simulation.is_recovered()


def test_late_steady_erasures_are_fenced_like_a_wave():
    requests = [Request(index / 60, [(index % SHARD_COUNT, 0)]) for index in range(20 * 60)]
    simulation = create_simulation(24, requests, erasures_per_day=0)
    simulation.run_until(7)
    for trainer_id in list(simulation.trainers.polls):
        simulation.trainers.kill_trainer(trainer_id, simulation.now)
    simulation.run_until(16)
    assert simulation.machine.versions.voter_count == 125
    simulation.run_until(19)
    assert simulation.machine.versions.voter_count == 104, "the floor of a wave"


def test_wave_of_many_ledger_entries_trains_each_shard_once():
    driver = ControlDriver(shard_count=32, trainer_count=8, training_seconds=0.05)
    for remaining_count in reversed(range(20)):
        driver.machine.queued_id_count = 32 * remaining_count
        erasure_id = driver.erase(*range(32))
        driver.finish_jobs()
    for _ in range(4):
        driver.finish_jobs()
    assert driver.get_state(erasure_id) == "retrained"
    assert driver.machine.dispatcher.started_job_counts["retrain"] == 32


@pytest.mark.parametrize(
    ("training_seconds", "deadline_seconds", "expected_seconds"), [(0.05, 900, 10), (0.05, 16, 2), (30, 900, 0)]
)
def test_admission_queue_holds_only_short_retrains_for_a_bounded_time(
    training_seconds, deadline_seconds, expected_seconds
):
    driver = ControlDriver(32, 8, training_seconds, deadline_seconds=deadline_seconds)
    driver.machine.queued_id_count, start_time = 1_000_000, driver.now
    driver.erase(*range(32))
    assert driver.get_state(driver.erase(5)) == "acknowledged" or not expected_seconds
    while not driver.list_jobs():
        driver.advance_time(TICK_SECONDS)
    assert driver.now - start_time == pytest.approx(expected_seconds, abs=TICK_SECONDS)
