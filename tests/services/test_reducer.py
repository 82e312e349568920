"""The reduction and the broadcast of sums, between real reducers beside real stores."""

import asyncio
import contextlib
import itertools
import math
import random
import socket
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from expunge.cluster.ports import is_listening
from expunge.config import Config, EnsembleConfig
from expunge.errors import (
    ForbiddenError,
    ObjectUnavailableError,
    OverloadedError,
    UnavailableError,
    UnreadableModelsError,
)
from expunge.formats import ModelReference, ObjectReference, Voter, is_model_key
from expunge.models.base import pack_texts
from expunge.models.checksums import compute_voter_checksum
from expunge.models.ensemble import create_ensemble
from expunge.models.registry import load_model
from expunge.models.weights import encode_weights
from expunge.protocol import ShardReferences
from expunge.services import model_reads
from expunge.services.reducer import model_relay, server, sum_service
from expunge.services.reducer.partial_sums import PartialSums
from expunge.services.reducer.server import Reducer
from expunge.services.sums import reducer_client
from expunge.services.sums.prefetch import ModelPrefetcher
from expunge.services.sums.protocol import GetModelPiece, GetSum, SumModels, VoterDelta
from expunge.services.sums.stripes import StripeLayout, add_voter_checksums, encode_stripe
from expunge.storage.objects.client import ObjectClient
from expunge.storage.objects.protocol import ObjectRange
from expunge.transport import rpc
from expunge.transport.rpc import BulkRequest, RpcPool
from tests.support.store_cluster import run_store_cluster
from tests.support.waiting import wait_until_async

SPECIFICATION = Config(ensemble=EnsembleConfig()).get_specification()
FUSION = create_ensemble(SPECIFICATION).fusion
LAYOUT = StripeLayout(FUSION)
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
        self.pools = {}

    async def start_reducer(self, index):
        settings = self.cluster.create_settings(index)
        self.pools[index] = RpcPool(settings.secrets.internal_token, None)
        stop, reducer = asyncio.Event(), Reducer(settings, self.pools[index])
        self.reducers[index] = stop, asyncio.create_task(reducer.run(stop))
        while not await is_listening(self.cluster.nodes[index], "reducer"):
            assert not self.reducers[index][1].done()

    async def stop_reducer(self, index):
        stop, task = self.reducers.pop(index)
        stop.set()
        await task
        await self.pools[index].close()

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
        part = await self.cluster.pool.call(node.host, node.get_port("reducer"), GetSum(VoterDelta(added=voters)), 60)
        accumulators = FUSION.create_accumulators()
        LAYOUT.decode_part(part.stripes, 0, add_voter_checksums(voters), accumulators)
        return accumulators

    async def get_piece(self, node_index, voter):
        node = self.cluster.nodes[node_index]
        return await self.cluster.pool.call(node.host, node.get_port("reducer"), GetModelPiece(voter, 0, 0), 60)

    async def check_sums(self, faulty_index=None):
        """Every other running reducer must return the accumulators of an ensemble that is built from the weights."""
        expected = create_ensemble(SPECIFICATION).replace_voters({index: self._weights[index] for index in self.voters})
        indexes = self.reducers.keys() - {faulty_index}
        for actual in await asyncio.gather(*(self.get_sum(index, self.voters.values()) for index in indexes)):
            np.testing.assert_equal(actual, expected.accumulators)

    def delete_model(self, shard_index):
        key = self.voters[shard_index].reference.key
        for node_index in self.cluster.list_holders(key):
            self.cluster.get_path(node_index, key).unlink()
        return key


