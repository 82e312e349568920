"""How a node with an empty disk finds out whether it founds a quorum or joins one."""

import asyncio
from contextlib import AsyncExitStack

import pytest

from expunge.cluster.credentials import generate_secrets
from expunge.cluster.deployment import Deployment
from expunge.cluster.ports import reserve_ports
from expunge.cluster.quorum_keeper import QuorumKeeper
from expunge.config import PORTS_PER_NODE, ClusterConfig, Config, NodeConfig, Quorum
from expunge.transport.rpc import RpcServer
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("service", ["supervisor", "ledger"])
async def test_wiped_node_of_a_released_cluster_of_five_adopts_its_quorum_of_three(tmp_path, service):
    """A server without handlers stands for the released build, which has a supervisor port only with managed etcd."""
    async with AsyncExitStack() as resources:
        base_port, secrets = reserve_ports(5, resources), generate_secrets()
        nodes = tuple(
            NodeConfig(name, base_port=base_port + index * PORTS_PER_NODE) for index, name in enumerate("abcde")
        )
        deployment = Deployment(tmp_path, Config(cluster=ClusterConfig(nodes=nodes)), secrets, node_name="e")
        keeper, server = QuorumKeeper(deployment), RpcServer(secrets.internal_token, None, {})
        resources.push_async_callback(keeper.pool.close)
        resources.push_async_callback(server.close)
        resources.callback(asyncio.create_task(keeper.follow_peers()).cancel)
        await asyncio.sleep(0.5)
        assert keeper.quorum == Quorum(0, nodes)
        await server.start(nodes[0].host, nodes[0].get_port(service))
        await wait_until_async(keeper.has_changed.is_set)
        assert deployment.read_quorum() == Quorum(1, nodes[:3])


@pytest.mark.parametrize("is_restoring", [False, True])
async def test_restore_founds_no_quorum_before_every_node_has_answered(tmp_path, monkeypatch, is_restoring):
    nodes = tuple(NodeConfig(name, base_port=20000 + index * PORTS_PER_NODE) for index, name in enumerate("abcd"))

    async def fetch_records(*arguments):
        return dict.fromkeys(nodes[:3], Quorum(0, nodes[:3]))

    monkeypatch.setattr("expunge.cluster.quorum_keeper.fetch_quorum_records", fetch_records)
    config = Config(cluster=ClusterConfig(nodes=nodes))
    keeper = QuorumKeeper(Deployment(tmp_path, config, generate_secrets(), node_name="a", is_restoring=is_restoring))
    assert await keeper._try_founding() == ["d"] * is_restoring
    assert keeper.quorum.is_founded() != is_restoring
