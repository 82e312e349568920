"""A rollback that includes the ledger archive starts no new epoch, so the revisions of both histories overlap."""

import shutil

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.support.disks import create_canary, replace_directory
from tests.support.ensembles import build_ensemble
from tests.support.restores import RECORDS
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS


def test_merge_of_a_late_disk_keeps_the_promotion_without_an_archive(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=3)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        build_ensemble(client, "second")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        for index in range(10):  # The lost history gets the higher revision.
            client.erase([f"u{index}"], wait="retrained")
        client.ingest([create_canary("late")])
        build_ensemble(client, "trial")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    shutil.copytree(cluster.data_directory / "node-2", tmp_path / "late-disk")
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        client.promote_ensemble("second")
        client.delete_ensemble("default")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    replace_directory(cluster.data_directory / "node-2", tmp_path / "late-disk")
    result = restore_from_disks(cluster)
    assert (result["report"]["ensemble"], result["report"]["previous_ensemble"]) == ("second", None)
    cluster.start()
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        assert client.erase(["late"], wait="retrained").matched_records == 1
