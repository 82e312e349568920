"""After a start, callers that give up, repeat their calls and ask for later versions add no work to a first sum."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from expunge.config import NodeConfig
from expunge.formats import ObjectReference, Voter
from expunge.models.registry import load_model
from expunge.models.weights import encode_weights
from expunge.protocol import PlacedNode
from expunge.services.model_reads import ModelReader
from expunge.services.predictor.page_reader import PageReader
from expunge.services.reducer import server
from expunge.services.reducer.partial_sums import MIN_COLD_VOTER_COUNT, PartialSums
from expunge.services.sums import reducer_client
from expunge.services.sums.protocol import ClusterLayout, StripeId
from expunge.transport.rpc import RpcPool
from tests.services.test_reducer import FUSION, LAYOUT, SPECIFICATION
from tests.support.store_cluster import FAST_OPTIONS, StoreCluster
from tests.support.waiting import wait_until_async

VOTER_COUNT = 2 * MIN_COLD_VOTER_COUNT


def create_stripe_id(first_index):
    indexes = range(first_index, first_index + VOTER_COUNT)
    return StripeId(frozenset(Voter(ObjectReference(f"shard-{index}/1-model", 1, b"")) for index in indexes), 0, 1)


async def test_first_sum_outlasts_its_caller_and_later_versions_derive_from_it():
    model, may_read, read_keys = load_model(SPECIFICATION), asyncio.Event(), []
    data = encode_weights(model.export_weights(model.create_state()))

    async def read_model(reference):
        read_keys.append(reference.key)
        await may_read.wait()
        return data

    fusion = Mock(wraps=FUSION)
    sums = PartialSums(fusion, LAYOUT, ModelReader(read_model))
    first_call = asyncio.create_task(sums.get_stripe(create_stripe_id(0)))
    await wait_until_async(lambda: read_keys)
    first_call.cancel()
    later_calls = [asyncio.create_task(sums.get_stripe(create_stripe_id(index))) for index in (1, 2)]
    # A caller takes this reducer for the substitute of another, which then answers after all.
    substitute_call = asyncio.create_task(sums.get_stripe(create_stripe_id(1000)))
    await asyncio.sleep(0.05)
    substitute_call.cancel()
    await asyncio.wait([substitute_call])
    may_read.set()
    await asyncio.gather(*later_calls)
    assert fusion.add_terms.call_count <= VOTER_COUNT + 2 + 4
    assert len(read_keys) == VOTER_COUNT + 2


@pytest.mark.parametrize(("unreadable_keys", "is_read"), [((), False), (("shard-0/1-model",), True)])
def test_failed_load_reads_a_later_version_only_if_a_model_is_missing(unreadable_keys, is_read):
    loader = SimpleNamespace(
        failure_listeners=[], unreadable_keys=unreadable_keys, list_model_errors=tuple, get_known_version=lambda: 5
    )
    lease = SimpleNamespace(required_version=5, applied_version=-1)
    reader = PageReader(lease, loader, SimpleNamespace(finish_listeners=[]), None)
    loader.failure_listeners[0]()
    assert reader._is_read_due.is_set() == is_read


async def test_sum_on_reducers_that_are_all_slow_is_not_repeated(monkeypatch):
    monkeypatch.setattr(reducer_client, "LEVEL_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(reducer_client, "PING_INTERVAL_SECONDS", 60)
    nodes, called_items = [NodeConfig(f"node-{index}") for index in range(6)], []

    async def process_slowly(node, items):
        called_items.extend(items)
        await asyncio.sleep(0.5)

    async with RpcPool("token", None) as pool:
        client = reducer_client.ReducerClient(pool, nodes)
        rankings = {node.name: client.rank_reducers(node.name, node.name) for node in nodes}
        await client.distribute_items(rankings, process_slowly, 1, frozenset())
    assert len(called_items) == len(nodes)


async def test_first_sum_waits_for_the_stored_placement(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "PLACEMENT_TIMEOUT_SECONDS", 60, raising=False)
    cluster = StoreCluster(tmp_path, 1024, 3, FAST_OPTIONS, None)
    placed_nodes = [PlacedNode("placed-node")]
    layouts = [ClusterLayout(nodes, None, frozenset()) for nodes in ([], [], [], placed_nodes)]
    reducer = server.Reducer(cluster.create_settings(0), Mock(call=AsyncMock(side_effect=layouts)))
    await reducer._update_layout()
    service = await reducer._load_service(0)
    service.close()
    assert list(reducer._reducers.nodes.values()) == placed_nodes
