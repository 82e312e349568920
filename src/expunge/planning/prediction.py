"""Predicts how a layout handles each shape of wave and an ordinary day, and whether it keeps the promises."""

import math

from msgspec import Struct

from expunge.control.scheduler import get_max_retrain_seconds
from expunge.planning.recommendation import MIN_WAVE_VOTING_SHARE, compute_ordinary_slot_count
from expunge.planning.simulation import Simulation, Timeline
from expunge.planning.workload import SECONDS_PER_DAY, Layout, Population, WaveShape, Workload

# The simulated part of an ordinary day lasts this many retrains from nothing, and at least an hour.
ORDINARY_RETRAIN_COUNT = 8
MIN_ORDINARY_SECONDS = 3600
MAX_ORDINARY_ERASURES = 20_000
# It ends sooner than that hour after this many jobs, which a fast model under live ingest runs in a minute.
MAX_ORDINARY_JOBS = 10_000
# The simulation has no ledger, sums or leases. They add this much to a wave's recovery: on few nodes, for each doubling
# of the nodes beyond those, and for each id. These are fitted to measurements (journal/decisions/plan-calibration.md).
MIN_COORDINATION_SECONDS = 0.6
FEW_NODES = 4
COORDINATION_SECONDS_PER_DOUBLING = 0.8
ADMISSION_SECONDS_PER_ID = 1e-6


class WavePrediction(Struct, frozen=True):
    """Times count from the wave's first request. None means that the simulation ended first."""

    recovery_seconds: float | None
    # Until 99% of the requests are retrained. The rest often share a shard with an older account's erasure.
    recovery_p99_seconds: float | None
    # From the request's own arrival.
    longest_acknowledgment_seconds: float
    lowest_voter_count: int
    lowest_voting_share: float
    refused_batch_count: int
    # The peak of `expunge_desired_trainer_slots`, less the nodes' slots.
    desired_worker_slots: int = 0


class OrdinaryPrediction(Struct, frozen=True):
    mean_voting_share: float
    lowest_voting_share: float
    longest_acknowledgment_seconds: float
    refused_batch_count: int


class RetrainingLoad(Struct, frozen=True):
    # What the individual erasures of an ordinary day cost, in slot time and in trainings on all records.
    daily_slot_seconds: float
    daily_full_retrains: float
    # The records that one slot trains on in a second, and the least with which this layout keeps up: the largest shard
    # retrains within the limit that the deadline sets, and an ordinary day fits into the slots.
    slot_records_per_second: float
    required_records_per_second: float


def compute_retraining_load(population: Population) -> RetrainingLoad:
    workload, layout = population.workload, population.layout
    busy_slot_count = compute_ordinary_slot_count(workload, layout.shard_count)
    required_speed_ratio = max(
        population.get_longest_retrain_seconds() / get_max_retrain_seconds(workload.deadline_seconds),
        busy_slot_count / layout.slot_count,
    )
    records_per_second = workload.record_count / workload.training_seconds
    daily_seconds = busy_slot_count * SECONDS_PER_DAY
    return RetrainingLoad(
        daily_seconds,
        daily_seconds / workload.training_seconds,
        records_per_second,
        required_speed_ratio * records_per_second,
    )


def estimate_coordination_seconds(workload: Workload, layout: Layout) -> float:
    """Each stage waits for its slowest node, so the time grows with the logarithm of their number."""
    if not layout.node_count:
        return 0
    doubling_count = max(0, math.log2(layout.node_count / FEW_NODES))
    # The ids of a wave that arrives slowly are admitted meanwhile.
    admission_seconds = max(0, ADMISSION_SECONDS_PER_ID * workload.wave_size - workload.wave_seconds)
    return MIN_COORDINATION_SECONDS + COORDINATION_SECONDS_PER_DOUBLING * doubling_count + admission_seconds


