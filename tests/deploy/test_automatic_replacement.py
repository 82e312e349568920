"""Machines are replaced under traffic, with no operator's step."""

import shutil

from tests.support.commands import run_expunge
from tests.support.disks import create_canary, find_canary
from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.traffic import run_checked_traffic
from tests.support.waiting import WAIT_SECONDS, wait_until

CLUSTER_KEYS = "replacement_timeout_seconds = 6\nreplaced_volumes_are_destroyed = true"
RECORDS = [*create_records(60), create_canary("erased")]
# A store substitutes for a silent owner after 60 s.
SHORT_TIMEOUT_MODULE = """
from expunge.services.store import repairer

find_failing_names = repairer.PeerProbes.find_failing_names
repairer.PeerProbes.find_failing_names = lambda self, min_seconds: find_failing_names(self, min(min_seconds, 10))
"""


def test_new_machine_replaces_a_dead_leader_and_the_old_volume_is_swept_when_it_returns(tmp_path, monkeypatch):
    (tmp_path / "site").mkdir()
    (tmp_path / "site" / "sitecustomize.py").write_text(SHORT_TIMEOUT_MODULE)
    get_environment = MachineCluster._get_environment
    monkeypatch.setattr(
        MachineCluster,
        "_get_environment",
        lambda self: {"PYTHONPATH": f"{tmp_path}/site:{get_environment(self)['PYTHONPATH']}"},
    )
    with MachineCluster(tmp_path, CLUSTER_KEYS) as cluster, cluster.create_client() as client:
        cluster.start_nodes()
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
        name = wait_until(lambda: (status := client.get_status()).health == "healthy" and status.leader_node)
        names = sorted({"a", "b", "c", "d"} - {name})
        assert find_canary(cluster.get_data_directory(name), "erased")
        with run_checked_traffic(cluster, RECORDS[:-1]):
            cluster.kill_nodes(name)
            erasure = client.erase(["erased"], wait="retrained")
            cluster.install_node("d")
            cluster.start_nodes("d")
            client.remove_node(name)  # The platform's termination hook.
            erasure.wait_until("purged", 2 * WAIT_SECONDS)
            wait_until(lambda: sorted(client.get_status().quorum.members) == names, 2 * WAIT_SECONDS)
            status = wait_until(lambda: (status := client.get_status()).health == "healthy" and status)
        assert sorted(status.quorum.members) == [node.name for node in status.nodes] == names
        assert not any(find_canary(cluster.get_data_directory(item), "erased") for item in names)

        cluster.launch_nodes(name)
        wait_until(lambda: not find_canary(cluster.get_data_directory(name), "erased"))
        status = client.get_status()
        assert sorted(status.quorum.members) == [node.name for node in status.nodes] == names

        # The same name and address, with an empty volume.
        cluster.kill_nodes(name)
        client.ingest([create_canary("late")])
        wait_until(lambda: find_canary(cluster.get_data_directory("d"), "late"))
        cluster.kill_nodes("d")
        data_directory = cluster.get_data_directory("d")
        old_volume = data_directory.rename(tmp_path / "old-volume")
        cluster.start_nodes("d")
        client.erase(["late"]).wait_until("purged", WAIT_SECONDS)

        cluster.kill_nodes("d")
        shutil.rmtree(data_directory)
        old_volume.rename(data_directory)
        cluster.launch_nodes("d")
        wait_until(lambda: "volume_returned" in [problem.code for problem in client.get_status().problems])
        wait_until(lambda: not find_canary(data_directory, "late"))


def test_remove_node_moves_the_seat_of_a_running_member_before_it_exits(tmp_path):
    with MachineCluster(tmp_path, node_names="abcd") as cluster, cluster.create_client() as client:
        cluster.start_nodes()
        wait_until(lambda: client.get_status().health == "healthy")
        result = run_expunge("remove-node", "a", "--data-directory", cluster.get_data_directory("d"))
        assert result.returncode == 0, result.stderr
        assert "d" in client.get_status().quorum.members
        wait_until(lambda: sorted(client.get_status().quorum.members) == ["b", "c", "d"])
