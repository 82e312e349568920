"""A restore of a bucket that has the catalogs of two histories."""

import shutil

import pytest

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.support.disks import create_canary
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS
from tests.system.test_partial_rollbacks import replace_ensemble


@pytest.mark.parametrize("was_restored", [False, True])
def test_restore_keeps_the_promotion_of_the_running_cluster(start_cluster, garage, tmp_path, was_restored):
    archive_directory = tmp_path / "archive"
    archive_directory.mkdir()
    config_text = garage.format_config().replace("[cluster]\n", f'[cluster]\nledger_archive = "{archive_directory}"\n')
    cluster = start_cluster(create_config(extra=config_text), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(60))
    if was_restored:  # The ids of the lost history's ensembles then have a later epoch.
        cluster.stop()
        restore_from_disks(cluster)
        cluster.start()
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        # Each model is a version, and the revision of a catalog is the version of its last change.
        for index in range(20):
            client.erase([f"u{index}"], wait="retrained")
        replace_ensemble(client, "default", "lost")
        client.erase(["other"], wait="purged")
    cluster.stop()
    for name in ("node-0", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    shutil.rmtree(archive_directory)
    archive_directory.mkdir()
    cluster.start("--skip-archive-check")
    with cluster.create_client() as client:
        client.ingest([create_canary("new")])
        replace_ensemble(client, "default", "current")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    assert restore_from_disks(cluster, "--allow-lost-ledger")["report"]["ensemble"] == "current"