def disable_timeouts(monkeypatch):
    monkeypatch.setattr(reducer_client, "LEVEL_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(reducer_client, "STRAGGLER_SECONDS", 60)
    monkeypatch.setattr(rpc, "PING_TIMEOUT_SECONDS", 60)


def intercept_calls(monkeypatch, interceptor):
    """Await `interceptor(pool, port, request)` before every call."""
    send_request = RpcPool._send_request

    async def send_intercepted_request(pool, host, port, request, timeout_seconds):
        await interceptor(pool, port, request)
        return await send_request(pool, host, port, request, timeout_seconds)

    monkeypatch.setattr(RpcPool, "_send_request", send_intercepted_request)


def intercept_reads(monkeypatch, interceptor):
    """Await `interceptor(node_name, key)` before every read of a model."""
    read_object = ObjectClient._read

    async def read_intercepted_object(client, object_range, *arguments):
        if is_model_key(object_range.key):
            await interceptor(client._node.name, object_range.key)
        return await read_object(client, object_range, *arguments)

    monkeypatch.setattr(ObjectClient, "_read", read_intercepted_object)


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


async def test_sum_reads_no_model_that_its_trainer_has_reported_to_any_reducer(shards, monkeypatch):
    disable_timeouts(monkeypatch)
    read_keys = []

    async def record_read(node_name, key):
        read_keys.append(key)

    intercept_reads(monkeypatch, record_read)
    prefetcher = ModelPrefetcher(shards.cluster.pool, shards.cluster.nodes[0])
    for voter in shards.voters.values():
        prefetcher.start_prefetch(ModelReference(voter.reference, b"", 0, 0, 1, voter.checksum))
    await wait_until_async(lambda: len(read_keys) == SHARD_COUNT)
    await shards.check_sums()
    assert sorted(read_keys) == sorted(voter.reference.key for voter in shards.voters.values())


async def test_reads_of_swept_models_wait_for_no_slow_store_and_delay_no_other_sum(shards, monkeypatch):
    disable_timeouts(monkeypatch)
    swept_voters = list(shards.voters.values())
    await shards.publish_models(range(SHARD_COUNT))
    swept_keys, slow_port = {voter.reference.key for voter in swept_voters}, shards.cluster.nodes[5].get_port("store")
    await wait_until_async(lambda: not any(map(shards.cluster.list_holders, swept_keys)))

    async def delay_slow_store(pool, port, request):
        if port == slow_port and isinstance(request, ObjectRange):
            await asyncio.Event().wait()

    intercept_calls(monkeypatch, delay_slow_store)
    with pytest.raises(UnreadableModelsError) as error:
        await shards.get_sum(0, swept_voters)
    assert set(error.value.list_keys()) <= swept_keys
    await shards.check_sums()


async def test_prefetch_evicts_no_model():
    voters, read_references = [Voter(ObjectReference(f"shard-{index}/1-model", 10, b"")) for index in range(3)], []

    async def read_model(reference):
        read_references.append(reference)
        return b"model"

    reader = model_reads.ModelReader(read_model, max_bytes=20)
    await reader.get_model(voters[0])
    for voter in voters[1:]:
        reader.start_prefetch(voter)
    await wait_until_async(lambda: reader.find_models(voters[1:]))
    assert list(reader.find_models(voters)) == voters[:2] and len(read_references) == 2


@pytest.mark.parametrize("frozen_indexes", [[0], [5], [1, 4]], ids=str)
async def test_frozen_nodes_are_bypassed(shards, frozen_indexes):
    await wait_until_async(
        lambda: all(len(shards.cluster.list_holders(v.reference.key)) >= 3 for v in shards.voters.values())
    )
    with contextlib.ExitStack() as sockets:
        for index in frozen_indexes:
            await shards.cluster.freeze_node(index)
            await shards.stop_reducer(index)
            node = shards.cluster.nodes[index]
            sockets.enter_context(socket.create_server((node.host, node.get_port("reducer"))))
        await shards.check_sums()


@pytest.mark.parametrize("fault", ["refused", "dropped", "slow_link", "read_error", "stalled_disk"])
async def test_faulty_node_that_answers_pings_is_bypassed(shards, monkeypatch, fault):
    faulty_index = STORE_COUNT - 1
    node = shards.cluster.nodes[faulty_index]

    async def inject_network_fault(pool, port, request):
        is_outgoing = pool is shards.pools[faulty_index]
        if fault == "refused" and is_outgoing:
            raise UnavailableError("cannot connect")
        is_transfer = isinstance(request, BulkRequest) and (is_outgoing or port == node.get_port("reducer"))
        if (fault == "dropped" and is_outgoing) or (fault == "slow_link" and is_transfer):
            await asyncio.Future()

    async def inject_read_fault(node_name, key):
        if fault == "read_error" and node_name == node.name:
            raise ObjectUnavailableError("403 from the bucket")
        if fault == "stalled_disk" and node_name == node.name:
            await asyncio.Future()

    intercept_calls(monkeypatch, inject_network_fault)
    intercept_reads(monkeypatch, inject_read_fault)
    await shards.check_sums(faulty_index)
    for shard_index in range(3):
        del shards.voters[shard_index]
        await shards.check_sums(faulty_index)


async def test_next_sum_does_not_wait_for_a_slow_node_again(shards, monkeypatch):
    monkeypatch.setattr("expunge.transport.peer_table.MIN_AVOIDANCE_SECONDS", 600)
    slow_node, slow_requests = shards.cluster.nodes[1], []

    async def delay_transfers(pool, port, request):
        if port == slow_node.get_port("reducer") and isinstance(request, BulkRequest):
            slow_requests.append(request)
            await asyncio.Future()

    intercept_calls(monkeypatch, delay_transfers)
    await shards.check_sums(faulty_index=1)
    assert slow_requests
    slow_requests.clear()
    disable_timeouts(monkeypatch)
    del shards.voters[0]
    await shards.check_sums(faulty_index=1)
    assert not slow_requests


async def test_sum_succeeds_once_all_three_owners_of_a_shard_have_missed_a_ping(shards):
    """Their stores still run, so any other reducer can read the model."""
    with contextlib.ExitStack() as sockets:
        for index in shards.cluster.rank_indexes(shards.voters[0].reference.key)[:3]:
            await shards.stop_reducer(index)
            node = shards.cluster.nodes[index]
            sockets.enter_context(socket.create_server((node.host, node.get_port("reducer"))))
        with contextlib.suppress(UnavailableError):
            await shards.check_sums()
        await shards.check_sums()


async def test_sums_need_no_store_process(shards):
    await wait_until_async(
        lambda: all(len(shards.cluster.list_holders(v.reference.key)) >= 3 for v in shards.voters.values())
    )
    await shards.cluster.stop_nodes(*range(STORE_COUNT))
    await shards.check_sums()


async def test_reducers_that_are_all_slow_cause_no_repeated_work(shards, monkeypatch):
    await shards.check_sums()
    await shards.publish_models(range(SHARD_COUNT))
    monkeypatch.setattr(reducer_client, "LEVEL_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(rpc, "PING_TIMEOUT_SECONDS", 60)
    read_keys = []

    async def read_slowly(node_name, key):
        read_keys.append(key)
        await asyncio.sleep(2)

    intercept_reads(monkeypatch, read_slowly)
    await shards.check_sums()
    assert Counter(read_keys) == Counter(voter.reference.key for voter in shards.voters.values())


async def test_overload_that_makes_every_call_late_reads_no_model_twice_on_a_node_and_ends(shards, monkeypatch):
    monkeypatch.setattr(reducer_client, "LEVEL_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(reducer_client, "MAX_TIMED_CALL_COUNT", STORE_COUNT)
    monkeypatch.setattr(reducer_client, "MIN_SUMMED_BYTES_PER_SECOND", math.inf)
    monkeypatch.setattr(model_reads, "MAX_CONCURRENT_READ_COUNT", 2)
    monkeypatch.setattr(server, "MODEL_RETENTION_SECONDS", 600)
    for index in range(STORE_COUNT):
        await shards.stop_reducer(index)
        await shards.start_reducer(index)
    reads, running_counts, peak_counts = Counter(), Counter(), Counter()

    async def read_slowly(node_name, key):
        reads[node_name, key] += 1
        running_counts[node_name] += 1
        peak_counts[node_name] = max(peak_counts[node_name], running_counts[node_name])
        await asyncio.sleep(0.2)
        running_counts[node_name] -= 1

    async def retry_sum(node_index):
        """Each predictor is at another version."""
        while True:
            with contextlib.suppress(OverloadedError, UnavailableError):
                return await shards.get_sum(node_index, list(shards.voters.values())[node_index:])
            await asyncio.sleep(0.1)

    intercept_reads(monkeypatch, read_slowly)
    await asyncio.wait_for(asyncio.gather(*map(retry_sum, range(STORE_COUNT))), 120)
    assert len(reads) > SHARD_COUNT
    assert (max(reads.values()), max(peak_counts.values())) == (1, 2)


async def test_models_stay_with_their_owners_while_most_nodes_are_degraded(shards, monkeypatch):
    disable_timeouts(monkeypatch)
    monkeypatch.setattr("expunge.transport.peer_table.MIN_AVOIDANCE_SECONDS", 600)
    ranking, reads = shards.cluster.rank_indexes(shards.voters[0].reference.key), []
    for pool, index in itertools.product(shards.pools.values(), ranking[:5]):
        pool.peers.report_degraded(shards.cluster.nodes[index], "reducer")

    async def record_read(node_name, key):
        reads.append(int(node_name.removeprefix("node-")) in shards.cluster.rank_indexes(key)[:3])

    intercept_reads(monkeypatch, record_read)
    await shards.check_sums()
    assert reads == [True] * SHARD_COUNT


async def test_reducers_that_avoid_different_nodes_ask_for_the_same_partial_sums(shards, monkeypatch):
    disable_timeouts(monkeypatch)
    monkeypatch.setattr("expunge.transport.peer_table.MIN_AVOIDANCE_SECONDS", 600)
    for index, pool in enumerate(shards.pools.values()):
        for offset in (1, 2):
            pool.peers.report_degraded(shards.cluster.nodes[(index + offset) % STORE_COUNT], "reducer")
    voter_sets, compute_sum = set(), PartialSums._compute_sum

    async def record_voters(partial_sums, key):
        voter_sets.add(key.voters)
        return await compute_sum(partial_sums, key)

    monkeypatch.setattr(PartialSums, "_compute_sum", record_voters)
    await shards.check_sums()
    assert sum(map(len, voter_sets)) == SHARD_COUNT


async def test_next_sum_reads_only_the_changed_models_and_calls_only_their_owners(shards, monkeypatch):
    disable_timeouts(monkeypatch)
    await shards.check_sums()
    changed_keys = [shards.voters.pop(0).reference.key, shards.voters[1].reference.key]
    await shards.publish_models([1])
    read_keys, called_ports = [], set()

    async def record_read(node_name, key):
        read_keys.append(key)

    async def record_call(pool, port, request):
        if isinstance(request, SumModels):
            called_ports.add(port)

    intercept_reads(monkeypatch, record_read)
    intercept_calls(monkeypatch, record_call)
    await shards.check_sums()
    assert read_keys == [shards.voters[1].reference.key]
    owners = [shards.cluster.nodes[shards.cluster.rank_indexes(key)[0]] for key in changed_keys]
    assert called_ports == {node.get_port("reducer") for node in owners}


async def test_released_models_without_checksums_are_summed(shards):
    shards.voters.update({index: replace(shards.voters[index], checksum=None) for index in range(0, SHARD_COUNT, 3)})
    await shards.check_sums()


@pytest.mark.parametrize("method_name", ["sum_models", "reduce_stripe"])
async def test_wrong_stripe_is_refused_although_it_matches_its_own_checksum(shards, monkeypatch, method_name):
    compute_stripe, wrong_stripe_ids = getattr(sum_service.SumService, method_name), []

    async def compute_wrong_stripe(service, *arguments):
        if service._node_name != "node-3":
            return await compute_stripe(service, *arguments)
        index, count = astuple(arguments[0].stripe_id)[1:] if method_name == "sum_models" else arguments[1:3]
        wrong_stripe_ids.append(index)
        return encode_stripe(LAYOUT.split_sum(LAYOUT.zeros, count)[index], should_compress=True)

    monkeypatch.setattr(sum_service.SumService, method_name, compute_wrong_stripe)
    await shards.check_sums(faulty_index=3)
    assert wrong_stripe_ids


async def test_corrupt_copy_is_replaced_by_another_replica(shards):
    key = shards.voters[0].reference.key
    path = shards.cluster.get_path(shards.cluster.rank_indexes(key)[0], key)
    path.write_bytes(path.read_bytes()[:-1] + b"\x55")
    await shards.check_sums()


async def test_sums_and_models_leave_the_memory_after_their_sweep(shards, monkeypatch):
    monkeypatch.setattr(server, "MODEL_RETENTION_SECONDS", 0)
    monkeypatch.setattr(sum_service, "RETENTION_SECONDS", 0)
    await shards.check_sums()
    tainted_voters = list(shards.voters.values())
    del shards.voters[0]
    await shards.sweep()
    for node_index in range(STORE_COUNT):
        with pytest.raises(UnreadableModelsError):
            await request_repeatedly(shards, node_index, tainted_voters)


async def request_repeatedly(shards, node_index, voters):
    for delay_seconds in (0, 2.5, 5, 10):
        await asyncio.sleep(delay_seconds)
        await shards.get_sum(node_index, voters)


async def test_reducer_sums_no_object_but_models(shards):
    voter = Voter(replace(shards.voters[0].reference, key="shard-0/1-segment"))
    with pytest.raises(ForbiddenError):
        await shards.get_sum(0, [voter])
    with pytest.raises(ForbiddenError):
        await shards.get_piece(0, voter)


async def test_pieces_of_a_model_leave_the_memory_after_its_sweep(shards, monkeypatch):
    voter = shards.voters.pop(0)
    assert len({bytes(await shards.get_piece(index, voter)) for index in range(STORE_COUNT)}) == 1
    monkeypatch.setattr(server, "MODEL_RETENTION_SECONDS", 0)
    monkeypatch.setattr(model_relay, "RETENTION_SECONDS", 0)
    await shards.sweep()

    async def is_refused_everywhere():
        calls = (shards.get_piece(index, voter) for index in range(STORE_COUNT))
        results = await asyncio.gather(*calls, return_exceptions=True)
        return all(isinstance(result, UnreadableModelsError) for result in results)

    async with asyncio.timeout(60):
        while not await is_refused_everywhere():
            await asyncio.sleep(0.2)


@pytest.mark.parametrize("stopped_indexes", [[], [2]], ids=["all_up", "one_down"])
async def test_sum_names_every_lost_model_and_succeeds_without_them(shards, stopped_indexes):
    for index in stopped_indexes:
        await shards.stop_reducer(index)
    await shards.cluster.stop_nodes(*range(STORE_COUNT))  # Otherwise they could repair a half-deleted model.
    lost_indexes = range(0, SHARD_COUNT, 3)
    lost_keys = sorted(map(shards.delete_model, lost_indexes))
    await shards.cluster.start_nodes(*range(STORE_COUNT))
    with pytest.raises(UnreadableModelsError) as error:
        await shards.get_sum(0, shards.voters.values())
    assert error.value.list_keys() == lost_keys
    for index in lost_indexes:
        del shards.voters[index]
    await shards.check_sums()


async def test_reducer_that_reaches_no_other_reports_no_model_as_lost(shards, monkeypatch):
    async def refuse_outgoing_calls(pool, port, request):
        if pool is shards.pools[0]:
            raise UnavailableError("cannot connect")

    intercept_calls(monkeypatch, refuse_outgoing_calls)
    with pytest.raises(UnavailableError):
        await shards.get_sum(0, shards.voters.values())


async def test_requests_for_too_many_different_sums_are_refused(shards, monkeypatch):
    disable_timeouts(monkeypatch)
    may_read = asyncio.Event()
    intercept_reads(monkeypatch, lambda node_name, key: may_read.wait())
    voters = list(shards.voters.values())
    requests = [asyncio.create_task(shards.get_sum(0, voters[index:])) for index in range(12)]
    refused_count = len(requests) - sum_service.MAX_FETCH_COUNT
    await wait_until_async(lambda: sum(request.done() for request in requests) == refused_count)
    may_read.set()
    results = await asyncio.gather(*requests, return_exceptions=True)
    assert Counter(map(type, results)) == {OverloadedError: refused_count, dict: sum_service.MAX_FETCH_COUNT}
    await shards.check_sums()
