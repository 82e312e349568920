"""A restore that merges a disk of a lost history, after the cluster has changed its promotion."""

import shutil

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.support.disks import create_canary, replace_directory
from tests.support.ensembles import build_ensemble
from tests.support.restores import RECORDS
from tests.support.waiting import WAIT_SECONDS
from tests.system.test_ledger_archive_recovery import create_archive_config


def test_merge_of_a_late_disk_keeps_the_promotion(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=3)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        build_ensemble(client, "second")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        client.ingest([create_canary("late")])
        build_ensemble(client, "trial")  # Raises `last_id` in the history that the rollback loses.
        client.erase(["other"], wait="purged")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    shutil.copytree(cluster.data_directory / "node-2", tmp_path / "late-disk")
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        client.promote_ensemble("second")
        client.delete_ensemble("default")
        client.ingest([create_canary("new")])
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    replace_directory(cluster.data_directory / "node-2", tmp_path / "late-disk")
    assert restore_from_disks(cluster)["report"]["ensemble"] == "second"
