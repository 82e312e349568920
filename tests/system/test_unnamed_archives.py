"""Starts and restores beside archives that their disks and backups do not name, on real processes."""

import re
import shutil

from tests.support.commands import get_json_output, run_expunge
from tests.support.restores import convert_to_cluster_without_archive
from tests.support.system import create_config
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import count_suppressed_records
from tests.system.test_ledger_archive_checks import purge_user_without_records
from tests.system.test_ledger_archive_recovery import create_archive_config, list_problem_codes

ARCHIVE_ID_PATTERN = r"[0-9a-f]{16}-\d+"


def restore_backup(cluster, data_directory, *flags):
    """Restore the backup of `cluster` into an emptied `data_directory`, on the ports that `cluster` has reserved."""
    shutil.rmtree(data_directory, ignore_errors=True)
    data_directory.mkdir()
    shutil.copy(cluster.data_directory / "secrets.json", data_directory)
    return run_expunge(
        *("restore", "--backup", data_directory.with_name("backup"), "--allow-lost-ledger", "--nodes", 1, *flags),
        *("--data-directory", data_directory, "--config", cluster.data_directory / "config.toml"),
        *("--base-port", cluster.base_port),
    )


def test_older_disks_at_another_path_serve_nothing_until_they_have_the_later_erasures(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    purge_user_without_records(cluster, "u0")
    convert_to_cluster_without_archive(cluster)
    shutil.copytree(cluster.data_directory, tmp_path / "cluster-1")
    cluster.config_text = create_archive_config(tmp_path / "archive")
    cluster.start()
    purge_user_without_records(cluster, "u1")
    cluster.stop()
    (owner_path,) = (tmp_path / "archive").glob("*/owners/*")
    snapshot = start_cluster(cluster.config_text, node_count=1)
    wait_until(lambda: list_problem_codes(snapshot) in ([], ["archive_unreadable"]))
    assert list_problem_codes(snapshot) == ["archive_unreadable"]
    snapshot.stop()
    arguments = ["restore", "--from-disks", "--data-directory", snapshot.data_directory]
    assert owner_path.name in run_expunge(*arguments).stderr
    get_json_output(*arguments, "--include-archive", owner_path.name)
    snapshot.start()
    assert count_suppressed_records(snapshot, "u1") == 1


def test_restore_asks_about_a_replacement_and_an_earlier_rehearsal_but_not_a_fork(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    purge_user_without_records(cluster, "u0")
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", cluster.data_directory)
    cluster.stop()
    (original_archive,) = (path.parent for path in (tmp_path / "archive").glob("*/*/markers"))
    assert restore_backup(cluster, tmp_path / "cluster-1").returncode == 0
    second = start_cluster(cluster.config_text, node_count=1)
    purge_user_without_records(second, "u1")
    second.stop()

    # The original has not run since, so the second cluster may have replaced it.
    refusal = restore_backup(cluster, tmp_path / "cluster-2")
    assert refusal.returncode == 1
    (archive_id,) = re.findall(ARCHIVE_ID_PATTERN, refusal.stderr)
    assert restore_backup(cluster, tmp_path / "cluster-2", "--include-archive", archive_id).returncode == 0
    third = start_cluster(cluster.config_text, node_count=1)
    assert count_suppressed_records(third, "u1") == 1
    third.stop()

    cluster.start()
    wait_until(lambda: len(list((original_archive / "forks").glob("[!.]*"))) == 2)
    cluster.stop()
    assert restore_backup(cluster, tmp_path / "another-path").returncode == 0
    assert archive_id in restore_backup(cluster, second.data_directory).stderr
    assert restore_backup(cluster, second.data_directory, "--ignore-archive", archive_id).returncode == 0
    second.start()
    assert [count_suppressed_records(second, user_id) for user_id in ("u0", "u1")] == [1, 0]
