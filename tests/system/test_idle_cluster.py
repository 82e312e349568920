"""An idle leader commits only while a standby does not hear from it."""

import asyncio
import signal
import time

from expunge.cluster.deployment import resolve_local_deployment
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.metadata.commit_log import read_position
from tests.support.system import create_config
from tests.support.waiting import wait_until

# Six heartbeats.
WINDOW_SECONDS = 1.5


def read_cluster_position(cluster):
    async def read_and_close():
        store = open_metadata_store(resolve_local_deployment(cluster.data_directory).list_processes()[0])
        try:
            return await read_position(store)
        finally:
            await store.close()

    return asyncio.run(read_and_close())


def count_commits(cluster):
    first_number = read_cluster_position(cluster).commit_number
    time.sleep(WINDOW_SECONDS)
    return read_cluster_position(cluster).commit_number - first_number


def test_idle_leader_commits_nothing_and_is_still_replaced_when_it_freezes(start_cluster):
    cluster = start_cluster(create_config())
    with cluster.create_client() as client:
        client.get_status()
        wait_until(lambda: count_commits(cluster) == 0, timeout_seconds=60)
        leader_node = client.get_status().leader_node
        standby_node = next(name for name in ("node-0", "node-1") if name != leader_node)
        try:
            cluster.signal_processes(signal.SIGSTOP, node=standby_node, role="controller")
            wait_until(lambda: count_commits(cluster) >= 2)
            cluster.signal_processes(signal.SIGCONT, node=standby_node, role="controller")
            wait_until(lambda: count_commits(cluster) == 0)
            leader_id = read_cluster_position(cluster).leader_id
            cluster.signal_processes(signal.SIGSTOP, node=leader_id.decode().partition("/")[0], role="controller")
            wait_until(lambda: read_cluster_position(cluster).leader_id != leader_id)
        finally:
            cluster.signal_processes(signal.SIGCONT)
        assert client.erase(["u0"]).state != "queued"
