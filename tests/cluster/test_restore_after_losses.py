"""I9 on real processes: restores after the loss of metadata, ledgers or disks, and a copy."""

import contextlib
import shutil
import signal
import sqlite3
import subprocess
import sys

from expunge.cluster.temporary import TemporaryCluster
from expunge.data.objects.segments import open_segment
from tests.cluster.test_restore import CRASHING_COMMAND
from tests.support.commands import get_json_output
from tests.support.disks import (
    create_canary,
    declare_disks_destroyed,
    find_canary,
    list_metadata_directories,
    read_files,
    replace_directory,
)
from tests.support.restores import (
    RECORDS,
    check_cluster,
    delete_archive,
    delete_ledger_items,
    get_archive_directory,
    run_backup,
    run_nodes,
    run_restore,
    start_etcd,
    start_with_backup,
    write_cluster_config,
)
from tests.support.system import SHARD_COUNT, create_config, get_shard_index, remove_users
from tests.support.waiting import WAIT_SECONDS, wait_until


def restore_from_disks(cluster, *flags, expected_status=0):
    arguments = ["restore", "--from-disks", "--data-directory", cluster.data_directory, *flags]
    return get_json_output(*arguments, expected_status=expected_status)


def kill_cluster(cluster):
    cluster.supervisor.send_signal(signal.SIGSTOP)
    cluster.signal_processes(signal.SIGKILL)
    cluster.supervisor.kill()
    cluster.stop()


def test_lost_metadata_is_rebuilt_from_the_disks(start_cluster):
    cluster = start_cluster(create_config())
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        purged = client.erase(["u0"], wait="purged")
        old_version = client.wait_until_settled(WAIT_SECONDS).version
    # With this model, the erasure stays unfinished and the new record stays in its batch.
    cluster.config_text = create_config(min_slice_seconds=600)
    cluster.start()
    records = [*RECORDS, create_canary("late")]
    with cluster.create_client() as client:
        acknowledged = client.erase(["u1"])
        client.ingest(records[-1:])
    kill_cluster(cluster)
    for directory in list_metadata_directories(cluster):
        shutil.rmtree(directory)

    result = restore_from_disks(cluster)
    assert result["record_count"] == len(remove_users(records, ["u0", "u1"])) and result["version"] > old_version
    assert (result["missing_keys"], result["unread_keys"], result["dropped_shards"]) == ([], [], SHARD_COUNT)
    cluster.config_text = create_config()
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, records, ["u0", "u1"])
        assert client.get_erasure(purged.id).info == purged.info
        # The lost metadata may have held the results of a job that removed more records, so the count is unknown.
        restored = client.get_erasure(acknowledged.id)
        assert (restored.state, restored.matched_records) == ("purged", None)
    assert find_canary(cluster.data_directory, "u0") == find_canary(cluster.data_directory, "u1") == []


def test_one_surviving_disk_keeps_its_records_and_a_damaged_segment_blocks_purges(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", metadata="etcd")
    records = [*RECORDS, create_canary("late", 7)]
    with cluster.create_client() as client:
        client.ingest([records[-1], create_canary("damaged", 8)])
        client.erase(["u0"], wait="purged")
        client.wait_until_settled(WAIT_SECONDS)
    survivor = cluster.data_directory / "node-2"
    for user_id in ("late", "damaged"):
        wait_until(
            lambda user_id=user_id: ["segment" in path.name for path in find_canary(survivor, user_id)] == [True]
        )
    cluster.stop()
    for name in ("node-0", "node-1"):
        shutil.rmtree(cluster.data_directory / name)
    (path,) = find_canary(survivor, "damaged")
    path.write_bytes(path.read_bytes()[:-8])
    # Any start lets the empty ledgers copy the survivor's, after which the flag must still be required.
    arguments = ["restore", "--from-disks", "--allow-lost-ledger", "--data-directory", cluster.data_directory]
    crash_point = "expunge.cluster.backup.restoration:Restoration._check_specifications"
    assert subprocess.run([sys.executable, "-c", CRASHING_COMMAND, crash_point, *arguments]).returncode == 9
    assert "has lost its ledger" in restore_from_disks(cluster, expected_status=1)["error"]

    result = run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger")
    assert result["unread_keys"] == result["missing_keys"] == [f"{path.parent.name}/{path.name}"]
    assert list(survivor.glob("etcd.replaced-*/member"))
    cluster.start()
    with cluster.create_client() as client:
        declare_disks_destroyed(client, 2)
        check_cluster(client, records, ["u0"])
        erasure = client.erase(["damaged"], wait="retrained")
        wait_until(lambda: client.get_status().purge_blocking_nodes == ["node-2"])
        assert client.get_erasure(erasure.id).state == "retrained" and path.exists()
    cluster.stop()
    assert restore_from_disks(cluster)["unread_keys"] == result["unread_keys"]
    assert restore_from_disks(cluster, "--discard-unread")["unread_keys"] == []
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, records, ["u0", "damaged"])
    assert find_canary(cluster.data_directory, "damaged") == []


