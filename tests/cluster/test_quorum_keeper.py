"""How a node with an empty disk finds out whether it founds a quorum or joins one."""

import pytest

from expunge.cluster.credentials import generate_secrets
from expunge.cluster.deployment import Deployment
from expunge.cluster.quorum_keeper import QuorumKeeper
from expunge.config import PORTS_PER_NODE, ClusterConfig, Config, NodeConfig, Quorum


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
