"""A cluster whose disk has the objects of a lost history, without its ledger or a ledger archive."""

import shutil

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.support.commands import get_json_output
from tests.support.restores import NO_ARCHIVE_CONFIG, RECORDS
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import list_problem_codes


def start_on_unread_records(start_cluster, tmp_path):
    cluster = start_cluster(create_config(extra=NO_ARCHIVE_CONFIG), node_count=1)
    objects_directory = cluster.data_directory / "node-0" / "objects"
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    objects_directory.rename(tmp_path / "objects")
    for name in ("node-0", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["other"], wait="purged")
    cluster.stop()
    shutil.copytree(tmp_path / "objects", objects_directory, dirs_exist_ok=True)
    cluster.start()
    wait_until(lambda: "unread_data" in list_problem_codes(cluster))
    return cluster


def test_backup_fails_until_the_unread_records_are_merged(start_cluster, tmp_path):
    cluster = start_on_unread_records(start_cluster, tmp_path)
    arguments = ["backup", "--data-directory", cluster.data_directory, "--output"]
    assert "restore --from-disks" in get_json_output(*arguments, tmp_path / "first", expected_status=1)["error"]
    assert (tmp_path / "first" / "backup.json").exists()
    cluster.stop()
    restore_from_disks(cluster, "--allow-lost-ledger")
    cluster.start()
    assert get_json_output(*arguments, tmp_path / "second")["record_count"] == len(RECORDS)