def predict_wave(
    workload: Workload, layout: Layout, shape: WaveShape, seed: int = 0
) -> tuple[WavePrediction, Timeline]:
    population = Population(workload, layout, seed)
    requests = population.create_wave(shape)
    simulation = Simulation(population, requests)
    work_seconds = max(workload.training_seconds / layout.slot_count, population.get_longest_retrain_seconds())
    simulation.run_until_recovered(workload.wave_seconds + 2 * workload.deadline_seconds + 4 * work_seconds)
    coordination_seconds = estimate_coordination_seconds(workload, layout)
    retrained_times = [time + coordination_seconds for time in simulation.wave.retrained_times]

    def get_recovery_seconds(share: float) -> float | None:
        count = math.ceil(share * len(requests))
        return round(retrained_times[count - 1], 2) if len(retrained_times) >= count else None

    lowest_voter_count = simulation.get_lowest_voter_count()
    prediction = WavePrediction(
        get_recovery_seconds(1),
        get_recovery_seconds(0.99),
        round(max(simulation.wave.acknowledgment_seconds) + coordination_seconds, 2),
        lowest_voter_count,
        round(lowest_voter_count / simulation.nonempty_count, 4),
        simulation.refused_batch_count,
        max(0, simulation.workers.max_desired_count - layout.slot_count),
    )
    return prediction, simulation.create_timeline()


def predict_ordinary_day(workload: Workload, layout: Layout, seed: int = 0) -> OrdinaryPrediction:
    population = Population(workload, layout, seed)
    simulation = Simulation(population)
    max_seconds = MAX_ORDINARY_ERASURES * SECONDS_PER_DAY / max(1, workload.erasures_per_day)
    simulation.run_until(min(max_seconds, ORDINARY_RETRAIN_COUNT * population.get_longest_retrain_seconds()))
    end_time = min(max_seconds, MIN_ORDINARY_SECONDS)
    while simulation.now < end_time and simulation.trainers.finished_job_count < MAX_ORDINARY_JOBS:
        simulation.run_iteration()
    return OrdinaryPrediction(
        round(simulation.compute_mean_voting_share(), 4),
        round(simulation.get_lowest_voter_count() / simulation.nonempty_count, 4),
        round(max(simulation.individual.acknowledgment_seconds, default=0), 2),
        simulation.refused_batch_count,
    )


def list_problems(
    population: Population, waves: dict[WaveShape, WavePrediction], ordinary_day: OrdinaryPrediction
) -> list[str]:
    """Return the reasons for which the layout cannot keep the promises."""
    workload, layout, problems = population.workload, population.layout, []
    max_seconds = get_max_retrain_seconds(workload.deadline_seconds)
    if (retrain_seconds := population.get_longest_retrain_seconds()) > max_seconds:
        problems.append(
            f"A shard takes up to {retrain_seconds:,.0f} s to retrain from nothing, over half of the deadline"
            f" less its margin ({max_seconds:g} s), so steady erasures can keep it out of the vote. Use more shards."
        )
    if (slot_count := compute_ordinary_slot_count(workload, layout.shard_count)) >= layout.slot_count:
        problems.append(
            f"An ordinary day's erasures need {slot_count:,.1f} slots, and there are {layout.slot_count}."
            " Use more slots or more shards."
        )
    for shape, wave in waves.items():
        if wave.longest_acknowledgment_seconds > workload.deadline_seconds:
            problems.append(f"The {shape} wave is acknowledged after the deadline. Raise the deadline.")
        if wave.lowest_voter_count == 0:
            problems.append(f"The {shape} wave empties the vote, so predictions fail. Use more shards or more slots.")
        if wave.recovery_seconds is None:
            problems.append(f"The {shape} wave did not recover in the simulated time. Use more shards or more slots.")
    if ordinary_day.refused_batch_count or any(wave.refused_batch_count for wave in waves.values()):
        problems.append("Ingest is refused while long jobs hold its batches. Send fewer and larger ingest requests.")
    return problems


def list_warnings(population: Population, waves: dict[WaveShape, WavePrediction]) -> list[str]:
    warnings = []
    for shape, wave in waves.items():
        if 0 < wave.lowest_voting_share < population.workload.min_voting_share:
            advice = "Use more slots." if wave.lowest_voting_share < MIN_WAVE_VOTING_SHARE else ""
            if wave.desired_worker_slots > population.layout.workers.max_slot_count:
                advice = (
                    f"{advice} To see the effect of workers, pass --worker-slots {wave.desired_worker_slots}.".lstrip()
                )
            warnings.append(
                f"The deadline forces the vote down to {wave.lowest_voting_share:.1%} in the {shape} wave."
                f" Check the model's recall with that share of the shards. {advice}".rstrip()
            )
    if empty_count := population.layout.shard_count - population.count_nonempty_shards():
        warnings.append(f"About {empty_count} shards stay empty, because there are too few blocks of ids.")
    return warnings
