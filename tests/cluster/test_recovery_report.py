"""A recovery changes nothing needlessly, and reports what it has lost until an operator has seen that."""

import contextlib
import shutil
import signal
import subprocess
import sys
from datetime import UTC, datetime, timedelta

from tests.cluster.test_restore import CRASHING_COMMAND
from tests.cluster.test_restore_after_losses import kill_cluster, restore_from_disks
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import (
    create_canary,
    declare_disks_destroyed,
    find_canary,
    replace_directory,
)
from tests.support.ensembles import build_ensemble, check_ensembles
from tests.support.restores import (
    RECORDS,
    check_cluster,
    delete_archive,
    run_backup,
    run_nodes,
    run_restore,
    start_with_backup,
    write_cluster_config,
)
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until

# Some of its shards get no record.
SPARSE_CONFIG = {"ensemble": {"shard_count": 12}, "model": {"name": "logistic"}}


def create_archive_config(tmp_path):
    return f'[serving]\nlease_seconds = 2\n[cluster]\nledger_archive = "{tmp_path / "archive"}"\n'


def list_problem_codes(client):
    return [problem.code for problem in client.get_status().problems]


def take_snapshot(cluster, directory):
    cluster.stop()
    shutil.copytree(cluster.data_directory, directory)
    cluster.start()


def roll_back_disks(cluster, directory):
    cluster.stop()
    replace_directory(cluster.data_directory, directory)
    cluster.start()


