"""The simulations behind journal/decisions/scheduling.md and journal/decisions/placement-and-slices.md.

Usage: python journal/experiments/wave_scheduling.py {policies,tuning,placement,slices}

Each variant runs the real control machine with one rule replaced. The workload is the default of `expunge plan`.
"""

import heapq
import random
import statistics
import sys
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from unittest.mock import patch

from expunge.control import ingest, scheduler
from expunge.control.nodes import trainers
from expunge.control.scheduling import dispatcher
from expunge.control.state import entities as state
from expunge.planning.simulation import Simulation
from expunge.planning.workload import WAVE_SHAPES, Layout, Population, Request, Workload


def create_constant(value):
    return property(lambda self: value, lambda self, _: None)


def get_fifo_rank(shard):
    return shard.untrained[0].sequence, shard.is_voting, shard.last_training_time, shard.record.index


def get_dropped_first_rank(shard):
    return shard.is_voting, shard.untrained[0].sequence, shard.record.index


VARIANTS = {
    "ours": [],
    "fence at once": [(scheduler, "get_fence_age_seconds", lambda config: 0)],
    "no restart": [(scheduler, "WAVE_RESTART_SHARE", 0), (scheduler, "MIN_RESTART_SECONDS", 0)],
    "restart for a whole job": [(scheduler, "WAVE_RESTART_SHARE", 1)],
    "restart always": [(scheduler, "WAVE_RESTART_SHARE", 1e6), (scheduler, "INDIVIDUAL_RESTART_SHARE", 1e6)],
    "no minimum restart time": [(scheduler, "MIN_RESTART_SECONDS", 0)],
    "no restart delay": [(scheduler, "RESTART_DELAY_SHARE", 0)],
    "individual restart 1/3": [(scheduler, "INDIVIDUAL_RESTART_SHARE", 1 / 3)],
    "individual restart 2": [(scheduler, "INDIVIDUAL_RESTART_SHARE", 2)],
    "no individual reserve": [(scheduler, "INDIVIDUAL_RESERVE_SHARE", 0)],
    "no backlog rule": [(state.Shard, "has_backlog", create_constant(False))],
    "no urgent rank": [(scheduler, "get_erasure_job_rank", get_fifo_rank)],
    "dropped first": [(scheduler, "get_erasure_job_rank", get_dropped_first_rank)],
    "no fresh share": [(dispatcher, "INGEST_SLOT_SHARE", 0)],
    "fresh share 1/32": [(dispatcher, "INGEST_SLOT_SHARE", 1 / 32)],
    "ingest jobs in a row": [(trainers.Trainer, "was_last_job_ingest", create_constant(False))],
    "no excess folding": [(ingest.IngestTracker, "get_excess_batch_number", lambda self: 0)],
}


class RollbackSimulation(Simulation):
    """Also samples what would vote if a dropped shard served its last clean checkpoint."""

    lowest_shard_share = lowest_slice_share = 1.0

    def run_iteration(self):
        super().run_iteration()
        if self.now < 2 * self.population.workload.wave_seconds:
            counts = [
                min([shard.valid_slice_count, *(first_slice for _, first_slice in shard.unread_erasures)])
                for shard in self.trainers.shards
            ]
            self.lowest_shard_share = min(self.lowest_shard_share, statistics.fmean(map(bool, counts)))
            slice_share = statistics.fmean(counts) / self.population.layout.slice_count
            self.lowest_slice_share = min(self.lowest_slice_share, slice_share)


