"""The bucket probe goes to the members of the current history."""

from unittest.mock import AsyncMock

import msgspec
import pytest

from expunge.cluster.credentials import generate_secrets
from expunge.config import ClusterConfig, Config, NodeConfig, ProcessSettings, Quorum
from expunge.errors import UnavailableError
from expunge.services import peer_storage
from expunge.transport.rpc import RpcPool


async def test_probe_ignores_a_higher_generation_of_an_abandoned_history(tmp_path, monkeypatch, mock_s3):
    nodes = tuple(NodeConfig(name, base_port=20000 + 10 * index) for index, name in enumerate("abcde"))
    removed_nodes = (NodeConfig("x", base_port=20100), NodeConfig("y", base_port=20110))
    quorums = [Quorum(1, nodes[:3], history_number=2), Quorum(9, (nodes[3], *removed_nodes), history_number=1)]
    reports = [peer_storage.StorageReport(quorum, "", None, "", "", "a") for quorum in quorums]

    async def answer_probes(pool, peers, *_):
        return {peer: True for peer in peers if peer in nodes}

    monkeypatch.setattr(peer_storage, "fetch_storage_reports", AsyncMock(return_value=reports))
    monkeypatch.setattr(RpcPool, "call_nodes", answer_probes)
    config = Config(cluster=ClusterConfig(nodes=nodes, object_store="s3", s3=mock_s3.config))
    settings = ProcessSettings(
        role="store", node=nodes[4], node_directory=str(tmp_path), config=config, secrets=generate_secrets()
    )
    assert await peer_storage.check_peer_bucket(settings)


async def test_confirmation_ends_when_its_peers_are_replaced(tmp_path, monkeypatch, mock_s3):
    nodes = tuple(NodeConfig(name, base_port=20000 + 10 * index) for index, name in enumerate("abcd"))
    reports = [peer_storage.StorageReport(Quorum(1, nodes[:3]), "", None, "", "http://127.0.0.2", "a")]
    monkeypatch.setattr(peer_storage, "fetch_storage_reports", AsyncMock(return_value=reports))
    monkeypatch.setattr(RpcPool, "call_nodes", AsyncMock(return_value=dict.fromkeys(nodes[:3], False)))
    confirmation = peer_storage.BucketConfirmation(str(mock_s3.config), dict.fromkeys("xy", mock_s3.config.endpoint))
    (tmp_path / peer_storage.CONFIRMED_BUCKET_FILE_NAME).write_bytes(msgspec.json.encode(confirmation))
    config = Config(cluster=ClusterConfig(nodes=nodes, object_store="s3", s3=mock_s3.config))
    settings = ProcessSettings(
        role="store", node=nodes[3], node_directory=str(tmp_path / "d"), config=config, secrets=generate_secrets()
    )
    with pytest.raises(UnavailableError, match="no majority"):
        await peer_storage.check_upload_endpoint(settings, mock_s3.config.endpoint)
