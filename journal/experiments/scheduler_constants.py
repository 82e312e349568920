"""The ablations behind journal/decisions/scheduler-constants.md. It needs a commit that has those constants.

Each variant changes one rule of the real leader, in the simulation of `expunge plan`. Each cell is the mean of SEEDS.
"""

import statistics
import sys
from contextlib import ExitStack
from unittest.mock import patch

from expunge.control import scheduler, shards
from expunge.planning.simulation import Simulation
from expunge.planning.workload import SECONDS_PER_DAY, Layout, Population, Workload

SEEDS = range(3)
SHARD_COUNT, SLOT_COUNT, REQUEST_COUNT = 128, 16, 500


def get_burst_delay_seconds(shard):
    is_short = shard.full_training_seconds <= scheduler.MAX_SHORT_JOB_SECONDS
    return 0 if is_short or shard.untrained[-1].is_individual else scheduler.BURST_GAP_SECONDS


VARIANTS = {
    "before": [],
    "one restart window": [(scheduler, "WAVE_RESTART_SHARE", 1)],
    "no restart delay": [(scheduler, "RESTART_DELAY_SHARE", 0)],
    "restart delay of a burst gap": [(shards, "get_restart_delay_seconds", get_burst_delay_seconds)],
    "fence gain of a short job": [(scheduler, "MIN_FENCE_GAIN_SECONDS", 5)],
    "no fence gain": [(scheduler, "MIN_FENCE_GAIN_SECONDS", 0)],
    "fence delay of a yield": [(scheduler, "MAX_FENCE_DELAY_SECONDS", 15)],
    "version interval of 0.05 s": [(scheduler, "MIN_VERSION_INTERVAL_SECONDS", 0.05)],
}
# The shape, or None for steady erasures; the placement; a retrain's seconds; the wave's seconds, or erasures a second.
SCENARIOS = [
    *(("uniform", "hash", job, wave) for job, wave in ((0.1, 0.5), (0.5, 1), (3, 2), (3, 10), (30, 20), (253, 150))),
    ("new", "hash", 253, 60),
    ("adjacent", "id_block", 253, 60),
    ("adjacent", "id_block", 30, 60),
    (None, "hash", 0.1, 60),
    (None, "hash", 2, 20),
]


def run_scenario(seed, shape, placement, job_seconds, load):
    options = {"wave_seconds": load} if shape else {"erasures_per_day": load * SECONDS_PER_DAY}
    options |= {"record_count": 10**6, "records_per_second": 0, "wave_size": 10_000, "is_paced": True}
    workload = Workload(training_seconds=job_seconds * SHARD_COUNT, **options)
    population = Population(workload, Layout(shard_count=SHARD_COUNT, slot_count=SLOT_COUNT, placement=placement), seed)
    simulation = Simulation(population, population.create_wave(shape, request_count=REQUEST_COUNT) if shape else [])
    simulation.run_until_recovered(60_000) if shape else simulation.run_until(40)
    acknowledgment_seconds = (simulation.wave if shape else simulation.individual).acknowledgment_seconds
    return {
        "recovery": simulation.now,
        "mean_acknowledgment": statistics.fmean(acknowledgment_seconds),
        "max_acknowledgment": max(acknowledgment_seconds),
        "mean_vote": simulation.compute_mean_voting_share(),
        "cancelled": simulation.trainers.cancelled_job_count,
    }


if __name__ == "__main__":
    for scenario in [SCENARIOS[int(index)] for index in sys.argv[1:]] or SCENARIOS:
        for name, replacements in VARIANTS.items():
            with ExitStack() as patches:
                for replacement in replacements:
                    patches.enter_context(patch.object(*replacement))
                results = [run_scenario(seed, *scenario) for seed in SEEDS]
            means = {key: round(statistics.fmean(result[key] for result in results), 3) for key in results[0]}
            print(scenario, name, means, flush=True)
