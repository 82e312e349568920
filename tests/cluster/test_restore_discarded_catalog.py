"""Restores with a disk that has the catalog of a lost history."""

import shutil

import pytest

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.support.disks import create_canary
from tests.support.ensembles import check_ensembles
from tests.support.garage import format_s3_config
from tests.support.restores import RECORDS, delete_archive
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import list_problem_codes
from tests.system.test_partial_rollbacks import replace_ensemble


@pytest.mark.parametrize("promoted_name", ["default", "own"])
def test_discard_unread_without_metadata_keeps_the_promotion(start_cluster, promoted_name):
    cluster = start_cluster(create_config(), node_count=3)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        replace_ensemble(client, "default", "lost")
        client.wait_until_settled(WAIT_SECONDS)
    wait_until((cluster.data_directory / "node-2" / "deleted-ensembles.json").exists)
    cluster.stop()
    for name in ("node-0", "node-1", "node-2/ledger", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    delete_archive(cluster)
    cluster.start()
    wait_until(lambda: "unread_data" in list_problem_codes(cluster))
    with cluster.create_client() as client:
        if promoted_name == "default":
            client.ingest([create_canary("new")])
        else:  # Like the discarded ensemble, this one has no records.
            replace_ensemble(client, "default", promoted_name)
            wait_until((cluster.data_directory / "node-0" / "deleted-ensembles.json").exists)
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "metadata")
    assert restore_from_disks(cluster, "--discard-unread")["report"]["ensemble"] == promoted_name


def test_discard_unread_ignores_every_catalog_of_the_lost_history_in_the_bucket(start_cluster, mock_s3):
    settings = format_s3_config(mock_s3.config)
    cluster, new_record = start_cluster(create_config(extra=settings), node_count=1), create_canary("new")
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        replace_ensemble(client, "default", "swept")
        replace_ensemble(client, "swept", "lost")
        client.erase(["u0"], wait="purged")
    cluster.stop()
    for name in ("node-0", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    delete_archive(cluster)
    cluster.start("--skip-archive-check")
    wait_until(lambda: "unread_data" in list_problem_codes(cluster))
    with cluster.create_client() as client:
        client.ingest([new_record])
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "metadata")
    assert restore_from_disks(cluster, "--discard-unread")["report"]["ensemble"] == "default"
    cluster.start()
    with cluster.create_client() as client:
        check_ensembles(client, [new_record], ["default"])
