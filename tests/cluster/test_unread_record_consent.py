"""The flags of a restore that finds the unread records of a history whose ledger and archive are lost."""

import shutil

import pytest

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.cluster.test_unread_records import start_on_unread_records
from tests.support.commands import run_expunge
from tests.support.disks import create_canary, find_canary, replace_directory
from tests.support.ensembles import check_ensembles
from tests.support.garage import format_s3_config
from tests.support.restores import delete_archive
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import list_problem_codes


def run_restore_without_consent(cluster):
    return run_expunge("restore", "--from-disks", "--data-directory", cluster.data_directory)


def test_discard_unread_does_not_merge_the_unread_records(start_cluster, tmp_path):
    cluster = start_on_unread_records(start_cluster, tmp_path)
    cluster.stop()
    assert restore_from_disks(cluster, "--discard-unread", "--allow-lost-ledger")["record_count"] == 0


@pytest.mark.parametrize("has_metadata", [True, False])
@pytest.mark.parametrize("has_bucket", [True, False])
def test_discard_unread_keeps_only_the_records_of_the_cluster(
    start_cluster, tmp_path, request, has_metadata, has_bucket
):
    settings = format_s3_config(request.getfixturevalue("mock_s3").config) if has_bucket else ""
    cluster = start_cluster(create_config(extra=settings), node_count=1)
    node_directory, new_record = cluster.data_directory / "node-0", create_canary("new")
    with cluster.create_client() as client:
        client.ingest([create_canary("unread")])
        client.erase(["other"], wait="purged")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    (node_directory / "objects").rename(tmp_path / "objects")
    for name in ("node-0", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    delete_archive(cluster)
    shutil.copytree(tmp_path / "objects", node_directory / "objects")
    cluster.start(*["--skip-archive-check"] * has_bucket)
    wait_until(lambda: "unread_data" in list_problem_codes(cluster))
    with cluster.create_client() as client:
        client.ingest([new_record])
    cluster.stop()
    if not has_metadata:
        shutil.rmtree(cluster.data_directory / "metadata")
    result = restore_from_disks(cluster, "--discard-unread")
    assert (result["record_count"], result["report"]["erasures_unknown_since"]) == (1, None)
    assert find_canary(cluster.data_directory, "unread") == []
    cluster.start()
    with cluster.create_client() as client:
        check_ensembles(client, [new_record], ["default"])
        assert client.erase(["new"], wait="purged").matched_records == 1


def test_records_of_a_lost_ledger_need_consent_after_a_loss_of_the_metadata(start_cluster, tmp_path):
    cluster = start_on_unread_records(start_cluster, tmp_path)
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "metadata")
    assert "--allow-lost-ledger" in run_restore_without_consent(cluster).stderr


def test_records_of_a_lost_ledger_need_consent_after_a_start_that_skips_the_archive(start_cluster, tmp_path):
    archive_directory = tmp_path / "archive"
    archive_directory.mkdir()
    cluster = start_cluster(create_config(extra=f'[cluster]\nledger_archive = "{archive_directory}"\n'), node_count=1)
    objects_directory = cluster.data_directory / "node-0" / "objects"
    with cluster.create_client() as client:
        client.erase(["early"], wait="purged")
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        client.ingest([create_canary("ann"), create_canary("bob")])
        client.wait_until_settled(WAIT_SECONDS)
        client.erase(["ann"], wait="purged")
    cluster.stop()
    objects_directory.rename(tmp_path / "objects")
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    shutil.copytree(tmp_path / "objects", objects_directory, dirs_exist_ok=True)
    shutil.rmtree(archive_directory)
    archive_directory.mkdir()
    cluster.start("--skip-archive-check")
    wait_until(lambda: "unread_data" in list_problem_codes(cluster))
    cluster.stop()
    assert "--allow-lost-ledger" in run_restore_without_consent(cluster).stderr
