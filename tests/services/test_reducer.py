"""The reduction and the broadcast of sums, between real reducers beside real stores."""

import asyncio
import random
import socket
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.cluster.ports import is_listening
from expunge.config import Config, EnsembleConfig
from expunge.errors import AttemptClosedError, ForbiddenError, ObjectUnavailableError, OverloadedError
from expunge.formats import Voter
from expunge.models.base import pack_texts
from expunge.models.checksums import compute_checksum, compute_voter_checksum
from expunge.models.ensemble import create_ensemble
from expunge.models.fused_ensemble import copy_accumulators
from expunge.models.registry import load_model
from expunge.models.weights import encode_weights
from expunge.protocol import ShardReferences
from expunge.services.reducer import model_cache, sum_service
from expunge.services.reducer.server import Reducer
from expunge.services.sums.protocol import GetSum, ReadModel
from expunge.services.sums.voter_sums import VoterSum, decode_sum, encode_sum
from tests.support.store_cluster import run_store_cluster
from tests.support.waiting import wait_until_async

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
        self.reducers = {}

    async def start_reducer(self, index):
        stop, reducer = asyncio.Event(), Reducer(self.cluster.create_settings(index), self.cluster.pool)
        self.reducers[index] = stop, asyncio.create_task(reducer.run(stop))
        while not await is_listening(self.cluster.nodes[index], "reducer"):
            assert not self.reducers[index][1].done()

    async def stop_reducer(self, index):
        stop, task = self.reducers.pop(index)
        stop.set()
        await task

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
        return decode_sum(await self.cluster.pool.call(node.host, node.get_port("reducer"), GetSum(voters), 60), voters)

    async def check_sums(self):
        """Every running reducer must return the accumulators of an ensemble that is built from the weights."""
        expected = create_ensemble(SPECIFICATION).replace_voters({index: self._weights[index] for index in self.voters})
        for actual in await asyncio.gather(*(self.get_sum(index, self.voters.values()) for index in self.reducers)):
            np.testing.assert_equal(actual.accumulators, expected.accumulators)