def test_disk_that_was_absent_keeps_its_records_until_a_restore_merges_them(tmp_path):
    names = ["a", "b", "c"]
    command = ["restore", "--from-disks", "--config", tmp_path / "cluster.toml", "--data-directory", tmp_path / "b"]
    records = [*RECORDS, create_canary("late", 7)]
    with contextlib.ExitStack() as resources:
        write_cluster_config(tmp_path, names, resources)
        get_json_output("init-secrets", "--output", tmp_path / "secrets.json")
        with run_nodes(tmp_path, names) as client:
            client.ingest(records)
            client.wait_until_settled(WAIT_SECONDS)
            wait_until(lambda: ["segment" in path.name for path in find_canary(tmp_path, "late")] == [True] * 3)
        for path in find_canary(tmp_path / "a", "late") + find_canary(tmp_path / "b", "late"):
            read_count = len(records) - open_segment(path.read_bytes()).row_count
            path.unlink()
        with run_nodes(tmp_path, names[:2], "--restore"):
            result = get_json_output(*command)
        assert (result["record_count"], result["unread_nodes"], len(result["missing_keys"])) == (read_count, ["c"], 1)
        with run_nodes(tmp_path, names) as client:
            erasure = client.erase(["u0"], wait="retrained")
            wait_until(lambda: client.get_status().purge_blocking_nodes == ["c"])
            wait_until(lambda: not list(tmp_path.glob("c/c/objects/*/?-manifest")))  # The store has swept.
            assert client.get_erasure(erasure.id).state == "retrained" and find_canary(tmp_path / "c", "late")
        with run_nodes(tmp_path, names, "--restore"):
            assert get_json_output(*command)["unread_nodes"] == []
        with run_nodes(tmp_path, names) as client:
            check_cluster(client, records, ["u0"])
    assert find_canary(tmp_path, "u0") == []


def test_fork_of_the_ledger_is_merged_with_the_archive(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", node_count=1)
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        first = client.erase(["u0"], wait="purged")
    cluster.stop()
    # The fork needs a rollback that includes the archive, whose later state then returns.
    get_archive_directory(cluster).rename(tmp_path / "archive")
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        second = client.erase(["u1"], wait="purged")
    cluster.stop()

    replace_directory(get_archive_directory(cluster), tmp_path / "archive")
    result = restore_from_disks(cluster)
    assert (result["renumbered_erasure_count"], result["lost_erasure_ids"]) == (1, [])
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, RECORDS, ["u0", "u1"])
        assert {client.get_erasure(erasure.id).first_clean_version for erasure in (first, second)} == {
            result["version"]
        }
        client.erase(["u2"], wait="purged")
    assert find_canary(cluster.data_directory, "u0") == []


def test_erasure_after_a_gap_in_the_ledger_survives_and_the_lost_one_can_be_repeated(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", node_count=1)
    with cluster.create_client() as client:
        lost, later = (client.erase([user_id], wait="purged") for user_id in ("u0", "u1"))
    kill_cluster(cluster)
    delete_ledger_items(cluster, f"entry/{1:020d}/%")
    delete_archive(cluster)
    assert "gap" in run_restore(cluster, tmp_path / "backup", "--skip-archive-check", expected_status=1)["error"]
    result = run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger", "--skip-archive-check")
    assert (result["lost_erasure_ids"], result["renumbered_erasure_count"]) == ([lost.id], 1)
    cluster.start("--skip-archive-check")
    with cluster.create_client() as client:
        first_served_version = client.predict(["word1"]).version
        check_cluster(client, RECORDS, ["u1"])
        # The start that skips the archive begins another epoch.
        assert result["version"] <= client.get_erasure(later.id).first_clean_version <= first_served_version
        repeated = client.erase(["u0"], wait="purged")
        assert repeated.first_clean_version > first_served_version
        client.accept_recovery()
    # The entry after the gap stays in the ledger, and hinders no later backup or restore.
    run_backup(cluster, tmp_path / "later-backup")
    cluster.stop()
    run_restore(cluster, tmp_path / "later-backup")
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, RECORDS, ["u0", "u1"])
        assert client.get_erasure(lost.id).info == repeated.info


