"""The simulations behind "A wave of new accounts with individual erasures" in journal/decisions/scheduling.md.

Usage: python journal/experiments/new_wave_with_lone_erasures.py
"""

import dataclasses
import itertools
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest.mock import patch

import pyarrow as pa

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.dataset import Dataset
from benchmarks.harness.profiles import PROFILES
from expunge.config import EnsembleConfig
from expunge.control import scheduler
from expunge.data.records.placement import compute_shard_indexes, compute_slice_indexes
from expunge.planning.simulation import Simulation
from expunge.planning.workload import SECONDS_PER_DAY, Layout, Population, Request, Workload

TARGET_SECONDS = 210
LAST_SLICE = 35
INDIVIDUAL_RATE = 3000 / SECONDS_PER_DAY
# In the measured runs, the first individual erasure preceded the wave by this time.
LEAD_SECONDS = 11
WORKLOAD = Workload(is_paced=True, erasures_per_day=0)
VARIANTS = ("ours", "longest first", "wave first", "longest first, wave first")


class VariantSimulation(Simulation):
    """`longest first` knows each job's length at no cost. `wave first` holds an individual erasure that follows the
    wave's arrival until its shard's part of the wave is retrained, and moves that shard to the front of the queue.
    """

    def __init__(self, variant, population, requests):
        self.variant, self.held_requests = variant, []
        if "wave first" in variant:
            self.held_requests = [request for request in requests if request.time > WORKLOAD.wave_seconds]
            requests = [request for request in requests if request.time <= WORKLOAD.wave_seconds]
        self.urgent_indexes = set()
        super().__init__(population, requests)

    def get_rank(self, shard, get_default_rank=scheduler.get_erasure_job_rank):
        simulated, rank = self.trainers.shards[shard.record.index], get_default_rank(shard)
        first_slice = min([simulated.valid_slice_count, *(index for _, index in simulated.unread_erasures)])
        if "longest first" in self.variant and first_slice < LAST_SLICE:
            return first_slice - LAST_SLICE, *rank[1:]
        return (0, *rank[1:]) if shard.record.index in self.urgent_indexes else rank

    def run_iteration(self):
        for request in [request for request in self.held_requests if request.time <= self.now]:
            shard = self.machine.shards[request.targets[0][0]]
            self.urgent_indexes.add(shard.record.index)
            self.machine.dispatcher._queue_erasure_job(shard)
            if not shard.is_in_wave:
                self.held_requests.remove(request)
                self._requests.append(request)
        super().run_iteration()


def draw_requests(population):
    requests, time = population.create_wave("new"), 0
    while (time := time + population.draw_interval_seconds(INDIVIDUAL_RATE)) < 500:
        requests.append(Request(time, [population.draw_user()], is_wave=False))
    return requests


def list_benchmark_requests():
    """Return the requests of `wave_recovery.py --profile slow --shapes new`."""
    dataset = Dataset(dataclasses.replace(PROFILES["slow"], shapes=("new",), message_count=1))
    ensemble, user_ids = EnsembleConfig(shard_count=1024), dataset.waves["new"]
    last_index = compute_slice_indexes(dataset.synthetic.generate_live(1, 0), ensemble)[0]
    requests = [
        Request(WORKLOAD.wave_seconds * position / len(user_ids), [(shard_index, LAST_SLICE)])
        for position, shard_index in enumerate(compute_shard_indexes(pa.array(user_ids), ensemble).tolist())
    ]
    for position, user_id in enumerate(itertools.islice(dataset.individual_user_ids, 18)):
        table = dataset.synthetic.generate_users({user_id})
        first_slice = int(LAST_SLICE - last_index + compute_slice_indexes(table, ensemble).min())
        target = int(compute_shard_indexes(table["user_id"], ensemble)[0]), first_slice
        requests.append(Request(max(0, position / INDIVIDUAL_RATE - LEAD_SECONDS), [target], is_wave=False))
    return requests


def compute_lower_bound(population, requests):
    """No wave ends before its own work, or before a replay that one of its later requests must wait for."""
    slice_seconds = population.shard_costs[0].slice_seconds
    last_times = {request.targets[0][0]: request.time for request in requests if request.is_wave}
    end_times = [
        time + (LAST_SLICE + 1 - first_slice) * slice_seconds
        for time, ((index, first_slice),), _ in requests
        if time < last_times[index]
    ]
    round_count = population.layout.shard_count / population.layout.slot_count
    return max(WORKLOAD.wave_seconds + round_count * slice_seconds, *end_times)


def run_variants(seed):
    """Return the recovery time of each variant. A `seed` of None selects the benchmark's requests."""
    results = {}
    for variant in VARIANTS:
        population = Population(WORKLOAD, Layout(), seed or 0)
        requests = list_benchmark_requests() if seed is None else draw_requests(population)
        simulation = VariantSimulation(variant, population, requests)
        with patch.object(scheduler, "get_erasure_job_rank", simulation.get_rank):
            simulation.run_until_recovered(2000)
        results[variant] = round(simulation.now)
    return results | {"lower bound": round(compute_lower_bound(population, requests))}


def main():
    with ProcessPoolExecutor(4) as executor:
        benchmark_result, *results = executor.map(run_variants, [None, *range(48)])
    for variant, benchmark_seconds in benchmark_result.items():
        seconds = [result[variant] for result in results]
        mean_seconds, met_count = statistics.fmean(seconds), sum(value <= TARGET_SECONDS for value in seconds)
        print(f"{variant}: {benchmark_seconds=}, {mean_seconds=:.0f}, {max(seconds)=}, {met_count=}")


if __name__ == "__main__":
    main()