def disable_timeouts(monkeypatch):
    monkeypatch.setattr("expunge.services.sums.peers.LEVEL_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr("expunge.services.sums.peers.PROBE_TIMEOUT_SECONDS", 60)


@pytest.fixture
async def shards(tmp_path):
    async with run_store_cluster(tmp_path, STORE_COUNT) as cluster:
        shards = Shards(cluster)
        await shards.publish_models(range(SHARD_COUNT))
        for index in range(STORE_COUNT):
            await shards.start_reducer(index)
        yield shards
        for index in list(shards.reducers):
            await shards.stop_reducer(index)


async def test_sums_are_exact_while_voters_change_and_nodes_restart(shards):
    generator = random.Random(3)
    for stopped_index in generator.sample(range(STORE_COUNT), STORE_COUNT):
        del shards.voters[generator.choice(sorted(shards.voters))]
        await shards.publish_models(generator.sample(range(SHARD_COUNT), 3))
        await shards.check_sums()
        await shards.cluster.stop_nodes(stopped_index)
        await shards.stop_reducer(stopped_index)
        await shards.publish_models(generator.sample(range(SHARD_COUNT), 3))
        await shards.check_sums()
        await shards.cluster.start_nodes(stopped_index)
        await shards.start_reducer(stopped_index)


@pytest.mark.parametrize("frozen_index", [0, STORE_COUNT - 2, STORE_COUNT - 1], ids=["leaf", "inner", "root"])
async def test_frozen_node_is_bypassed(shards, frozen_index):
    await shards.cluster.freeze_node(frozen_index)
    await shards.stop_reducer(frozen_index)
    node = shards.cluster.nodes[frozen_index]
    with socket.create_server((node.host, node.get_port("reducer"))):
        await shards.check_sums()


async def test_sums_need_no_store_process(shards):
    await wait_until_async(
        lambda: all(len(shards.cluster.list_holders(v.reference.key)) >= 3 for v in shards.voters.values())
    )
    await shards.cluster.stop_nodes(*range(STORE_COUNT))
    await shards.check_sums()


async def test_slow_reducers_that_answer_probes_cause_no_repeated_work(shards, monkeypatch):
    monkeypatch.setattr("expunge.services.sums.peers.PROBE_INTERVAL_SECONDS", 0.01)
    disable_timeouts(monkeypatch)
    update_sum, summed_voters = sum_service.update_sum, []

    async def update_slowly(fusion, base, voters, read_model):
        summed_voters.extend(voters)
        await asyncio.sleep(1)
        return await update_sum(fusion, base, voters, read_model)

    monkeypatch.setattr(sum_service, "update_sum", update_slowly)
    await shards.check_sums()
    assert Counter(summed_voters) == Counter(shards.voters.values())


async def test_next_sum_reads_only_the_changed_models(shards, monkeypatch):
    disable_timeouts(monkeypatch)
    await shards.check_sums()
    read_file_range, read_keys = model_cache.read_file_range, []

    def record_read(directory, object_range):
        read_keys.append(object_range.key)
        return read_file_range(directory, object_range)

    monkeypatch.setattr(model_cache, "read_file_range", record_read)
    del shards.voters[0]
    await shards.publish_models([1])
    await shards.check_sums()
    assert read_keys == [shards.voters[1].reference.key]


async def test_released_models_without_checksums_are_summed(shards):
    shards.voters.update({index: replace(shards.voters[index], checksum=None) for index in range(0, SHARD_COUNT, 3)})
    await shards.check_sums()


async def test_wrong_partial_sum_is_refused_although_it_matches_its_own_checksum(shards, monkeypatch):
    reduce_models, corrupted_requests = sum_service.SumService.reduce_models, []

    async def reduce_wrongly(self, request):
        reply = await reduce_models(self, request)
        if next(iter(request.assignments)) != "node-3":
            return reply
        corrupted_requests.append(request)
        voters = frozenset().union(*request.assignments.values())
        accumulators = copy_accumulators(decode_sum(reply, voters).accumulators)
        accumulators["weights"][7] += 1
        return encode_sum(VoterSum(voters, accumulators, compute_checksum(accumulators)))

    monkeypatch.setattr(sum_service.SumService, "reduce_models", reduce_wrongly)
    await shards.check_sums()
    assert corrupted_requests


async def test_corrupt_copy_is_replaced_by_another_replica(shards):
    key = shards.voters[0].reference.key
    path = shards.cluster.get_path(shards.cluster.rank_indexes(key)[0], key)
    path.write_bytes(path.read_bytes()[:-1] + b"\x55")
    await shards.check_sums()


async def test_sums_and_models_leave_the_memory_after_their_sweep(shards, monkeypatch):
    for module in (model_cache, sum_service):
        monkeypatch.setattr(module, "RETENTION_SECONDS", 0)
    await shards.check_sums()
    tainted_voters = list(shards.voters.values())
    del shards.voters[0]
    await shards.sweep()
    for node_index in range(STORE_COUNT):
        with pytest.raises(AttemptClosedError):
            await request_repeatedly(shards, node_index, tainted_voters)


async def request_repeatedly(shards, node_index, voters):
    for delay_seconds in (0, 2.5, 5, 10):
        await asyncio.sleep(delay_seconds)
        await shards.get_sum(node_index, voters)


async def test_reducer_serves_no_object_but_models(shards):
    node, reference = shards.cluster.nodes[0], replace(shards.voters[0].reference, key="shard-0/1-segment")
    with pytest.raises(ForbiddenError):
        await shards.cluster.pool.call(node.host, node.get_port("reducer"), ReadModel(reference), 60)


async def test_lost_model_fails_the_sum(shards):
    key = shards.voters[0].reference.key
    for node_index in shards.cluster.list_holders(key):
        shards.cluster.get_path(node_index, key).unlink()
    with pytest.raises(ObjectUnavailableError):
        await shards.get_sum(0, shards.voters.values())


async def test_requests_for_many_different_sums_are_refused_and_not_rerouted(shards, monkeypatch):
    disable_timeouts(monkeypatch)
    update_sum, may_finish = sum_service.update_sum, asyncio.Event()

    async def update_later(*arguments):
        await may_finish.wait()
        return await update_sum(*arguments)

    monkeypatch.setattr(sum_service, "update_sum", update_later)
    voters = list(shards.voters.values())
    requests = [asyncio.create_task(shards.get_sum(index % STORE_COUNT, voters[index:])) for index in range(12)]
    refused_count = len(requests) - sum_service.MAX_FETCH_COUNT
    await wait_until_async(lambda: sum(request.done() for request in requests) == refused_count)
    may_finish.set()
    results = await asyncio.gather(*requests, return_exceptions=True)
    assert Counter(map(type, results)) == {OverloadedError: refused_count, VoterSum: sum_service.MAX_FETCH_COUNT}
    await shards.check_sums()
