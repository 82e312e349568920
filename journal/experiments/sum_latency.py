"""Time sums on real reducers, each in its own network namespace, with TLS and limited links. This needs root on Linux.

PYTHONPATH=. python journal/experiments/sum_latency.py DIRECTORY [--fault slow-link|one-way|zone|lost|dead] [--nodes 16]

No store runs: each model is a file on its owners. Each node's process also plays its predictor, up to the
scoring function. With LOGISTIC=1 it runs on 0.2.0 too, without the predictor's shortcut for fences.
"""

import argparse
import asyncio
import gc
import json
import os
import pickle
import shutil
import statistics
import subprocess
import sys
import time
from datetime import timedelta
from pathlib import Path

import numpy as np
import uvloop

from expunge.cluster.credentials import generate_secrets, write_certificates
from expunge.config import ClusterConfig, Config, EnsembleConfig, ModelConfig, NodeConfig, ProcessSettings, TlsConfig
from expunge.control import replicas
from expunge.errors import ExpungeError
from expunge.files.synthetic import SyntheticData
from expunge.formats import ObjectReference, Voter
from expunge.models.arrow_inputs import get_inputs
from expunge.models.checksums import compute_voter_checksum
from expunge.models.ensemble import create_ensemble
from expunge.models.registry import load_model
from expunge.models.weights import encode_weights
from expunge.services.main import GC_ALLOCATION_THRESHOLD
from expunge.services.reducer.server import Reducer
from expunge.storage.objects.interface import compute_digest
from expunge.transport.rpc import RpcPool
from faults import namespaces

SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 1024))
DISTINCT_MODEL_COUNT = 23
ENSEMBLE = EnsembleConfig(
    shard_count=SHARD_COUNT, **{} if "LOGISTIC" in os.environ else {"aggregation": "count_weighted"}
)
# Version 2 of `subword`, unless the environment has LOGISTIC.
MODEL = ModelConfig() if "LOGISTIC" in os.environ else ModelConfig("subword", version=2)
SPECIFICATION = Config(ENSEMBLE, MODEL).get_specification()


def create_sum_loader(settings, pool):
    fusion, nodes, name = create_ensemble(SPECIFICATION).fusion, settings.config.cluster.nodes, settings.node.name
    try:
        from expunge.services.predictor.sum_loader import SumLoader
        from expunge.services.sums.reducer_client import ReducerClient

        return SumLoader(fusion, name, ReducerClient(pool, nodes)).load_ensemble
    except ImportError:
        from expunge.services.sums.peers import SumPeers

        peers, names = SumPeers(pool, nodes), [name, *(node.name for node in nodes[:2])]

        async def load_ensemble(voters):
            if (voter_sum := await peers.fetch_sum(frozenset(voters.values()), names)) is None:
                raise ExpungeError("no reducer answers")
            fusion.merge_accumulators(voter_sum.accumulators, len(voters))

        return load_ensemble


