"""A real reducer and a real sum loader on each node of a simulated network, with models from memory."""

import asyncio
import contextlib
import random
import statistics
import tempfile
from collections.abc import Iterable, Sequence
from typing import Any
from unittest import mock

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from benchmarks.harness.simulated_network import TOKEN, SimulatedNetwork, SimulatedNode, SimulatedPool
from expunge.config import ClusterConfig, Config, NodeConfig, ProcessSettings, Secrets
from expunge.control.replicas import get_layout, get_placement_group
from expunge.errors import InvariantError, ObjectUnavailableError, OverloadedError, UnavailableError
from expunge.formats import ObjectReference, Voter
from expunge.models.base import pack_texts
from expunge.models.checksums import compute_voter_checksum
from expunge.models.ensemble import create_fusion
from expunge.models.fused_ensemble import SummedEnsemble
from expunge.models.registry import load_model
from expunge.models.weights import decode_weights, encode_weights
from expunge.services.predictor.ensemble_loader import LOAD_RETRY_SECONDS
from expunge.services.predictor.sum_loader import SumLoader
from expunge.services.reducer import server
from expunge.services.sums.reducer_client import ReducerClient
from expunge.storage.objects.interface import compute_digest

ZONE_COUNT = 3
LATENCY_SECONDS = 0.0005
SLOW_BYTES_PER_SECOND = 20e6 / 8
# Between versions, so that the links are idle again.
PAUSE_SECONDS = 0.5
SECRETS = Secrets(
    token=TOKEN,
    predict_token=TOKEN,
    ingest_token=TOKEN,
    erase_token=TOKEN,
    internal_token=TOKEN,
    tombstone_key="00" * 32,
    receipt_key="00" * 32,
)


class Models:
    """A few trained models, which stand for those of all shards."""

    def __init__(self, config: Config, tables: Iterable[pa.Table], seed: int) -> None:
        self.config, specification = config, config.get_specification()
        model = load_model(specification)
        if (fusion := create_fusion(specification, model)) is None:
            raise ValueError("the ensemble of `config` is not fused")
        self.fusion = fusion
        # By digest.
        self.encoded: dict[bytes, bytes] = {}
        self._checksums: dict[bytes, int | None] = {}
        self._generator = random.Random(seed)
        for table in tables:
            state = model.create_state()
            model.train_slice(state, pack_texts(table["text"].to_pylist()), table["label"].to_numpy().astype(np.int8))
            encoded = encode_weights(weights := model.export_weights(state))
            self.encoded[digest := compute_digest(encoded)] = encoded
            self._checksums[digest] = compute_voter_checksum(specification, model, weights)

    def create_voter(self, shard_index: int) -> Voter:
        digest = self._generator.choice(list(self.encoded))
        key = f"shard-{shard_index}/{self._generator.randrange(10**11, 10**12)}-model"
        return Voter(ObjectReference(key, len(self.encoded[digest]), digest), self._checksums[digest])

    def compute_expected_sum(self, voters: dict[int, Voter]) -> dict[str, Any]:
        expected = self.fusion.create_accumulators()
        for digest, encoded in self.encoded.items():
            self.fusion.add_terms(terms := self.fusion.create_accumulators(), decode_weights(encoded), 1)
            voter_count = sum(voter.reference.digest == digest for voter in voters.values())
            for name, array in expected.items():
                array += voter_count * terms[name]
        return expected


