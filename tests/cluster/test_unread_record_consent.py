"""The flags of a restore that finds the unread records of a history whose ledger and archive are lost."""

import shutil

import pytest

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.cluster.test_unread_records import start_on_unread_records
from tests.support.commands import run_expunge
from tests.support.disks import create_canary, replace_directory
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import list_problem_codes


def run_restore_without_consent(cluster):
    return run_expunge("restore", "--from-disks", "--data-directory", cluster.data_directory)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-restore-discard-unread-merges.md")
def test_discard_unread_does_not_merge_the_unread_records(start_cluster, tmp_path):
    cluster = start_on_unread_records(start_cluster, tmp_path)
    cluster.stop()
    assert restore_from_disks(cluster, "--discard-unread", "--allow-lost-ledger")["record_count"] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-restore-lost-ledger-check-is-partial.md")
def test_records_of_a_lost_ledger_need_consent_after_a_loss_of_the_metadata(start_cluster, tmp_path):
    cluster = start_on_unread_records(start_cluster, tmp_path)
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "metadata")
    assert "--allow-lost-ledger" in run_restore_without_consent(cluster).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-restore-lost-ledger-check-is-partial.md")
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
