"""A node that waits for a peer of another release names that cause."""

import asyncio

from expunge.transport import rpc
from tests.support.etcd_cluster import EtcdCluster
from tests.support.waiting import wait_until


def test_waiting_node_logs_that_its_peer_has_another_release(tmp_path, monkeypatch, caplog):
    with EtcdCluster(tmp_path) as cluster:
        authenticate_client = rpc._ServerConnection._authenticate_client
        asyncio.run(cluster.find_leader_index())
        cluster.stop()
        monkeypatch.setattr(
            rpc._ServerConnection,
            "_authenticate_client",
            lambda connection, label, token: authenticate_client(connection, "expunge/1", token),
        )
        caplog.clear()
        cluster.start()
        wait_until(lambda: "waiting" in caplog.text and "different releases" in caplog.text)
