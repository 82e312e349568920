"""The report of a restore from disks that were rolled back, and whose metadata store is lost."""

import shutil

from tests.cluster.test_recovery_report import create_archive_config
from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.support.disks import create_canary, replace_directory
from tests.support.restores import RECORDS
from tests.support.system import create_config


def test_restore_without_the_metadata_reports_changes_only_if_the_disks_lack_them(start_cluster, tmp_path):
    def report_lost_changes(snapshot_name):
        replace_directory(cluster.data_directory, tmp_path / snapshot_name)
        shutil.rmtree(cluster.data_directory / "metadata")
        return restore_from_disks(cluster)["report"]["changes_lost_since"] is not None

    def save_snapshot(name):
        with cluster.create_client() as client:
            client.erase([name], wait="purged")  # The archive and the stores then know every earlier change.
        cluster.stop()
        shutil.copytree(cluster.data_directory, tmp_path / name)

    cluster = start_cluster(create_config(extra=create_archive_config(tmp_path)), node_count=1)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
    save_snapshot("first")
    cluster.start()
    with cluster.create_client() as client:
        client.ingest([create_canary("late")])
    save_snapshot("ingested")
    assert [report_lost_changes(name) for name in ("first", "ingested")] == [True, False]
