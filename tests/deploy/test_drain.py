"""`expunge drain` and `/health/stoppable`, under traffic."""

import json
import shutil
from collections import Counter

import pytest

from expunge.errors import ConflictError
from tests.support.commands import get_json_output, run_expunge
from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.traffic import run_checked_traffic
from tests.support.waiting import WAIT_SECONDS, wait_until

RECORDS = create_records(60)


def probe_stop_permission(cluster, name):
    return cluster.send_request(f"{cluster.get_url(name)}/health/stoppable")


def list_objects(cluster, name):
    return [path.parts[-2:] for path in cluster.get_data_directory(name).glob(f"{name}/objects/*/*")]


def test_rollout_hook_drains_the_joined_nodes_beyond_the_count(tmp_path):
    names = [f"x-{index}" for index in range(4)]
    with MachineCluster(tmp_path, node_names=names) as cluster, cluster.create_client() as client:
        cluster.start_nodes()
        client.ingest(RECORDS)
        arguments = ("x", "--node-count=3", "--data-directory", cluster.get_data_directory("x-0"))
        wait_until(lambda: client.get_status().health == "healthy")
        for expected_names in (["x-3"], []):
            assert get_json_output("prepare-rollout", *arguments) == {"drained_nodes": expected_names}
        assert not list_objects(cluster, "x-3")
        cluster.kill_nodes("x-1")
        wait_until(lambda: "store_down" in [problem.code for problem in client.get_status().problems])
        result = run_expunge("prepare-rollout", *arguments, "--wait-seconds=0", "--json")
        assert result.returncode == 1 and "may restart" in result.stdout


def test_drained_leader_can_be_deleted_at_once(tmp_path):
    with MachineCluster(tmp_path, node_names="abcd") as cluster, cluster.create_client() as client:
        cluster.start_nodes()
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
        name = client.get_status().leader_node
        wait_until(lambda: probe_stop_permission(cluster, name).status == 200)
        assert list_objects(cluster, name)
        with pytest.raises(ConflictError, match="has a seat"):
            client.remove_node(name, is_drain=True)
        arguments = ("--data-directory", cluster.get_data_directory("d"), "--json")
        with run_checked_traffic(cluster, RECORDS):
            result = run_expunge("drain", name, *arguments)
            assert result.returncode == 0, result.stderr
            assert not list_objects(cluster, name)
            cluster.kill_nodes(name)
            shutil.rmtree(cluster.get_data_directory(name))
        assert json.loads(result.stdout) == {"drained_node": name, "new_quorum_member": "d"}
        assert "Adding d to the quorum." in result.stderr
        names = sorted(set("abcd") - {name})
        status = wait_until(lambda: (status := client.get_status()).health == "healthy" and status)
        assert sorted(status.quorum.members) == [node.name for node in status.nodes] == names
        client.erase(["u1"]).wait_until("purged", WAIT_SECONDS)

        def count_segment_copies():
            return set(
                Counter(key for item in names for key in list_objects(cluster, item) if "segm" in key[1]).values()
            )

        wait_until(lambda: count_segment_copies() == {3})
        assert run_expunge("drain", name, *arguments).returncode == 0
        assert "fewer than 3 running nodes" in run_expunge("drain", "d", *arguments).stdout
        assert "no such node" in run_expunge("drain", "x", *arguments).stdout

        wait_until(lambda: probe_stop_permission(cluster, "d").status == 200)
        cluster.kill_nodes(names[0])
        wait_until(
            lambda: "another member" in (reply := probe_stop_permission(cluster, "d")).body and reply.status == 503
        )
