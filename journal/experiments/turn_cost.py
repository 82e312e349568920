"""The CPU time of the leader's turns while 50,000 single erasures are queued. See journal/decisions/scheduling.md.

A turn runs every 5 ms of simulated time for 10 s after the wave has arrived, and the slots finish 200 jobs a second.
"""

import statistics
import time

from expunge.control.machine import ControlMachine
from expunge.planning.simulation import Simulation
from expunge.planning.workload import Layout, Population, Workload


class FixedStepSimulation(Simulation):
    def _get_next_iteration_time(self):
        return self.now + 0.005


def measure_iterations(shard_count, request_count):
    workload = Workload(training_seconds=shard_count * 0.2, wave_seconds=0.5, records_per_second=5000)
    population = Population(workload, Layout(shard_count=shard_count))
    simulation = FixedStepSimulation(population, population.create_wave("uniform", request_count=request_count))
    simulation.run_until(0.6)
    durations = []

    def finish_iteration():
        start_time = time.thread_time()
        changes = ControlMachine.finish_iteration(simulation.machine)
        durations.append((time.thread_time() - start_time) * 1000)
        return changes

    simulation.machine.finish_iteration = finish_iteration
    simulation.run_until_recovered(10.6)
    percentiles = statistics.quantiles(durations, n=100)
    print(
        f"{shard_count=} {request_count=}: {len(durations)} turns, p50 {percentiles[49]:.2f} ms,"
        f" mean {statistics.fmean(durations):.2f} ms, p99 {percentiles[98]:.2f} ms"
    )


if __name__ == "__main__":
    for shards in (128, 1024, 4096):
        for requests in (10, 50_000):
            measure_iterations(shards, requests)
