"""Waves against the real scheduler in simulated time.

The layout is an eighth of 1,024 shards on 64 slots, so a shard still takes 253 s and a uniform wave is 4,050 s of work.
"""

import pytest
from msgspec.structs import replace

from expunge.planning.simulation import Simulation
from expunge.planning.workload import WAVE_SHAPES, Layout, Population, Request, Workload

LAYOUT = Layout(shard_count=128, slot_count=8)
WORKLOAD = Workload(
    user_count=11_250_000,
    training_seconds=9 * 3600,
    is_paced=True,
    erasures_per_day=375,
    records_per_second=0.125,
    wave_size=6250,
)
RETRAIN_SECONDS = WORKLOAD.training_seconds / LAYOUT.shard_count
WORK_SECONDS = WORKLOAD.training_seconds / LAYOUT.slot_count
FLOOR_COUNT = 96
FENCE_SECONDS = 840
FAILOVER_SECONDS = 3


class CheckedSimulation(Simulation):
    """Checks after each iteration that only the deadline breaks the floor, and no slot idles while a retrain waits."""

    def run_iteration(self):
        previous_voter_count = self.machine.versions.voter_count
        received_times = (erasure.received_time for erasure in self.machine.erasures.unenforced.values())
        oldest_time = next(received_times, float("inf"))
        super().run_iteration()
        machine = self.machine
        if machine.versions.voter_count < min(previous_voter_count, FLOOR_COUNT):
            assert self.now >= oldest_time + FENCE_SECONDS
        if machine.trainers.count_free_slots("train"):
            assert not any(
                shard.attempt is None and self.now >= shard.backoffs["train"].retry_time
                for shard in machine.erasures.untrained_shards.values()
            )

    def replace_leader(self):
        for attempt_id in list(self.trainers.running_jobs):
            self.trainers._cancel_job(attempt_id, self.now)
        self.now += FAILOVER_SECONDS
        self._start_leader()

    def run_until_recovered(self, timeout_seconds):
        super().run_until_recovered(timeout_seconds)
        assert self.is_recovered()
        assert self.now <= timeout_seconds
        assert (
            max(self.wave.acknowledgment_seconds + self.individual.acknowledgment_seconds) <= WORKLOAD.deadline_seconds
        )
        assert self.get_lowest_voter_count() > 0
        assert self.refused_batch_count == 0


def create_population(placement="hash", **changes):
    return Population(replace(WORKLOAD, **changes), replace(LAYOUT, placement=placement))


@pytest.mark.parametrize("request_count", [None, 10], ids=["singles", "bulk"])
@pytest.mark.parametrize("placement", ["hash", "id_block"])
@pytest.mark.parametrize("shape", WAVE_SHAPES)
def test_any_wave_keeps_the_deadline_and_a_vote_and_recovers_near_the_work_bound(shape, placement, request_count):
    population = create_population(placement)
    simulation = CheckedSimulation(population, population.create_wave(shape, request_count=request_count))
    simulation.run_until_recovered(1.1 * WORK_SECONDS)


def test_adjacent_accounts_under_id_block_cost_one_retrain_and_few_voters():
    population = create_population("id_block")
    simulation = CheckedSimulation(population, population.create_wave("adjacent"))
    simulation.run_until_recovered(330)
    assert simulation.get_lowest_voter_count() >= 0.96 * LAYOUT.shard_count
    assert max(simulation.wave.acknowledgment_seconds) < 1


def test_new_accounts_under_hash_hold_the_floor():
    population = create_population(erasures_per_day=0)
    simulation = CheckedSimulation(population, population.create_wave("new"))
    simulation.run_until_recovered(210)
    assert simulation.get_lowest_voter_count() >= FLOOR_COUNT


def test_ordinary_day_acknowledges_at_once_and_keeps_the_shards_voting():
    simulation = CheckedSimulation(create_population(records_per_second=0.01))
    simulation.run_until(86_400)
    assert len(simulation.individual.acknowledgment_seconds) > 300
    assert simulation.compute_mean_voting_share() >= 0.99
    # An iteration of the simulation groups the events of this much time.
    assert max(simulation.individual.acknowledgment_seconds) < 1