def summarize_simulation(simulation):
    individual_seconds = simulation.individual.acknowledgment_seconds
    retrained_times = simulation.wave.retrained_times
    return {
        "recovery": round(simulation.now, 2) if retrained_times and simulation.is_recovered() else None,
        "p99": round(retrained_times[len(retrained_times) * 99 // 100 - 1]) if retrained_times else None,
        "longest_ack": round(max(simulation.wave.acknowledgment_seconds, default=0), 1),
        "mean_ack": round(statistics.fmean(simulation.wave.acknowledgment_seconds or [0]), 1),
        "lowest_vote": round(simulation.get_lowest_voter_count() / simulation.nonempty_count, 3),
        "mean_vote": round(simulation.compute_mean_voting_share(), 4),
        "jobs": simulation.trainers.finished_job_count,
        "cancelled": simulation.trainers.cancelled_job_count,
        "late_individual": f"{sum(seconds > 5 for seconds in individual_seconds)}/{len(individual_seconds)}",
        "refused": simulation.refused_batch_count,
    }


def run_case(variant="ours", shape="uniform", seed=0, seconds=None, request_count=None, layout=(), **options):
    """Without `shape`, run individual erasures alone for `seconds`."""
    has_hashed_slices, has_rollback = options.pop("has_hashed_slices", False), options.pop("has_rollback", False)
    second_wave_time, has_stream = options.pop("second_wave_time", None), options.pop("has_stream", False)
    population = Population(Workload(**{"is_paced": True} | options), Layout(**dict(layout)), seed)
    requests = population.create_wave(shape, request_count=request_count) if shape else []
    if second_wave_time:
        requests += population.create_wave(shape, second_wave_time)
    if has_stream:
        requests = [Request(time, [(0, 0)]) for time in range(0, seconds, 10)]
    if has_hashed_slices:
        generator, slice_count = random.Random(f"slices-{seed}"), population.layout.slice_count
        requests = [Request(item.time, [(item.targets[0][0], generator.randrange(slice_count))]) for item in requests]
    with ExitStack() as patches:
        for target, name, value in VARIANTS[variant]:
            patches.enter_context(patch.object(target, name, value))
        simulation = (RollbackSimulation if has_rollback else Simulation)(population, requests)
        simulation.run_until(seconds) if seconds else simulation.run_until_recovered(60_000)
    result = summarize_simulation(simulation)
    if has_rollback:
        result["rollback"] = round(simulation.lowest_shard_share, 3), round(simulation.lowest_slice_share, 3)
    return result


def run_retrain_for_each_request(shape, layout):
    """Each request is its own job, in arrival order. A shard runs one job at a time."""
    population = Population(Workload(is_paced=True), Layout(**dict(layout)))
    queues = {}
    for request in population.create_wave(shape):
        ((shard_index, first_slice),) = request.targets
        seconds = (population.layout.slice_count - first_slice) * population.shard_costs[shard_index].slice_seconds
        queues.setdefault(shard_index, deque()).append((request.time, seconds))
    ready_shards = sorted((queue[0][0], shard_index) for shard_index, queue in queues.items())
    free_times = [0.0] * population.layout.slot_count
    while ready_shards:
        ready_time, shard_index = heapq.heappop(ready_shards)
        end_time = max(ready_time, heapq.heappop(free_times)) + queues[shard_index].popleft()[1]
        heapq.heappush(free_times, end_time)
        if queues[shard_index]:
            heapq.heappush(ready_shards, (max(end_time, queues[shard_index][0][0]), shard_index))
    return {"recovery_hours": round(max(free_times) / 3600, 1), "shards": len(queues)}


def list_policy_cases():
    for placement in ("hash", "id_block"):
        for shape in WAVE_SHAPES:
            options = {"shape": shape, "layout": {"placement": placement}}
            yield run_retrain_for_each_request, options
            yield run_case, options | {"variant": "fence at once", "erasures_per_day": 0, "has_rollback": True}
            yield run_case, options | {"erasures_per_day": 0}


def list_tuning_cases():
    id_block, fast = {"placement": "id_block"}, {"shard_count": 128, "slot_count": 16}
    quiet = {"records_per_second": 0}
    for variants, options in (
        (["no restart", "restart for a whole job", "no fresh share", "fresh share 1/32"], {}),
        (["ingest jobs in a row", "dropped first"], {}),
        (["restart for a whole job"], {"wave_seconds": 150}),
        (["restart for a whole job"], {"wave_seconds": 400}),
        (["restart for a whole job"], {"second_wave_time": 300}),
        (["no restart", "no restart delay"], {"shape": "adjacent", "layout": id_block}),
        (["no restart"], {"shape": "new", "erasures_per_day": 0}),
        (["no individual reserve"], {"seconds": 800, "erasures_per_day": 30_000}),
        (["individual restart 1/3", "individual restart 2"], {"shape": None, "seconds": 86_400, **quiet}),
        (
            ["no backlog rule", "restart always", "individual restart 2"],
            {"shape": None, "seconds": 4000, "erasures_per_day": 0, "has_stream": True, **quiet}
            | {"training_seconds": 16 * 253, "layout": {"shard_count": 16}},
        ),
        (["no excess folding"], {"erasures_per_day": 0, "records_per_second": 5}),
        (
            ["no minimum restart time"],
            {"training_seconds": 8, "wave_seconds": 0.2, "request_count": 10, "layout": fast, **quiet},
        ),
    ):
        for variant in ["ours", *variants]:
            yield run_case, {"variant": variant} | options
    for seed in range(8):
        for variant in ("ours", "no urgent rank"):
            yield run_case, {"variant": variant, "shape": "new", "seed": seed}


def list_placement_cases():
    for shard_count in (16, 64, 256, 512, 1024, 2048, 4096):
        for placement in ("hash", "id_block"):
            for shape in WAVE_SHAPES:
                layout = {"shard_count": shard_count, "placement": placement}
                yield run_case, {"shape": shape, "layout": layout, "is_paced": False, "erasures_per_day": 0}


def list_slice_cases():
    for slice_count in (1, 4, 12, 36, 72, 144):
        for has_hashed_slices in (False, True):
            for shape in ("new", "uniform"):
                options = {"layout": {"slice_count": slice_count}, "has_hashed_slices": has_hashed_slices}
                yield run_case, options | {"shape": shape, "erasures_per_day": 0, "records_per_second": 0}
        yield run_case, {"shape": None, "seconds": 20_000, "layout": options["layout"], "records_per_second": 0}


def main():
    list_cases = {
        "policies": list_policy_cases,
        "tuning": list_tuning_cases,
        "placement": list_placement_cases,
        "slices": list_slice_cases,
    }[sys.argv[1]]
    with ProcessPoolExecutor(4) as executor:
        for options, future in [(options, executor.submit(function, **options)) for function, options in list_cases()]:
            print(options, future.result(), flush=True)


if __name__ == "__main__":
    main()
