"""Real clusters whose `objects` directories are lost or full, while the rest of each disk is intact."""

import shutil

import pytest

from expunge.cluster.temporary import TemporaryCluster
from tests.support.disks import declare_disks_destroyed, find_canary, list_unswept_directory_ids
from tests.support.restores import RECORDS, check_cluster, run_restore, start_with_backup
from tests.support.system import create_config, remove_users
from tests.support.tmpfs import fill_disk, run_on_tmpfs
from tests.support.waiting import WAIT_SECONDS, wait_until


@pytest.mark.parametrize(("node_count", "flags"), [(1, []), (3, []), (3, ["--discard-unread"])])
def test_purges_finish_after_a_restore_of_lost_objects_directories(start_cluster, tmp_path, node_count, flags):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", node_count=node_count)
    with cluster.create_client() as client:
        client.erase(["u0"])
    cluster.stop()
    for directory in cluster.data_directory.glob("node-*/objects"):
        shutil.rmtree(directory)
    assert run_restore(cluster, tmp_path / "backup", *flags)["record_count"] == len(remove_users(RECORDS, ["u0"]))
    cluster.start()
    with cluster.create_client() as client:
        erasure = client.erase(["u1"], wait="retrained")
        wait_until(lambda: len(list_unswept_directory_ids(client)) == node_count)
        assert client.get_erasure(erasure.id).state == "retrained"
        declare_disks_destroyed(client, node_count)
        check_cluster(client, RECORDS, ["u0", "u1"])
        assert client.get_erasure(erasure.id).state == "purged"
        wait_until(lambda: client.get_status().health == "healthy")
    assert find_canary(cluster.data_directory, "u0") == find_canary(cluster.data_directory, "u1") == []


def start_on_full_objects_mount(mount_directory):
    """Runs in a mount namespace in which `mount_directory` is a small file system."""
    data_directory = mount_directory.parent / "cluster"
    objects_directory = data_directory / "node-0" / "objects"
    id_paths = [objects_directory / ".directory_id", objects_directory.parent / "first_objects_id"]
    with TemporaryCluster(data_directory, create_config(), node_count=1) as cluster:
        with cluster.create_client() as client:
            client.ingest(RECORDS)
            client.wait_until_settled(WAIT_SECONDS)
        cluster.stop()
        objects_directory.symlink_to(shutil.move(objects_directory, mount_directory))
        for path in id_paths:  # Release 0.5.0 wrote neither.
            path.unlink()
        fill_disk(mount_directory / "filler", 0)
        cluster.start()
        with cluster.create_client() as client:
            client.erase(["u0"])
            (mount_directory / "filler").unlink()
            wait_until(lambda: all(path.exists() for path in id_paths))
            check_cluster(client, RECORDS, ["u0"])


def test_upgraded_node_starts_with_a_full_objects_mount(tmp_path):
    (tmp_path / "mount").mkdir()
    run_on_tmpfs(start_on_full_objects_mount, tmp_path / "mount")