def test_wave_in_as_many_shards_as_slots_retrains_them_all_at_once():
    requests = [Request(index / 100, [(index % LAYOUT.slot_count, 0)]) for index in range(6000)]
    CheckedSimulation(create_population(), requests).run_until_recovered(60 + RETRAIN_SECONDS + 10)


def test_bursts_that_each_reach_earlier_slices_recover_near_the_work_bound():
    requests = [
        Request(45 * burst, [(shard_index, 35 - 5 * burst) for shard_index in range(LAYOUT.shard_count)])
        for burst in range(8)
    ]
    CheckedSimulation(create_population(), requests).run_until_recovered(45 * 7 + 1.1 * WORK_SECONDS)


@pytest.mark.parametrize("second_start_time", [100, 300, 1000])
def test_second_wave_shares_the_retrains_that_have_not_started(second_start_time):
    population = create_population()
    requests = population.create_wave("uniform") + population.create_wave("uniform", second_start_time)
    simulation = CheckedSimulation(population, requests)
    simulation.run_until_recovered(second_start_time + RETRAIN_SECONDS + 1.1 * WORK_SECONDS)


def test_cancelled_jobs_do_not_delay_a_simulated_trainers_pipeline():
    training_seconds = 0.1 * LAYOUT.shard_count
    population = create_population(training_seconds=training_seconds, wave_seconds=0.5, wave_size=1000)
    simulation = Simulation(population, population.create_wave("uniform", request_count=50))
    simulation.run_until_recovered(60)
    assert simulation.trainers.cancelled_job_count > LAYOUT.shard_count
    assert simulation.now < 2 * training_seconds / LAYOUT.slot_count


def test_dead_trainers_job_resumes_from_its_checkpoints():
    population = create_population("id_block")
    simulation = CheckedSimulation(population, population.create_wave("adjacent"))
    simulation.run_until(200)
    for running in list(simulation.trainers.running_jobs.values())[:3]:
        simulation.trainers.kill_trainer(running.trainer_id, simulation.now)
    simulation.run_until_recovered(330)


@pytest.mark.parametrize("failover_time", [30, 500, 838, 2000])
def test_new_leader_continues_a_wave(failover_time):
    population = create_population()
    simulation = CheckedSimulation(population, population.create_wave("uniform"))
    simulation.run_until(failover_time)
    simulation.replace_leader()
    simulation.run_until_recovered(1.1 * WORK_SECONDS)


def test_individual_erasure_is_acknowledged_at_once_while_a_wave_waits():
    population = create_population(erasures_per_day=0)
    individual_requests = [
        Request(100 + index, [(shard_index, 0)], is_wave=False) for index, shard_index in enumerate((126, 127))
    ]
    wave = [request for request in population.create_wave("uniform") if request.targets[0][0] < 127]
    simulation = CheckedSimulation(population, wave + individual_requests)
    simulation.run_until(110)
    assert len(simulation.machine.erasures.unenforced) > 1000
    assert [seconds < 1 for seconds in simulation.individual.acknowledgment_seconds] == [True, True]


def test_every_shard_returns_and_purges_under_a_stream_that_never_stops():
    simulation = CheckedSimulation(create_population(erasures_per_day=86_400))
    simulation.run_until(3 * WORK_SECONDS)
    assert min(shard.record.training_count for shard in simulation.machine.shards) >= 2
    assert simulation.get_lowest_voter_count() > 0
    assert max(simulation.individual.acknowledgment_seconds) <= WORKLOAD.deadline_seconds
    assert simulation.machine.erasures.unpurged.get_oldest_seconds(simulation.now) < 1.2 * WORK_SECONDS


def test_new_records_and_purges_continue_during_a_wave():
    population = create_population(erasures_per_day=0, records_per_second=5)
    simulation = CheckedSimulation(population, population.create_wave("uniform"))
    simulation.run_until(WORK_SECONDS / 2)
    assert sum(shard.record.training_count > 1 for shard in simulation.machine.shards) >= 16
    assert len(simulation.wave.purge_seconds) >= 0.8 * len(simulation.wave.retrained_times) > 0
    simulation.run_until_recovered(1.1 * WORK_SECONDS)
