"""Time the last sum of a wave in simulated time, after the trainers have reported its models to their owners.

python journal/experiments/last_sum.py MODEL_COUNT [CPU_FACTOR]

With CPU_FACTOR, every eighth node's CPU takes that many times as long, as under steal time.
"""

import asyncio
import gc
import random
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))

from benchmarks.harness import simulated_network
from benchmarks.harness.simulated_reducers import Models, SimulatedCluster
from expunge.config import Config, EnsembleConfig, ModelConfig
from expunge.control.replicas import get_layout
from expunge.files.synthetic import SyntheticData
from expunge.services.reducer import known_voters
from expunge.services.sums.protocol import PrefetchModel

SHARD_COUNT, NODE_COUNT = 4096, 48
MODEL_COUNT, CPU_FACTOR = int(sys.argv[1]), float(sys.argv[2]) if len(sys.argv) > 2 else 1


class UnevenLoop(simulated_network.SimulatedLoop):
    slow_nodes = ()

    def _run_callback(self, callback, arguments):
        node = simulated_network.current_node.get()
        cpu_seconds = node.cpu_seconds if node else 0
        super()._run_callback(callback, arguments)
        if any(node is slow_node for slow_node in self.slow_nodes):
            node.cpu_idle_time += (CPU_FACTOR - 1) * (node.cpu_seconds - cpu_seconds)


async def measure_sums(models):
    cluster, generator = SimulatedCluster(models, NODE_COUNT, 45e6), random.Random(0)
    await cluster.load_version()
    UnevenLoop.slow_nodes, layout = list(cluster.network.nodes.values())[3::8], get_layout(cluster.nodes)
    for _ in range(4):
        cluster.change_voters([], generator.sample(range(SHARD_COUNT), 200))
        await cluster.load_version()
        cluster.change_voters([], indexes := generator.sample(range(SHARD_COUNT), MODEL_COUNT))
        for index in indexes:
            name = layout.select_owners(f"shard-{index}")[0]
            prefetch = cluster.reducers[name]._prefetch_model(PrefetchModel(cluster.voters[index]))
            await asyncio.create_task(prefetch, context=cluster.network.create_context(name))
            await asyncio.sleep(0.001)
        gc.collect()
        costs = await cluster.load_version([generator.expovariate(50) for _ in range(NODE_COUNT)])
        print({name: round(value, 1) for name, value in costs.items()})


# The reducers' caches and retention times follow the simulated clock.
time.monotonic = lambda read_clock=time.monotonic: (
    loop.time() if (loop := asyncio._get_running_loop()) else read_clock()
)


def hash_voter_for_node(voter, caches={}, hash_voter=known_voters._hash_voter.__wrapped__):  # noqa: B006
    """The nodes must not share the cache of this process."""
    cache = caches.setdefault(id(simulated_network.current_node.get()), {})
    return cache.get(voter) or cache.setdefault(voter, hash_voter(voter))


known_voters._hash_voter = hash_voter_for_node
config = Config(EnsembleConfig(SHARD_COUNT, aggregation="count_weighted"), ModelConfig("subword", version=2))
models = Models(config, map(SyntheticData(0.01, 0).generate_chunk, range(16)), 0)
gc.freeze()
gc.disable()
with asyncio.Runner(loop_factory=UnevenLoop) as runner:
    runner.run(measure_sums(models))
