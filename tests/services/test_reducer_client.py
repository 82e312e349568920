"""Which reducers get an item, with calls that need no network."""

import pytest

from expunge.config import NodeConfig
from expunge.errors import UnavailableError
from expunge.services.sums.reducer_client import CallLevel, ReducerClient
from expunge.transport.peer_table import PeerState, get_address
from expunge.transport.rpc import RpcPool


async def test_item_reaches_a_running_reducer_behind_many_failed_ones():
    async with RpcPool("token", None) as pool:
        client = ReducerClient(
            pool, [NodeConfig(f"node-{index}", base_port=10_000 + 100 * index) for index in range(16)]
        )
        ranking = client.rank_reducers("models-node-0", "node-0")
        failed_names = ranking[:7]
        for name in failed_names:
            pool.peers.report_state(get_address(client.nodes[name], "reducer"), PeerState.FAILED)

        async def get_node_name(node, items):
            if node.name in failed_names:
                raise UnavailableError(f"{node.name} is down")
            return node.name

        names = await client.distribute_items({"item": ranking}, get_node_name, CallLevel.SUM_MODELS, frozenset())
        assert names == [ranking[7]]


@pytest.mark.parametrize(
    "get_zone", [lambda index: index % 3, lambda index: index // 16], ids=["interleaved", "blocks"]
)
def test_substitutes_for_a_zone_are_different_nodes_of_other_zones(get_zone):
    nodes = [NodeConfig(f"node-{index}", zone=f"zone-{get_zone(index)}") for index in range(48)]
    client = ReducerClient(None, nodes)
    for zone in {node.zone for node in nodes}:
        names = {node.name for node in nodes if node.zone == zone}
        assert len({client.rank_owner_reducers(name)[1] for name in names} - names) == len(names)
    for row_index in range(3):
        for column in range(16):
            first_name, substitute_name, *_ = client.rank_row_reducers(row_index, column)
            assert client.nodes[first_name].zone != client.nodes[substitute_name].zone
