"""A leader that keeps its established connections, and accepts no new ones."""

import json
import resource

import psutil
import pytest

from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until


def find_process(cluster, node_name, role):
    description = json.loads((cluster.get_data_directory(node_name) / "cluster.json").read_text())
    return next(psutil.Process(item["pid"]) for item in description["processes"] if item["role"] == role)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bug-leader-accepts-no-new-connections.md")
def test_leader_that_accepts_no_new_connections_is_replaced(tmp_path):
    """Not strict: a standby that happens to need a new connection causes a failover."""
    with MachineCluster(tmp_path) as cluster:
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest(create_records(40))
            leader_name = client.wait_until_settled(WAIT_SECONDS).leader_node
        # Without a free file descriptor, the controller is as unreachable as behind a stateful firewall.
        find_process(cluster, leader_name, "controller").rlimit(resource.RLIMIT_NOFILE, (3, 3))
        other_names = [name for name in cluster.nodes if name != leader_name]
        for name in other_names:
            find_process(cluster, name, "gateway").kill()

        def has_other_leader():
            try:
                reply = cluster.send_request(f"{cluster.get_url(other_names[0])}/v1/status", cluster.secrets.token)
            except OSError:
                return False
            return json.loads(reply.body).get("leader_node") in other_names

        wait_until(has_other_leader, 30)
