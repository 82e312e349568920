"""Which reducers get an item, with calls that need no network."""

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
