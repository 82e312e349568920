"""A machine that stays alive with records that its node no longer uses."""

import shutil

from tests.support.disks import create_canary, declare_disks_destroyed, find_canary, list_unswept_directory_ids
from tests.support.in_memory_shard import create_record
from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until


def list_objects(data_directory):
    return list(data_directory.glob("*/objects/*/*"))


def test_purge_covers_a_previous_directory_and_a_removed_running_node(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        # The symbolic link selects the directory from which node c starts.
        first_directory, second_directory, link = (
            tmp_path / "first",
            tmp_path / "second",
            cluster.get_data_directory("c"),
        )
        first_directory.mkdir()
        link.symlink_to(first_directory)
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest([*create_records(), create_record("erased", 1) | {"text": "canary"}])
            client.wait_until_settled(WAIT_SECONDS)
            wait_until(lambda: list_objects(first_directory))
            cluster.stop_node("c")
            second_directory.mkdir()
            link.unlink()
            link.symlink_to(second_directory)
            cluster.start_nodes("c")

            erasure = client.erase(["u0"])
            wait_until(lambda: any(str(first_directory) in problem.message for problem in client.get_status().problems))
            wait_until(lambda: client.get_status().purge_blocking_nodes == ["c"])
            assert client.get_erasure(erasure.id).state == "retrained"
            shutil.rmtree(first_directory)
            erasure.wait_until("purged", WAIT_SECONDS)

            wait_until(lambda: list(second_directory.glob("*/objects/*/*segment*")))
            client.remove_node("c")
            client.erase(["erased"]).wait_until("purged", WAIT_SECONDS)
            wait_until(lambda: not list_objects(second_directory))
            wait_until(lambda: "delete the contents" in (second_directory / "c" / "logs" / "store.log").read_text())


def test_purge_waits_for_an_unmounted_disk_and_then_for_the_files_below_its_mount_point(tmp_path):
    """Renames stand for the mounts. Node d is no member of the quorum."""
    with MachineCluster(tmp_path, node_names="abcd") as cluster:
        mount_point = cluster.get_data_directory("d") / "d"
        disk, covered_directory = tmp_path / "disk", tmp_path / "covered"
        cluster.start_nodes()
        with cluster.create_client() as client:
            user_ids = [f"user-{index}" for index in range(40)]
            client.ingest(list(map(create_canary, user_ids)))
            client.wait_until_settled(WAIT_SECONDS)
            wait_until(lambda: not list(mount_point.glob("objects/*batches/*")))
            user_id = wait_until(lambda: next((item for item in user_ids if find_canary(mount_point, item)), None))
            cluster.stop_node("d")
            mount_point.rename(disk)
            cluster.start_nodes("d")
            erasure = client.erase([user_id], wait="retrained")
            wait_until(lambda: list_unswept_directory_ids(client) or client.get_erasure(erasure.id).state == "purged")
            assert client.get_erasure(erasure.id).state == "retrained" and find_canary(disk, user_id)

            (directory_id,) = list_unswept_directory_ids(client)
            mount_point.rename(covered_directory)
            disk.rename(mount_point)
            wait_until(lambda: directory_id not in list_unswept_directory_ids(client))
            wait_until(lambda: not find_canary(mount_point, user_id))
            wait_until(lambda: client.get_status().purge_blocking_nodes == ["d"])
            assert client.get_erasure(erasure.id).state == "retrained"
            shutil.rmtree(covered_directory)
            declare_disks_destroyed(client)
            erasure.wait_until("purged", WAIT_SECONDS)
            wait_until(lambda: client.get_status().health == "healthy")
            assert client.get_status().record_count == len(user_ids) - 1