async def run_node(directory, index):
    settings = pickle.loads((directory / f"settings-{index}").read_bytes())
    pools = [RpcPool(settings.secrets.internal_token, settings.config.cluster.tls) for _ in range(2)]
    reducer = asyncio.create_task(Reducer(settings, pools[0]).run(asyncio.Event()))
    load_ensemble = create_sum_loader(settings, pools[1])
    create_ensemble(SPECIFICATION).replace_voters({0: pickle.loads((directory / "weights").read_bytes())})
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    await asyncio.sleep(1)
    print("ready", flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        voters, start_time = pickle.loads((directory / "voters").read_bytes()), float(line)
        await asyncio.sleep(start_time - time.time())
        cpu_seconds = time.process_time()
        while time.time() < start_time + 30:
            try:
                await load_ensemble(voters)
                break
            except ExpungeError as error:
                if error.code == "unreadable_models":
                    break
                await asyncio.sleep(0.1)
        seconds = time.time() - start_time
        await asyncio.sleep(0.3)
        print(json.dumps([seconds, time.process_time() - cpu_seconds]), flush=True)
    reducer.cancel()
    os._exit(0)


def train_models(directory):
    if not (path := directory / "models").exists():
        model, data, models = load_model(SPECIFICATION), SyntheticData(0.03), []
        for index in range(DISTINCT_MODEL_COUNT):
            table, state = data.generate_live(290_000, index), model.create_state()
            model.train_slice(state, get_inputs(table), table["label"].to_numpy().astype(np.int8))
            models.append(model.export_weights(state))
        path.write_bytes(pickle.dumps(models))
    return pickle.loads(path.read_bytes())


def limit_link(name, megabits):
    limit = f"root tbf rate {megabits}mbit burst 128kb latency 50ms".split()
    subprocess.run(["tc", "qdisc", "replace", "dev", name, *limit], check=True)
    subprocess.run(["tc", "-n", name, "qdisc", "replace", "dev", "eth0", *limit], check=True)


def drop_packets(name, match):
    rules = f"table ip fault {{\nchain input {{\ntype filter hook input priority 0\n{match} drop\n}}\n}}\n"
    subprocess.run([*namespaces.get_command_prefix(name), "nft", "-f", "-"], input=rules, text=True, check=True)


def select_zone(node_count):
    return range(node_count - 1, 0, -3)


class Cluster:
    def __init__(self, directory, node_count, fault):
        self.directory, self.voters, self._attempt_id, self._fault = directory, {}, 0, fault
        self.nodes = [NodeConfig(f"node-{index}", namespaces.get_node_address(index)) for index in range(node_count)]
        shutil.rmtree(directory / "nodes", ignore_errors=True)
        (directory / "nodes/tls").mkdir(parents=True)
        self._models = []
        for index, weights in enumerate(train_models(directory)):
            (path := directory / f"nodes/model-{index}").write_bytes(data := encode_weights(weights))
            checksum = compute_voter_checksum(SPECIFICATION, load_model(SPECIFICATION), weights)
            self._models.append((path, len(data), compute_digest(data), checksum))
        (directory / "weights").write_bytes(pickle.dumps(weights))
        namespaces.create_network(node.name for node in self.nodes)
        secrets, self.processes = generate_secrets(), {}
        for index, tls in enumerate(write_certificates(directory / "nodes/tls", self.nodes, timedelta(days=1))):
            node, paths = self.nodes[index], (str(tls / name) for name in ("certificate.pem", "key.pem", "ca.pem"))
            config = Config(ENSEMBLE, MODEL, cluster=ClusterConfig(nodes=tuple(self.nodes), tls=TlsConfig(*paths)))
            node_directory = str(directory / "nodes" / node.name)
            settings = ProcessSettings(
                role="reducer", node=node, node_directory=node_directory, config=config, secrets=secrets
            )
            (directory / f"settings-{index}").write_bytes(pickle.dumps(settings))
            limit_link(node.name, 640)
            command = [
                *namespaces.get_command_prefix(node.name),
                sys.executable,
                __file__,
                directory,
                f"--index={index}",
            ]
            self.processes[index] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        for process in self.processes.values():
            process.stdout.readline()

    def replace_models(self, shard_indexes):
        for shard_index in shard_indexes:
            self._attempt_id += 1
            path, size, digest, checksum = self._models[self._attempt_id % DISTINCT_MODEL_COUNT]
            key = f"shard-{shard_index}/{self._attempt_id}-model"
            names = replicas.rank_nodes(f"shard-{shard_index}", [node.name for node in self.nodes])
            # Without zones, some shards have all their owners among five nodes. Only "lost" leaves them no other copy.
            is_lost = self._fault == "lost" and {int(name[5:]) for name in names[:3]} <= set(select_zone(len(names)))
            for name in names[:3] if is_lost or self._fault not in ("zone", "lost") else names:
                (link := self.directory / "nodes" / name / "objects" / key).parent.mkdir(parents=True, exist_ok=True)
                os.link(path, link)
            self.voters[shard_index] = Voter(ObjectReference(key, size, digest), checksum)

    def read_sent_bytes(self):
        links = json.loads(subprocess.check_output(["ip", "-s", "-j", "link"]))
        return np.array([link["stats64"]["rx"]["bytes"] for link in links if link["ifname"].startswith("node-")])

    def load_sum(self, indexes):
        """Return the milliseconds of the last node, and the mean CPU milliseconds and the most megabytes sent."""
        (self.directory / "voters").write_bytes(pickle.dumps(self.voters))
        sent_bytes, start_time = self.read_sent_bytes(), time.time() + 0.2
        for index in indexes:
            print(start_time, file=self.processes[index].stdin, flush=True)
        seconds, cpu_seconds = np.array([json.loads(self.processes[index].stdout.readline()) for index in indexes]).T
        return 1000 * max(seconds), 1000 * statistics.mean(cpu_seconds), max(self.read_sent_bytes() - sent_bytes) / 1e6


def inject_fault(cluster, fault):
    """Return the indexes of the faulty nodes. The last node is the root of the tree of 0.2.0."""
    last = cluster.nodes[-1]
    indexes = select_zone(len(cluster.nodes)) if fault in ("zone", "lost") else [len(cluster.nodes) - 1]
    if fault == "slow-link":
        limit_link(last.name, 20)
    elif fault == "one-way":
        drop_packets(last.name, f"iif eth0 tcp sport {last.get_port('reducer')}")
    else:
        for index in indexes:
            drop_packets(cluster.nodes[index].name, "iif eth0")
    return set(indexes)


def main(options):
    assert namespaces.enter_private_namespaces()
    options.directory.mkdir(parents=True, exist_ok=True)
    cluster, generator = Cluster(options.directory, options.nodes, options.fault), np.random.default_rng(0)
    cluster.replace_models(range(SHARD_COUNT))
    indexes = set(cluster.processes)
    for _ in range(2):
        cluster.load_sum(indexes)
        cluster.replace_models(range(256))
    if options.fault:
        indexes -= inject_fault(cluster, options.fault)
    for name in ("group", "fence"):
        samples = []
        for _ in range(options.count):
            if name == "group":
                cluster.replace_models(generator.choice(SHARD_COUNT, options.group_size, replace=False).tolist())
            else:
                del cluster.voters[generator.choice(sorted(cluster.voters))]
            samples.append(cluster.load_sum(indexes))
            if samples[-1][0] >= 30_000:
                break
        median = np.median(samples, axis=0)
        print(f"{name}: {[round(sample[0]) for sample in samples]} ms, {median[1]:.1f} ms of CPU, {median[2]:.2f} MB")
    for process in cluster.processes.values():
        process.kill()
    shutil.rmtree(options.directory / "nodes")


parser = argparse.ArgumentParser()
parser.add_argument("directory", type=Path)
parser.add_argument("--fault")
parser.add_argument("--nodes", type=int, default=16)
parser.add_argument("--count", type=int, default=7)
parser.add_argument("--group-size", type=int, default=256)
parser.add_argument("--index", type=int)
options = parser.parse_args()
if options.index is None:
    main(options)
else:
    uvloop.new_event_loop().run_until_complete(run_node(options.directory, options.index))
