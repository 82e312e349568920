"""I9 with several ensembles: every kind of restore keeps them, their records and their erasures."""

import shutil

from expunge.cluster.archive_location import TEMPORARY_ARCHIVE_NAME
from tests.support.commands import get_json_output
from tests.support.disks import create_canary, declare_disks_destroyed, find_canary, replace_directory
from tests.support.ensembles import build_ensemble, check_ensembles
from tests.support.restores import RECORDS, run_backup, run_restore, start_with_backup
from tests.support.system import remove_users
from tests.support.waiting import wait_until


def test_restores_keep_every_ensemble(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "first-backup")
    records, erased_ids = [*RECORDS, create_canary("late")], ["u0", "u1"]

    def check_cluster(expected_records, expected_names, lost_disk_count=0):
        cluster.start()
        with cluster.create_client() as client:
            declare_disks_destroyed(client, lost_disk_count)
            check_ensembles(client, remove_users(expected_records, erased_ids), expected_names)
            assert client.get_status().ensemble == "second"
            wait_until(lambda: client.get_status().unpurged_erasures == 0)
        assert [path for user_id in erased_ids for path in find_canary(cluster.data_directory, user_id)] == []

    def delete_objects():
        cluster.stop()
        for directory in cluster.data_directory.glob("node-*/objects"):
            shutil.rmtree(directory)

    def restore_without_metadata():
        cluster.stop()
        shutil.rmtree(cluster.data_directory / "metadata")
        return get_json_output("restore", "--from-disks", "--data-directory", cluster.data_directory)

    with cluster.create_client() as client:
        build_ensemble(client, "second")
        client.promote_ensemble("second")
        client.erase(["u0"], wait="purged")
        client.ingest(records[-1:])
        assert run_backup(cluster, tmp_path / "backup")["record_count"] == len(remove_users(records, ["u0"]))
        client.erase(["u1"])
    delete_objects()
    # The backup has the models of both ensembles, so only the shard of the later erasure is dropped.
    assert run_restore(cluster, tmp_path / "backup", "--discard-unread")["voting_shards"] == 6
    check_cluster(records, ["default", "second"], lost_disk_count=3)

    # Every disk goes back to before an erasure, which the ledger archive has without its routes.
    cluster.stop()
    shutil.copytree(
        cluster.data_directory, tmp_path / "snapshot", ignore=shutil.ignore_patterns(TEMPORARY_ARCHIVE_NAME)
    )
    cluster.start()
    with cluster.create_client() as client:
        erasure = client.erase(["u2"], wait="purged")
    erased_ids.append("u2")
    cluster.stop()
    for directory in filter(lambda path: path.is_dir(), (tmp_path / "snapshot").iterdir()):
        replace_directory(cluster.data_directory / directory.name, directory)
    check_cluster(records, ["default", "second"])

    with cluster.create_client() as client:
        assert client.get_erasure(erasure.id).matched_records == erasure.matched_records == 5
        client.delete_ensemble("default")
    wait_until(lambda: not list(cluster.data_directory.glob("node-*/objects/shard-?/*")))
    assert restore_without_metadata()["record_count"] == len(remove_users(records, erased_ids))
    check_cluster(records, ["second"])

    # Only a backup from before the second ensemble has any records. Its deleted ensemble only supplies them.
    delete_objects()
    result = run_restore(cluster, tmp_path / "first-backup", "--discard-unread")
    # The restore has filled the promoted ensemble, so the first erasure after the start counts every record.
    assert result["record_count"] == len(remove_users(RECORDS, erased_ids))
    cluster.start()
    with cluster.create_client() as client:
        expected_count = len(RECORDS) - len(remove_users(RECORDS, ["u3"]))
        assert client.erase(["u3"], wait="retrained").matched_records == expected_count > 0
    erased_ids.append("u3")
    cluster.stop()
    check_cluster(RECORDS, ["default", "second"], lost_disk_count=3)

    # Without any copy of the catalog, the segments of the second ensemble are kept as unread.
    cluster.stop()
    for path in cluster.data_directory.glob("node-*/ensembles.json"):
        path.unlink()
    assert restore_without_metadata()["unread_keys"]
