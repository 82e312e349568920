"""A start or a restore without a data disk makes no purge false. A rename simulates the mount."""

import shutil

import pytest

from tests.support.disks import create_canary, declare_disks_destroyed, find_canary, list_unswept_directory_ids
from tests.support.restores import run_backup, run_restore
from tests.support.waiting import WAIT_SECONDS, wait_until


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """A stopped cluster of one node, with a backup, and with its archive on another disk."""
    config_text = f'[serving]\nlease_seconds = 2\n[cluster]\nledger_archive = "{tmp_path / "archive"}"\n'
    cluster = start_cluster(config_text, node_count=1)
    ingest_canary(cluster, "ann")
    run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    return cluster


def ingest_canary(cluster, user_id):
    with cluster.create_client() as client:
        client.ingest([create_canary(user_id)])
        client.wait_until_settled(WAIT_SECONDS)


def move_disk(source_directory, target_directory, names=("node-0", "metadata")):
    target_directory.mkdir(exist_ok=True)
    for name in names:
        shutil.move(source_directory / name, target_directory / name)


def check_purge_waits_for_disk(cluster, hidden_directory, user_id):
    cluster.start()
    with cluster.create_client() as client:
        erasure = client.erase([user_id], wait="retrained")
        wait_until(lambda: list_unswept_directory_ids(client) or client.get_erasure(erasure.id).state == "purged")
        assert find_canary(hidden_directory, user_id)
        assert client.get_erasure(erasure.id).state == "retrained"
        shutil.rmtree(hidden_directory)
        declare_disks_destroyed(client)
        erasure.wait_until("purged", WAIT_SECONDS)
    assert not find_canary(cluster.data_directory, user_id)


def test_purge_waits_for_a_restored_disk_that_is_absent_at_the_first_start(cluster, tmp_path):
    move_disk(cluster.data_directory, tmp_path / "lost")
    run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger", "--replace")
    shutil.copytree(cluster.data_directory / "node-0", tmp_path / "disk")
    # The only node needs its ledger to lead, so the substitute disk is a copy with another id.
    (cluster.data_directory / "node-0" / "disk_id").write_text("substitute")
    check_purge_waits_for_disk(cluster, tmp_path / "disk", "ann")


@pytest.mark.parametrize("is_restored", [False, True])
def test_purge_waits_for_the_mount_point_on_which_the_only_node_has_run(cluster, tmp_path, is_restored):
    move_disk(cluster.data_directory, tmp_path / "disk")
    cluster.start()
    ingest_canary(cluster, "bob")
    cluster.stop()
    move_disk(cluster.data_directory, tmp_path / "mount-point")
    move_disk(tmp_path / "disk", cluster.data_directory)
    if is_restored:
        run_restore(cluster, tmp_path / "backup")
    check_purge_waits_for_disk(cluster, tmp_path / "mount-point", "bob")


def test_erasure_has_no_count_after_a_start_without_the_disk_until_that_is_declared_destroyed(cluster, tmp_path):
    move_disk(cluster.data_directory, tmp_path / "disk")
    cluster.start()
    ingest_canary(cluster, "bob")
    with cluster.create_client() as client:
        assert client.erase(["ann"], wait="retrained").matched_records is None
        declare_disks_destroyed(client)
        assert client.erase(["bob"], wait="retrained").matched_records == 1