def test_locked_metadata_is_not_replaced_and_corrupt_metadata_is_renamed(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", node_count=1)
    cluster.stop()
    ledger_directory = cluster.data_directory / "node-0" / "ledger"
    shutil.copytree(ledger_directory, tmp_path / "old-ledger")
    shutil.copytree(get_archive_directory(cluster), tmp_path / "old-archive")
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["u0"], wait="purged")
    cluster.stop()
    shutil.copytree(ledger_directory, tmp_path / "ledger")
    replace_directory(ledger_directory, tmp_path / "old-ledger")
    replace_directory(get_archive_directory(cluster), tmp_path / "old-archive")
    # Without the manifests, only the metadata shows that the ledger is old.
    shutil.rmtree(cluster.data_directory / "node-0" / "objects")
    path = cluster.data_directory / "metadata" / "metadata.sqlite3"
    for locking_mode in ("EXCLUSIVE", "NORMAL"):
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
            connection.execute(f"PRAGMA locking_mode = {locking_mode}")
            connection.execute("BEGIN EXCLUSIVE")
            assert "locked" in run_restore(cluster, tmp_path / "backup", expected_status=1)["error"]
    assert "lost or rolled back" in run_restore(cluster, tmp_path / "backup", expected_status=1)["error"]

    replace_directory(ledger_directory, tmp_path / "ledger")
    path.write_bytes(b"not a database" * 100)
    assert run_restore(cluster, tmp_path / "backup")["record_count"] == len(remove_users(RECORDS, ["u0"]))
    assert list(cluster.data_directory.glob("metadata.replaced-*/metadata.sqlite3"))


def test_copy_beside_the_running_cluster_leaves_it_unchanged(start_cluster, tmp_path):
    with contextlib.ExitStack() as resources:
        archive_setting = f'[cluster]\nledger_archive = "{tmp_path / "archive"}"\n'
        settings = f"{archive_setting}etcd_endpoints = [{start_etcd(tmp_path / 'etcd', resources)!r}]\n"
        cluster = start_cluster(create_config(extra=settings), metadata="etcd")
        resources.callback(cluster.stop)
        client = resources.enter_context(cluster.create_client())
        client.ingest(RECORDS)
        run_backup(cluster, tmp_path / "backup")
        client.erase(["u0"], wait="purged")
        version = client.wait_until_settled(WAIT_SECONDS).version

        copy = TemporaryCluster(tmp_path / "copy", archive_setting, node_count=1)
        resources.callback(copy.close)
        flags = ["--allow-lost-ledger", "--copy", "--nodes", 1, "--base-port", copy.base_port]
        assert "secrets.json" in run_restore(copy, tmp_path / "backup", *flags, expected_status=1)["error"]
        copy.data_directory.mkdir()
        shutil.copy(cluster.data_directory / "secrets.json", copy.data_directory)
        original_config = ["--config", cluster.data_directory / "config.toml"]
        error = run_restore(copy, tmp_path / "backup", *flags, *original_config, expected_status=1)["error"]
        assert "another etcd_prefix" in error
        (tmp_path / "copy.toml").write_text(archive_setting)
        run_restore(copy, tmp_path / "backup", *flags, "--config", tmp_path / "copy.toml")
        copy.start()
        with copy.create_client() as copy_client:
            copy_client.erase(["u1"], wait="purged")
            check_cluster(copy_client, RECORDS, ["u0", "u1"])
        assert client.get_status().version == version
        check_cluster(client, RECORDS, ["u0"])


def test_old_disk_without_records_keeps_no_checkpoint_of_a_purged_erasure(start_cluster, tmp_path):
    """Without a ledger or metadata, nothing shows that the only disk predates the purge."""
    cluster = start_with_backup(start_cluster, tmp_path / "backup", node_count=1)
    objects_directory = cluster.data_directory / "node-0" / "objects"
    shard_directory = objects_directory / f"shard-{get_shard_index('u0')}"
    wait_until(lambda: list(shard_directory.glob("[0-9]*-checkpoint*")) and list(shard_directory.glob("[0-9]*-model")))
    tainted_files = read_files(shard_directory, "[0-9]*-checkpoint*") | read_files(shard_directory, "[0-9]*-model")
    with cluster.create_client() as client:
        erasure = client.erase(["u0"], wait="purged")
    cluster.stop()
    for name in ("node-0", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    shard_directory.mkdir(parents=True)
    for path, data in tainted_files.items():
        path.write_bytes(data)

    run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger")
    assert not any(path.exists() for path in tainted_files)
    cluster.start()
    with cluster.create_client() as client:
        assert client.get_erasure(erasure.id).info == erasure.info
        check_cluster(client, RECORDS, ["u0"])
