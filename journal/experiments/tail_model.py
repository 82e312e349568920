"""Runs `leader_model.py` with real polls and loaders, and prints the time from a wave's last job until `retrained`.

The predictors' messages have random delays, so they may ask for different sums. All whole sums share the reducers,
and one that is near another costs half. The arguments are those of `leader_model.py`, with defaults like `large`.
"""

import argparse
import asyncio
import os
import random
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import leader_model
import msgspec
import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.simulated_network import SimulatedLoop
from expunge.control.quorum.lease import Lease
from expunge.services.predictor import ensemble_loader, sum_loader
from expunge.services.predictor.version_poller import VersionPoller
from expunge.services.predictor.versions import VersionLoader

DEFAULTS = {"shards": 4096, "nodes": 48, "slots": 384, "records": 15_000.0, "erasures": 3.5, "wave": 500_000}
DEFAULTS |= {"compute": 0.25, "latency": 0.1, "spread": 0.2, "hop": 0.01, "wave_at": 6.0}
DEFAULTS |= {"sum_base": 0.5, "sum_change": 0.0003, "delta": 0.08, "commit": 0.015, "commit_rate": 6e6}
leader_model.REQUEST_ID_COUNT = 50_000
PREDICTOR_COUNT = 12
MEAN_DELAY_SECONDS, CACHED_SUM_SECONDS = 0.02, 0.04
LINK_RATE, MAX_SECONDS = 60e6, 30
FUSION = SimpleNamespace(
    create_accumulators=lambda: {"sums": np.zeros(100, np.int64)},
    add_terms=lambda *_: None,
    merge_accumulators=lambda *_: None,
)


class Cluster(leader_model.Cluster):
    def __init__(self, options):
        self._loop = asyncio.get_running_loop()
        super().__init__(options)

    now = property(lambda self: self._loop.time(), lambda self, _: None)

    def call_later(self, seconds, function, *arguments):
        self._loop.call_later(seconds + 1e-6, function, *arguments)


class Reducers:
    def __init__(self, cluster):
        self._cluster, self._running_sums, self._cached_sums = cluster, {}, []
        # The start time of each sum, and its changes from the nearest other.
        self.started_sums = []
        cluster.repeat_call(self._advance_sums, lambda: leader_model.STEP_SECONDS)

    async def wait_for_sum(self, voters):
        if voters not in self._cached_sums and voters not in self._running_sums:
            options, sums = self._cluster.options, [*self._cached_sums, *self._running_sums]
            change_count = min((len(voters ^ item) // 2 for item in sums), default=999)
            seconds = options.sum_base / (1 + (change_count <= 16)) + options.sum_change * min(change_count, 512)
            self._running_sums[voters] = [seconds, asyncio.Event(), 0]
            self.started_sums.append((self._cluster.now, change_count))
        if state := self._running_sums.get(voters):
            state[2] += 1
            try:
                await state[1].wait()
            finally:
                state[2] -= 1
                if not state[2]:
                    self._running_sums.pop(voters, None)
        await asyncio.sleep(CACHED_SUM_SECONDS)

    def _advance_sums(self):
        for voters, state in (sums := list(self._running_sums.items())):
            state[0] -= leader_model.STEP_SECONDS / len(sums)
            if state[0] <= 0:
                self._cached_sums = [*self._cached_sums, voters][-4:]
                self._running_sums.pop(voters)[1].set()


class SumLoader(sum_loader.SumLoader):
    def __init__(self, cluster, reducers):
        super().__init__(FUSION, "node-0", SimpleNamespace(rows=[[]] * 3, get_sum_level=int, nodes={"node-0"}))
        self._cluster, self._model_reducers = cluster, reducers

    async def _ask_reducer(self, fetch, level, voters):
        await self._model_reducers.wait_for_sum(voters)
        return FUSION.create_accumulators()

    async def _fetch_model(self, voter, transfer_bytes):
        await asyncio.sleep(self._cluster.options.delta * random.uniform(0.5, 1.5))
        return voter, b""


class Predictor:
    """It also stands for its rounds, and for its connection to the leader."""

    has_lease, stop_reason = True, None

    def __init__(self, cluster, index, tasks):
        self._cluster, self.lease, self.state_listeners = cluster, Lease(str(index), 5), []
        resources = ensemble_loader.LoaderResources("node-0", None, None, tasks, None, None, None)
        self._loader = VersionLoader(cluster.machine.config, self.lease, resources)
        self._loader.progress_listeners.append(self.report_progress)
        VersionPoller(self.lease, self._loader, self, self, "node-0", "", lambda _: None, tasks).start_polling()

    def report_progress(self):
        if (version := self.lease.select_proposal()) > self.lease.applied_version:
            self._cluster.call_later(random.expovariate(1 / MEAN_DELAY_SECONDS), self._apply_version, version)

    def _apply_version(self, version):
        self.lease._permitted_version = max(self.lease._permitted_version, version)
        self._loader.apply_permitted_version()

    async def call(self, poll, timeout_seconds):
        await asyncio.sleep(random.expovariate(1 / MEAN_DELAY_SECONDS))
        reply = asyncio.get_running_loop().create_future()
        self._cluster.send_request(poll, reply.set_result)
        # The leader's link sends the same reply to every node.
        link_seconds = len(msgspec.msgpack.encode(update := await reply)) * self._cluster.options.nodes / LINK_RATE
        await asyncio.sleep(random.random() * link_seconds)
        return update


async def run_wave(options):
    cluster = Cluster(options)
    reducers = Reducers(cluster)
    sum_loader.decode_weights = sum_loader.verify_checksums = lambda *_: None
    sum_loader.compute_checksum = lambda _: 0
    ensemble_loader.EnsembleLoader._create_built_in_loader = lambda *_: SumLoader(cluster, reducers)
    predictors = [Predictor(cluster, index, asyncio.get_running_loop()) for index in range(PREDICTOR_COUNT)]
    cluster.machine.grantors.get_enforced_version = lambda: min(item.lease.applied_version for item in predictors)
    cluster.start_load()
    cluster.call_later(MAX_SECONDS, asyncio.current_task().cancel)
    while len(cluster.durations["wave", "retrained"]) < options.wave // leader_model.REQUEST_ID_COUNT:
        await asyncio.sleep(0.1)
    await asyncio.sleep(1)
    last_job_seconds, wave_seconds = max(cluster.wave_job_times.values()), max(cluster.durations["wave", "retrained"])
    sums = [(round(time - options.wave_at - last_job_seconds, 2), count) for time, count in reducers.started_sums]
    single_seconds = statistics.mean(cluster.durations["single", "acknowledged"])
    last_sums = [item for item in sums if -3 < item[0] < wave_seconds - last_job_seconds]
    print(f"{options.seed}: {wave_seconds=:.2f} {last_job_seconds=:.2f} {single_seconds=:.2f}", last_sums, flush=True)
    return wave_seconds, wave_seconds - last_job_seconds, single_seconds, len(last_sums)


def measure_tail(options, seed):
    options.seed = seed
    random.seed(seed)
    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        return runner.run(run_wave(options))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, (default, help_text) in leader_model.FLAGS.items():
        default = DEFAULTS.get(name, default)
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default, help=help_text)
    parser.add_argument("--seed-count", type=int, default=10)
    options = parser.parse_args()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(partial(measure_tail, options), range(options.seed_count)))
    print(
        "mean wave, tail, single, sums:", [round(statistics.mean(column), 2) for column in zip(*results, strict=True)]
    )


if __name__ == "__main__":
    main()
