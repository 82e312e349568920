"""A leader that keeps its established connections, and accepts no new ones or cannot write to the ledger archive."""

import json
import resource
import time

import psutil

from expunge.services.controller.archive_probe import MAX_FAILED_PROBE_COUNT, PROBE_INTERVAL_SECONDS
from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until


def find_process(cluster, node_name, role):
    description = json.loads((cluster.get_data_directory(node_name) / "cluster.json").read_text())
    return next(psutil.Process(item["pid"]) for item in description["processes"] if item["role"] == role)


def test_leader_that_accepts_no_new_connections_is_replaced(tmp_path):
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


def test_leader_resigns_only_once_another_member_can_write_to_the_archive(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest(records := create_records(40))
            leader_name = client.wait_until_settled(WAIT_SECONDS).leader_node
            controllers = {name: find_process(cluster, name, "controller") for name in cluster.nodes}
            # With managed etcd, a controller writes no files but those of the archive, and its log.
            for process in controllers.values():
                process.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
            erasure_id = client.erase([records[0]["user_id"]], wait="queued").id
            end_time = time.monotonic() + (MAX_FAILED_PROBE_COUNT + 2) * PROBE_INTERVAL_SECONDS
            while time.monotonic() < end_time:
                assert client.get_erasure(erasure_id).state == "queued"
                assert client.get_status().leader_node == leader_name
                time.sleep(0.5)

            for name in controllers.keys() - {leader_name}:
                controllers[name].rlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
            wait_until(lambda: client.get_erasure(erasure_id).state == "purged", 60)
            assert client.get_status().leader_node != leader_name
