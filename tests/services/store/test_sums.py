"""The reduction and the broadcast of sums, between real stores."""

import asyncio
import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.config import Config, EnsembleConfig
from expunge.errors import AttemptClosedError, ObjectUnavailableError, UnavailableError
from expunge.formats import Voter
from expunge.models.base import pack_texts
from expunge.models.checksums import compute_checksum, compute_voter_checksum
from expunge.models.ensemble import create_ensemble
from expunge.models.fused_ensemble import copy_accumulators
from expunge.models.registry import load_model
from expunge.models.weights import encode_weights
from expunge.protocol import ShardReferences
from expunge.services.sums import service
from expunge.services.sums.protocol import GetSum
from expunge.services.sums.voter_sums import VoterSum, decode_sum, encode_sum
from tests.support.store_cluster import run_store_cluster

SPECIFICATION = Config(ensemble=EnsembleConfig()).get_specification()
STORE_COUNT = 6
SHARD_COUNT = 24


class Shards:
    def __init__(self, cluster):
        self.cluster = cluster
        self.voters = {}
        self._weights = {}
        self._objects = cluster.open_objects()
        self._attempt_id = 0

    async def publish_models(self, shard_indexes):
        model = load_model(SPECIFICATION)
        for shard_index in shard_indexes:
            self._attempt_id += 1
            state = model.create_state()
            model.train_slice(state, pack_texts([f"free offer{self._attempt_id}", "hello"]), np.array([1, 0], np.int8))
            weights = self._weights[shard_index] = model.export_weights(state)
            reference = await self._objects.put(
                f"shard-{shard_index}/{self._attempt_id}-model", encode_weights(weights)
            )
            self.voters[shard_index] = Voter(reference, compute_voter_checksum(SPECIFICATION, model, weights))
        await self.sweep()

    async def sweep(self):
        shards = [ShardReferences(index, None, voter.reference) for index, voter in self.voters.items()]
        await self.cluster.sweep(shards=shards, last_attempt_id=self._attempt_id)

    async def get_sum(self, node_index, voters):
        node, voters = self.cluster.nodes[node_index], frozenset(voters)
        return decode_sum(await self.cluster.pool.call(node.host, node.get_port("store"), GetSum(voters), 60), voters)

    async def check_sums(self):
        """Every running store must return the accumulators of an ensemble that is built from the weights."""
        expected = create_ensemble(SPECIFICATION).replace_voters({index: self._weights[index] for index in self.voters})
        for actual in await asyncio.gather(
            *(self.get_sum(index, self.voters.values()) for index in self.cluster.tasks)
        ):
            np.testing.assert_equal(actual.accumulators, expected.accumulators)


@pytest.fixture
async def shards(tmp_path):
    async with run_store_cluster(tmp_path, STORE_COUNT) as cluster:
        shards = Shards(cluster)
        await shards.publish_models(range(SHARD_COUNT))
        yield shards


async def test_sums_are_exact_while_voters_change_and_stores_restart(shards):
    generator = random.Random(3)
    for stopped_index in generator.sample(range(STORE_COUNT), STORE_COUNT):
        del shards.voters[generator.choice(sorted(shards.voters))]
        await shards.publish_models(generator.sample(range(SHARD_COUNT), 3))
        await shards.check_sums()
        await shards.cluster.stop_nodes(stopped_index)
        await shards.publish_models(generator.sample(range(SHARD_COUNT), 3))
        await shards.check_sums()
        await shards.cluster.start_nodes(stopped_index)


@pytest.mark.parametrize("frozen_index", [0, STORE_COUNT - 2, STORE_COUNT - 1], ids=["leaf", "inner", "root"])
async def test_frozen_store_is_bypassed(shards, frozen_index):
    await shards.cluster.freeze_node(frozen_index)
    await shards.check_sums()


async def test_next_sum_reads_only_the_changed_models(shards, monkeypatch):
    monkeypatch.setattr("expunge.services.sums.peers.LEVEL_SECONDS", 60)
    await shards.check_sums()
    read_file_range, read_keys = service.read_file_range, []

    def record_read(directory, object_range):
        read_keys.append(object_range.key)
        return read_file_range(directory, object_range)

    monkeypatch.setattr(service, "read_file_range", record_read)
    first_owners = {
        index: shards.cluster.rank_indexes(voter.reference.key)[0] for index, voter in shards.voters.items()
    }
    fenced = shards.voters.pop(max(first_owners, key=lambda index: Counter(first_owners.values())[first_owners[index]]))
    await shards.sweep()
    await shards.check_sums()
    assert read_keys == [fenced.reference.key]


async def test_released_models_without_checksums_are_summed(shards):
    shards.voters.update({index: replace(shards.voters[index], checksum=None) for index in range(0, SHARD_COUNT, 3)})
    await shards.check_sums()


async def test_wrong_partial_sum_is_refused_although_it_matches_its_own_checksum(shards, monkeypatch):
    reduce_models, corrupted_requests = service.SumService.reduce_models, []

    async def reduce_wrongly(self, request):
        reply = await reduce_models(self, request)
        if next(iter(request.assignments)) != "node-3":
            return reply
        corrupted_requests.append(request)
        voters = frozenset().union(*request.assignments.values())
        accumulators = copy_accumulators(decode_sum(reply, voters).accumulators)
        accumulators["weights"][7] += 1
        return encode_sum(VoterSum(voters, accumulators, compute_checksum(accumulators)))

    monkeypatch.setattr(service.SumService, "reduce_models", reduce_wrongly)
    await shards.check_sums()
    assert corrupted_requests


async def test_corrupt_copy_is_replaced_by_another_replica(shards):
    key = shards.voters[0].reference.key
    path = shards.cluster.get_path(shards.cluster.rank_indexes(key)[0], key)
    path.write_bytes(path.read_bytes()[:-1] + b"\x55")
    await shards.check_sums()


async def test_cached_sums_are_swept_with_their_models(shards):
    await shards.check_sums()
    tainted_voters = list(shards.voters.values())
    del shards.voters[0]
    await shards.sweep()
    for node_index in range(STORE_COUNT):
        with pytest.raises(AttemptClosedError):
            await shards.get_sum(node_index, tainted_voters)


async def test_lost_model_fails_the_sum(shards):
    key = shards.voters[0].reference.key
    for node_index in shards.cluster.list_holders(key):
        shards.cluster.get_path(node_index, key).unlink()
    with pytest.raises(ObjectUnavailableError):
        await shards.get_sum(0, shards.voters.values())


async def test_store_that_starts_without_a_leader_refuses_sums_and_keeps_running(shards, monkeypatch):
    monkeypatch.setattr("expunge.services.readiness._WAIT_SECONDS", 0.01)
    await shards.cluster.stop_nodes(4)
    shards.cluster.is_leader_up = False
    await shards.cluster.start_nodes(4)
    with pytest.raises(UnavailableError, match="first sweep"):
        await shards.get_sum(4, shards.voters.values())
    assert not shards.cluster.tasks[4].done()
