"""A cluster whose disk has the objects of a lost history, without its ledger or a ledger archive."""

import shutil

import pytest

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.cluster.test_restored_catalogs import create_canaries
from tests.support.commands import get_json_output
from tests.support.disks import create_canary, find_canary
from tests.support.ensembles import build_ensemble, check_ensembles
from tests.support.restores import RECORDS, delete_archive
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import list_problem_codes
from tests.system.test_partial_rollbacks import replace_ensemble


def start_on_unread_records(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    objects_directory = cluster.data_directory / "node-0" / "objects"
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    objects_directory.rename(tmp_path / "objects")
    for name in ("node-0", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    delete_archive(cluster)
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["other"], wait="purged")
    cluster.stop()
    shutil.copytree(tmp_path / "objects", objects_directory, dirs_exist_ok=True)
    cluster.start()
    wait_until(lambda: "unread_data" in list_problem_codes(cluster))
    return cluster


def test_restore_of_the_records_of_a_lost_ledger_needs_the_flag_and_warns(start_cluster, tmp_path):
    cluster = start_on_unread_records(start_cluster, tmp_path)
    cluster.stop()
    assert "--allow-lost-ledger" in restore_from_disks(cluster, expected_status=1)["error"]
    result = restore_from_disks(cluster, "--allow-lost-ledger")
    assert result["record_count"] == len(RECORDS) and result["report"]["erasures_unknown_since"]


def test_backup_fails_until_the_unread_records_are_merged(start_cluster, tmp_path):
    cluster = start_on_unread_records(start_cluster, tmp_path)
    arguments = ["backup", "--data-directory", cluster.data_directory, "--output"]
    assert "restore --from-disks" in get_json_output(*arguments, tmp_path / "first", expected_status=1)["error"]
    assert (tmp_path / "first" / "backup.json").exists()
    cluster.stop()
    restore_from_disks(cluster, "--allow-lost-ledger")
    cluster.start()
    assert get_json_output(*arguments, tmp_path / "second")["record_count"] == len(RECORDS)


@pytest.mark.parametrize("is_disk_late", [False, True], ids=["deleted beside unread data", "created before the disk"])
def test_new_ensemble_does_not_reuse_the_id_of_unread_records(start_cluster, tmp_path, is_disk_late):
    cluster = start_cluster(create_config(), node_count=1)
    node_directory, new_record = cluster.data_directory / "node-0", create_canary("new")
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        replace_ensemble(client, "default", "lost")
        client.erase(["other"], wait="purged")
    cluster.stop()
    node_directory.rename(tmp_path / "old-disk")
    shutil.rmtree(cluster.data_directory / "metadata")
    delete_archive(cluster)
    cluster.start()
    with cluster.create_client() as client:
        client.ingest([new_record])
        if is_disk_late:
            build_ensemble(client, "new")
    cluster.stop()
    shutil.copytree(tmp_path / "old-disk" / "objects", node_directory / "objects", dirs_exist_ok=True)
    shutil.copy(tmp_path / "old-disk" / "ensembles.json", node_directory)
    cluster.start()
    wait_until(lambda: "unread_data" in list_problem_codes(cluster))
    if not is_disk_late:
        with cluster.create_client() as client:
            build_ensemble(client, "new")
            client.delete_ensemble("new")
    cluster.stop()
    result = restore_from_disks(cluster, "--allow-lost-ledger")
    assert (result["record_count"], result["unread_keys"]) == (len(RECORDS) + 1, [])
    cluster.start()
    with cluster.create_client() as client:
        expected_names = {"default", "lost", *(["new"] if is_disk_late else result["report"]["undeleted_ensembles"])}
        check_ensembles(client, [*RECORDS, new_record], list(expected_names))


@pytest.mark.parametrize("has_specification", [True, False])
def test_restore_without_the_metadata_keeps_the_unread_records_of_another_ensemble(
    start_cluster, tmp_path, has_specification
):
    cluster = start_cluster(create_config(), node_count=1)
    node_directory, new_records = cluster.data_directory / "node-0", create_canaries("new", 40)
    with cluster.create_client() as client:
        client.ingest([create_canary("unread")])
        replace_ensemble(client, "default", "lost")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    node_directory.rename(tmp_path / "old-disk")
    shutil.rmtree(cluster.data_directory / "metadata")
    delete_archive(cluster)
    cluster.start()
    with cluster.create_client() as client:
        client.ingest(new_records)
        replace_ensemble(client, "default", "new")
        client.erase(["other"], wait="purged")
    cluster.stop()
    shutil.copytree(tmp_path / "old-disk" / "objects", node_directory / "objects", dirs_exist_ok=True)
    if has_specification:
        shutil.copy(tmp_path / "old-disk" / "ensembles.json", node_directory)
    cluster.start()
    wait_until(lambda: "unread_data" in list_problem_codes(cluster))
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "metadata")
    result = restore_from_disks(cluster, "--allow-lost-ledger")
    assert find_canary(node_directory, "unread")
    assert result["record_count"] == len(new_records) + has_specification
    assert bool(result["unread_keys"]) != has_specification
