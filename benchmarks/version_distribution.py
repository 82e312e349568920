"""Measure what one version of a fused ensemble costs the nodes of a cluster, and check the sum of every predictor.

Each node runs a real reducer and the real sum loader of a predictor, on `harness/simulated_network.py`.
The models come from memory. Exits 1 if a sum differs from the one that this program adds up by itself.
"""

import argparse
import asyncio
import gc
import math
import random
import statistics
import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.simulated_network import SimulatedLoop
from benchmarks.harness.simulated_reducers import LATENCY_SECONDS, SLOW_BYTES_PER_SECOND, Models, SimulatedCluster
from expunge.config import Config, EnsembleConfig, ModelConfig
from expunge.files.synthetic import SyntheticData

# The leader sends each changed voter to every node, one node after the other.
ANNOUNCED_VOTER_BYTES = 85


async def count_serial_hops(cluster: SimulatedCluster) -> int:
    """Return the number of messages in series, from a load in which nothing but their latency takes time."""
    loop: Any = asyncio.get_running_loop()
    rates = {host: node.bytes_per_second for host, node in cluster.network.nodes.items()}
    loop.is_cpu_simulated = False
    for node in cluster.network.nodes.values():
        node.bytes_per_second = math.inf
    seconds = (await cluster.load_version())["last_node_ms"] / 1000
    loop.is_cpu_simulated = True
    for host, rate in rates.items():
        cluster.network.nodes[host].bytes_per_second = rate
    return round(seconds / LATENCY_SECONDS)


async def measure_cluster(models: Models, node_count: int, arguments: argparse.Namespace) -> dict[str, Any]:
    """Return the median costs of each kind of version, and the time of the worst."""
    cluster = SimulatedCluster(models, node_count, arguments.link_mb_per_second * 1e6)
    generator, result = random.Random(arguments.seed), {}
    await cluster.load_version()
    # The last node is a stripe's reducer, a root and an owner.
    faulty_node = cluster.network.nodes[f"node-{node_count - 1}"]
    faulty_node.is_dead = arguments.fault == "dead"
    if arguments.fault == "slow":
        faulty_node.bytes_per_second = SLOW_BYTES_PER_SECOND
    # The number of dropped shards, and of replaced models.
    kinds = {"fence": (1, 0), "one_model": (0, 1), "32_models": (0, 32), "wave_group": (0, arguments.shards // 4)}
    for kind, (dropped_count, replaced_count) in kinds.items():
        samples, hop_count = [], None
        for index in range(arguments.versions + 1):
            indexes = generator.sample(sorted(cluster.voters), dropped_count + replaced_count)
            cluster.change_voters(indexes[:dropped_count], indexes[dropped_count:])
            gc.collect()
            if index or arguments.fault:
                send_seconds = len(indexes) * ANNOUNCED_VOTER_BYTES / (arguments.link_mb_per_second * 1e6)
                delays = [
                    position * send_seconds + generator.expovariate(1) * arguments.jitter_seconds
                    for position in generator.sample(range(node_count), node_count)
                ]
                samples.append(await cluster.load_version(delays))
            else:
                hop_count = await count_serial_hops(cluster)
        medians = {name: round(statistics.median(item[name] for item in samples), 2) for name in samples[0]}
        result[kind] = medians | {"worst_ms": round(max(item["last_node_ms"] for item in samples)), "hops": hop_count}
        print_progress(f"{node_count} nodes, {kind}, ms: {[round(item['last_node_ms']) for item in samples]}")
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[16, 48, 200])
    parser.add_argument("--shards", type=int, default=4096)
    parser.add_argument("--link-mb-per-second", type=float, default=45)
    parser.add_argument("--fault", choices=["dead", "slow"], help="one node is dead, or has a link of 20 Mbit/s")
    parser.add_argument("--jitter-seconds", type=float, default=0, help="the mean further delay of a node's start")
    parser.add_argument("--versions", type=int, default=5, help="of each kind")
    parser.add_argument("--distinct-models", type=int, default=16)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    config = Config(
        ensemble=EnsembleConfig(arguments.shards, aggregation="count_weighted"), model=ModelConfig("subword", version=2)
    )
    tables = map(SyntheticData(0.01, arguments.seed).generate_chunk, range(arguments.distinct_models))
    models = Models(config, tables, arguments.seed)
    # One process holds the objects of all nodes, so a collection would cost one node the time of all.
    gc.freeze()
    gc.disable()
    result = {}
    for node_count in arguments.nodes:
        with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
            result[f"{node_count}_nodes"] = runner.run(measure_cluster(models, node_count, arguments))
    print_result(result, arguments.json)


if __name__ == "__main__":
    main()