def test_restore_never_promotes_a_deleted_ensemble(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    old_records = [create_canary(f"u{index}", 0) for index in range(5)]
    records = old_records + [create_canary(f"u{index}", day) for index in range(5) for day in range(1, 4)]
    with cluster.create_client() as client:
        client.ingest(old_records)
        client.wait_until_settled(WAIT_SECONDS)
        run_backup(cluster, tmp_path / "backup")
        build_ensemble(client, "second", SPARSE_CONFIG)
        client.promote_ensemble("second")
        client.delete_ensemble("default")
        client.ingest(records)
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    for _ in range(2):
        assert run_restore(cluster, tmp_path / "backup")["record_count"] == len(records)
    cluster.start()
    with cluster.create_client() as client:
        check_ensembles(client, records, ["second"])
    cluster.stop()

    result = run_restore(cluster, tmp_path / "backup", "--discard-newer-records")
    report = result["report"]
    assert result["record_count"] == len(old_records)
    assert (report["ensemble"], report["undeleted_ensembles"]) == ("second", ["default"])
    cluster.start()
    # An erasure list is checked against the stored records, which have not yet been copied to `second`.
    cluster.signal_processes(signal.SIGSTOP, role="trainer")
    arguments = ["--file", "-", "--wait", "acknowledged", "--data-directory", cluster.data_directory]
    assert get_json_output("erase", *arguments, stdin="@ann:example.org\n", expected_status=3)["has_match"] is False
    cluster.signal_processes(signal.SIGCONT, role="trainer")
    with cluster.create_client() as client:
        check_ensembles(client, old_records, ["default", "second"])
        assert client.get_status().ensemble == "second" and "recovery_unaccepted" not in list_problem_codes(client)


def test_start_on_empty_disks_is_unhealthy_and_a_restore_corrects_the_receipts_of_that_time(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", create_archive_config(tmp_path), node_count=1)
    cluster.stop()
    for name in ("node-0", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    cluster.start()
    with cluster.create_client() as client:
        early_erasure = client.erase(["unknown"], wait="retrained")
        # The disk may only be unmounted.
        assert "unswept_directory" in list_problem_codes(client)
        wait_until(lambda: client.get_status().purge_blocking_nodes == ["node-0"])
        declare_disks_destroyed(client)
        early_erasure.wait_until("purged", WAIT_SECONDS)
        erasure = client.erase(["u0"]).wait_until("purged", WAIT_SECONDS)
    assert (early_erasure.matched_records, erasure.matched_records) == (None, 0)
    result = run_expunge("status", "--wait-healthy", "--wait-seconds", 0, "--data-directory", cluster.data_directory)
    assert result.returncode == 1 and "since an unknown time are lost" in result.stderr
    cluster.stop()

    run_restore(cluster, tmp_path / "backup")
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, RECORDS, ["u0"])
        restored = client.get_erasure(erasure.id)
        assert (restored.state, restored.matched_records) == ("purged", None)
        assert restored.first_clean_version == erasure.first_clean_version
        assert "recovery_unaccepted" not in list_problem_codes(client)


def test_rollback_reports_whether_it_is_known_to_have_lost_changes(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", create_archive_config(tmp_path), node_count=1)
    take_snapshot(cluster, tmp_path / "snapshot")
    snapshot_time = datetime.now(UTC)
    with cluster.create_client() as client:
        client.erase(["u0"], wait="purged")
    roll_back_disks(cluster, tmp_path / "snapshot")
    with cluster.create_client() as client:
        assert "recovery_unaccepted" in list_problem_codes(client)
        report = client.accept_recovery()
        assert report.changes_lost_since is None and report.changes_unknown_since < snapshot_time
        client.ingest([create_canary("late")])
        client.erase(["u1"], wait="purged")
        run_backup(cluster, tmp_path / "newer-backup")

    roll_back_disks(cluster, tmp_path / "snapshot")
    for _ in range(2):
        with cluster.create_client() as client:
            assert "recovery_unaccepted" in list_problem_codes(client)
        cluster.start()
    report = get_json_output("accept-recovery", "--data-directory", cluster.data_directory)["report"]
    lost_since = datetime.fromisoformat(report["changes_lost_since"])
    assert snapshot_time - timedelta(minutes=10) < lost_since < snapshot_time
    with cluster.create_client() as client:
        assert "recovery_unaccepted" not in list_problem_codes(client)
    cluster.stop()

    # The ledger has lost the marker of this backup, and the recovery has dealt with that.
    run_restore(cluster, tmp_path / "newer-backup")
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, [*RECORDS, create_canary("late")], ["u0", "u1"])


def test_repeated_restore_reports_a_lost_erasure_until_it_is_sent_again(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", node_count=1)
    # With this model, the wave stays queued.
    cluster.config_text = create_config(min_slice_seconds=600)
    cluster.start()
    user_ids = [f"u{index}" for index in range(40)]
    with cluster.create_client() as client:
        erasure = client.erase(user_ids, wait="queued")
    kill_cluster(cluster)
    shutil.rmtree(cluster.data_directory / "node-0" / "ledger")
    delete_archive(cluster)
    for _ in range(2):
        result = restore_from_disks(cluster, "--allow-lost-ledger", "--skip-archive-check")
        assert result["lost_erasure_ids"] == [erasure.id]

    cluster.config_text = create_config()
    cluster.start()
    with cluster.create_client() as client:
        assert "recovery_unaccepted" not in list_problem_codes(client)
        client.erase(user_ids, wait="queued")
    cluster.stop()
    assert restore_from_disks(cluster)["lost_erasure_ids"] == []


def test_restore_that_is_killed_before_its_report_leaves_a_health_problem(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", node_count=1)
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "node-0" / "objects")
    arguments = ["restore", "--backup", tmp_path / "backup", "--data-directory", cluster.data_directory]
    crash_point = "expunge.cli.commands.restore.print_result"
    assert subprocess.run([sys.executable, "-c", CRASHING_COMMAND, crash_point, *arguments]).returncode == 9
    cluster.start()
    with cluster.create_client() as client:
        wait_until(lambda: "recovery_unaccepted" in list_problem_codes(client))
        assert client.accept_recovery().missing_keys


def test_restore_takes_omitted_settings_from_the_disks_of_several_machines(tmp_path):
    names, config_path = ["a"], tmp_path / "cluster.toml"
    with contextlib.ExitStack() as resources:
        write_cluster_config(tmp_path, names, resources)
        get_json_output("init-secrets", "--output", tmp_path / "secrets.json")
        # The cluster is founded with the default of release 0.1.0, which its configuration then omits.
        config_text = config_path.read_text()
        config_path.write_text(config_text.replace("[ensemble]\n", '[ensemble]\nuser_id_type = "string"\n'))
        with run_nodes(tmp_path, names) as client:
            client.ingest(RECORDS)
        config_path.write_text(config_text)
        with run_nodes(tmp_path, names, "--restore"):
            get_json_output("restore", "--from-disks", "--config", config_path, "--data-directory", tmp_path / "absent")
        with run_nodes(tmp_path, names) as client:
            assert client.wait_until_settled(WAIT_SECONDS).record_count == len(RECORDS)


def lose_cluster_after_erasure(start_cluster, tmp_path):
    """Return the stopped cluster. Its erasure of u0 and one ingest are later than its backup."""
    cluster = start_with_backup(start_cluster, tmp_path / "backup", create_archive_config(tmp_path), node_count=1)
    with cluster.create_client() as client:
        client.ingest([create_canary("late")])
        client.erase(["u0"], wait="purged")
    cluster.stop()
    for name in ("node-0", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    return cluster


def test_restore_of_a_lost_cluster_needs_the_archive_that_the_backup_names(start_cluster, tmp_path):
    cluster, new_directory = lose_cluster_after_erasure(start_cluster, tmp_path), tmp_path / "replacement"
    new_directory.mkdir()
    shutil.copy(cluster.data_directory / "secrets.json", new_directory)
    # The documented command has no --config, so only the backup says where the archive is.
    arguments = [
        "restore",
        "--backup",
        tmp_path / "backup",
        "--allow-lost-ledger",
        "--replace",
        "--base-port",
        cluster.base_port,
    ]
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    for directory in (cluster.data_directory, new_directory):
        result = get_json_output(*arguments, "--nodes", 1, "--data-directory", directory, expected_status=1)
        assert "--skip-archive-check" in result["error"] and not find_canary(directory, "u0")
    result = run_expunge(
        *arguments, "--data-directory", cluster.data_directory, "--skip-archive-check", "--original-stopped"
    )
    assert result.returncode == 0 and "A ledger archive could not be read" in result.stdout

    shutil.rmtree(tmp_path / "archive")  # The replacement has claimed a new archive, which the mount covers.
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    assert get_json_output(*arguments, "--nodes", 1, "--data-directory", new_directory)["erasure_sequence"] == 1
    assert find_canary(new_directory, "u1") and not find_canary(new_directory, "u0")


def test_restore_reports_lost_ingests_after_an_interrupted_attempt(start_cluster, tmp_path):
    cluster = lose_cluster_after_erasure(start_cluster, tmp_path)
    arguments = ["restore", "--backup", tmp_path / "backup", "--data-directory", cluster.data_directory]
    command = [sys.executable, "-c", CRASHING_COMMAND, "expunge.storage.metadata.commit_log:CommitLog.replace_state"]
    assert subprocess.run([*command, *arguments, "--allow-lost-ledger", "--replace"]).returncode == 9
    assert run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger")["report"]["changes_lost_since"]


def test_backup_is_restored_after_its_archive_was_moved_and_deleted(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", create_archive_config(tmp_path), node_count=1)
    cluster.config_text = create_config(extra=create_archive_config(tmp_path / "new"))
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["u0"], wait="purged")
    cluster.stop()
    shutil.rmtree(tmp_path / "archive")
    result = run_restore(cluster, tmp_path / "backup")
    assert result["erasure_sequence"] == 1 and not result["report"]["has_unread_archive"]


def test_backup_shows_a_rollback_that_an_earlier_restore_could_not_see(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
    take_snapshot(cluster, tmp_path / "snapshot")
    run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    restore_from_disks(cluster)
    assert "no record of this backup" in run_restore(cluster, tmp_path / "backup", expected_status=1)["error"]


def test_backup_is_restored_into_a_cluster_that_started_on_empty_disks_with_other_defaults(start_cluster, tmp_path):
    # Like a cluster of an earlier release, this one was founded with a value that is not today's default.
    config_text = create_config(extra=create_archive_config(tmp_path))
    cluster = start_cluster(config_text.replace("[ensemble]\n", '[ensemble]\naggregation = "majority_vote"\n'), 1)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        run_backup(cluster, tmp_path / "backup")
        client.erase(["u0"], wait="purged")
    cluster.stop()
    for path in cluster.data_directory.iterdir():
        if path.name != "secrets.json":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.config_text = config_text
    cluster.start()
    with cluster.create_client() as client:
        declare_disks_destroyed(client)
        client.erase(["u1"], wait="purged")
    cluster.stop()
    run_restore(cluster, tmp_path / "backup")
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, RECORDS, ["u0", "u1"])
        assert client.list_ensembles()[0].specification.ensemble.aggregation == "majority_vote"
