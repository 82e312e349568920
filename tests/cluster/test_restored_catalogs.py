"""Restores whose backup and disks have different ensembles."""

from tests.cluster.test_recovery_report import roll_back_disks, take_snapshot
from tests.support.disks import create_canary, find_canary
from tests.support.ensembles import build_ensemble
from tests.support.restores import run_backup, run_restore
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until


def create_canaries(prefix, count):
    return [create_canary(f"{prefix}{index}") for index in range(count)]


def replace_ensemble(cluster, client, old_name, new_name, shard_count):
    client.wait_until_settled(WAIT_SECONDS)
    old_paths = list(cluster.data_directory.glob("node-*/objects/shard-*/*"))
    build_ensemble(client, new_name, {"ensemble": {"shard_count": shard_count}, "model": {"name": "logistic"}})
    client.promote_ensemble(new_name)
    client.delete_ensemble(old_name)
    wait_until(lambda: not any(path.exists() for path in old_paths))


def test_backup_directly_after_a_restore_has_the_records_of_an_undeleted_ensemble(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    take_snapshot(cluster, tmp_path / "snapshot")
    with cluster.create_client() as client:
        client.ingest(create_canaries("early", 30))
        replace_ensemble(cluster, client, "default", "next", shard_count=2)
    run_backup(cluster, tmp_path / "first-backup")
    roll_back_disks(cluster, tmp_path / "snapshot")
    with cluster.create_client() as client:
        client.ingest(create_canaries("late", 10))
        client.wait_until_settled(WAIT_SECONDS)
    wait_until(lambda: not list(cluster.data_directory.glob("node-0/objects/*batches/*")))
    cluster.stop()
    result = run_restore(cluster, tmp_path / "first-backup", "--allow-lost-ledger")
    assert (result["report"]["undeleted_ensembles"], result["record_count"]) == (["default"], 40)
    cluster.start()
    assert run_backup(cluster, tmp_path / "second-backup")["record_count"] == 40


def test_backup_is_merged_with_an_ensemble_that_was_created_after_a_rollback(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    take_snapshot(cluster, tmp_path / "snapshot")
    with cluster.create_client() as client:
        client.ingest(create_canaries("early", 30))
        replace_ensemble(cluster, client, "default", "next", shard_count=5)
    run_backup(cluster, tmp_path / "backup")
    roll_back_disks(cluster, tmp_path / "snapshot")
    with cluster.create_client() as client:
        client.ingest(create_canaries("late", 30))
        replace_ensemble(cluster, client, "default", "next", shard_count=2)
    cluster.stop()
    assert run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger")["record_count"] == 60
    cluster.start()
    with cluster.create_client() as client:
        assert client.erase(["early29", "late29"], wait="purged").matched_records == 2
    assert find_canary(cluster.data_directory, "early29") + find_canary(cluster.data_directory, "late29") == []