class SimulatedCluster:
    def __init__(self, models: Models, node_count: int, bytes_per_second: float) -> None:
        self.network = SimulatedNetwork(LATENCY_SECONDS)
        self.voters = {index: models.create_voter(index) for index in range(models.config.ensemble.shard_count)}
        # The keys of the models that no store has.
        self.lost_keys: set[str] = set()
        self.reducers: dict[str, server.Reducer] = {}
        self._models = models
        self.nodes = [
            NodeConfig(f"node-{index}", host=f"node-{index}", zone=f"zone-{index % ZONE_COUNT}")
            for index in range(node_count)
        ]
        self.network.nodes = {node.host: SimulatedNode(bytes_per_second) for node in self.nodes}
        config = replace(models.config, cluster=ClusterConfig(nodes=tuple(self.nodes)))
        self.loaders = {node.host: self._start_node(node, config) for node in self.nodes}
        # Like a predictor, each node keeps the ensemble that it serves.
        self._served: dict[str, SummedEnsemble] = {}
        for voter in self.voters.values():  # A running cluster has cached the placement.
            get_layout(self.nodes).rank_nodes(get_placement_group(voter.reference.key))

    def _start_node(self, node: NodeConfig, config: Config) -> SumLoader:
        async def read_model(reference: ObjectReference) -> bytes:
            if reference.key in self.lost_keys:
                raise ObjectUnavailableError(reference.key)
            owners = get_layout(self.nodes).select_owners(get_placement_group(reference.key))
            if node.name not in owners:
                source = max(
                    (hosts[name] for name in owners), key=lambda item: (not item.is_dead, item.bytes_per_second)
                )
                await self.network.transfer_bytes(source, hosts[node.host], reference.size)
            compute_digest(encoded := self._models.encoded[reference.digest])
            return encoded

        hosts = self.network.nodes
        settings = ProcessSettings(
            role="reducer", node=node, node_directory=tempfile.gettempdir(), config=config, secrets=SECRETS
        )
        with mock.patch.object(server, "open_object_store", return_value=mock.Mock(get=read_model)):
            reducer = self.reducers[node.host] = server.Reducer(settings, SimulatedPool(self.network, node.host))
        self.network.servers[node.host] = reducer._server
        reducers = ReducerClient(SimulatedPool(self.network, node.host), self.nodes)
        return SumLoader(self._models.fusion, node.name, reducers)

    def change_voters(self, dropped_indexes: list[int], retrained_indexes: list[int]) -> None:
        self.voters = {index: voter for index, voter in self.voters.items() if index not in dropped_indexes}
        self.voters |= {index: self._models.create_voter(index) for index in retrained_indexes}

    async def load_version(self, start_delays: Sequence[float] = ()) -> dict[str, float]:
        """Return the costs of loading `voters` on every live node. The time is that of the nodes with a normal link.

        `start_delays` are the seconds after which the first nodes learn of `voters`. The others do so at once.
        """
        loop, nodes = asyncio.get_running_loop(), self.network.nodes
        await asyncio.sleep(PAUSE_SECONDS)
        for node in nodes.values():
            node.sent_bytes, node.call_count, node.cpu_seconds = 0, 0, 0
        start_time, delays = loop.time(), dict(zip(nodes, start_delays, strict=False))

        async def load_ensemble(host: str) -> float:
            await asyncio.sleep(delays.get(host, 0))
            while True:
                with contextlib.suppress(UnavailableError, OverloadedError):
                    self._served[host] = await self.loaders[host].load_ensemble(self.voters)
                    await self.network.transfer_bytes(nodes[host], nodes[host], 0)
                    return loop.time() - start_time
                await asyncio.sleep(LOAD_RETRY_SECONDS)

        loads = {
            host: asyncio.create_task(load_ensemble(host), context=self.network.create_context(host))
            for host, node in nodes.items()
            if not node.is_dead
        }
        await asyncio.gather(*loads.values())
        expected = self._models.compute_expected_sum(self.voters)
        for host in loads:
            if not all(np.array_equal(self._served[host].accumulators[name], expected[name]) for name in expected):
                raise InvariantError(f"the sum of {host} is wrong")
        seconds = [
            load.result() for host, load in loads.items() if nodes[host].bytes_per_second > SLOW_BYTES_PER_SECOND
        ]
        return {
            "last_node_ms": 1000 * max(seconds),
            "max_sent_mb": max(node.sent_bytes for node in nodes.values()) / 1e6,
            "max_cpu_ms": 1000 * max(node.cpu_seconds for node in nodes.values()),
            "mean_cpu_ms": 1000 * statistics.mean(node.cpu_seconds for node in nodes.values()),
            "max_calls": max(node.call_count for node in nodes.values()),
        }
