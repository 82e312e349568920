"""A rehearsal or a copy affects neither its original nor the original's replacement."""

import json
import shutil
from contextlib import ExitStack

import pytest

from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.ports import reserve_ports
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import replace_directory
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import count_suppressed_records
from tests.system.test_ledger_archive_checks import purge_user_without_records
from tests.system.test_ledger_archive_recovery import (
    create_archive_config,
    ingest_records,
    list_problem_codes,
    list_refused_archive_ids,
)
from tests.system.test_unnamed_archives import restore_backup


def get_startup_problems(cluster):
    """Return the codes with which the started `cluster` refuses to lead, or an empty set once it has a leader."""
    refusal_codes = {"archive_unreadable", "archive_forked"}

    def read_outcome():
        codes = set(list_problem_codes(cluster))
        return None if codes & {"no_leader", "unavailable"} and not codes & refusal_codes else [codes & refusal_codes]

    return wait_until(read_outcome)[0]


def test_restore_keeps_erasures_of_a_replacement_at_the_path_of_a_rehearsal(start_cluster, tmp_path):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    config_text = create_archive_config(tmp_path / "archive") + f'secrets_file = "{tmp_path / "secrets.json"}"\n'
    (tmp_path / "restore.toml").write_text(config_text)

    def restore_into(name):
        with ExitStack() as resources:
            arguments = ["--backup", tmp_path / "backup", "--allow-lost-ledger", "--config", tmp_path / "restore.toml"]
            arguments += ["--nodes", "1", "--base-port", str(reserve_ports(1, resources))]
            return run_expunge("restore", *arguments, "--data-directory", tmp_path / name)

    original = start_cluster(config_text, node_count=1)
    ingest_records(original)
    (owner_path,) = tmp_path.glob("archive/*/owners/[!.]*")
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", original.data_directory)
    restore_into("cluster-1").check_returncode()
    standby = start_cluster(config_text, node_count=1)
    wait_until(lambda: list(tmp_path.glob(f"archive/*/{owner_path.name}/forks/[!.]*")))
    for cluster in (standby, original):
        cluster.stop()
        shutil.rmtree(cluster.data_directory)
    restore_into("cluster-1").check_returncode()
    standby.start()
    with standby.create_client() as client:
        client.erase(["u1"])
    standby.stop()
    shutil.rmtree(standby.data_directory)
    result = restore_into("cluster-2")
    if not (result.returncode and "--include-archive" in result.stderr):
        result.check_returncode()
        assert count_suppressed_records(start_cluster(config_text, node_count=1), "u1") == 1


@pytest.mark.parametrize("has_last_state", [False, True])
def test_snapshot_of_a_replaced_cluster_waits_for_the_later_erasures(start_cluster, tmp_path, has_last_state):
    original = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    purge_user_without_records(original, "u0")
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", original.data_directory)
    original.stop()
    shutil.copytree(original.data_directory, tmp_path / "snapshot")
    restore_backup(original, tmp_path / "cluster-1").check_returncode()
    if has_last_state:
        shutil.rmtree(original.data_directory)
    else:
        original.start()
        purge_user_without_records(original, "u2")
        original.stop()
    replacement = start_cluster(original.config_text, node_count=1)
    purge_user_without_records(replacement, "u1")
    replacement.stop()
    shutil.rmtree(original.data_directory, ignore_errors=True)
    shutil.copytree(tmp_path / "snapshot", original.data_directory)
    original.start()
    assert get_startup_problems(original) == {"archive_unreadable"}
    original.stop()
    arguments = ["restore", "--from-disks", "--data-directory", original.data_directory]
    (archive_id,) = list_refused_archive_ids(run_expunge(*arguments))
    get_json_output(*arguments, "--include-archive", archive_id)
    original.start()
    assert count_suppressed_records(original, "u1") == 1


def test_original_ignores_a_rehearsal_after_a_restart_and_after_a_rollback(start_cluster, tmp_path):
    original = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    purge_user_without_records(original, "u0")
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", original.data_directory)
    original.stop()
    (owner_path,) = tmp_path.glob("archive/*/owners/[!.]*")
    shutil.copytree(original.data_directory, tmp_path / "snapshot")
    restore_backup(original, tmp_path / "cluster-1").check_returncode()
    rehearsal = start_cluster(original.config_text, node_count=1)
    purge_user_without_records(rehearsal, "u1")
    original.start()
    purge_user_without_records(original, "u2")
    wait_until(lambda: list(tmp_path.glob(f"archive/*/{owner_path.name}/forks/[!.]*")))
    original.stop()
    replace_directory(original.data_directory, tmp_path / "snapshot")
    original.start()
    assert [count_suppressed_records(original, user_id) for user_id in ("u1", "u2")] == [0, 1]
    # An erasure during the original's downtime makes the next rollback ambiguous.
    original.stop()
    purge_user_without_records(rehearsal, "u3")
    replace_directory(original.data_directory, tmp_path / "snapshot")
    original.start()
    assert get_startup_problems(original) == {"archive_unreadable"}
    original.start("--skip-archive-check")
    assert [count_suppressed_records(original, user_id) for user_id in ("u2", "u3")] == [1, 0]


@pytest.mark.parametrize("is_moved", [False, True])
def test_directory_applies_no_erasure_of_its_clone_without_the_flag(start_cluster, tmp_path, is_moved):
    """The second start stands for that of the clone, whose host name the test writes into the owner record."""
    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    purge_user_without_records(cluster, "u0")
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "original")
    cluster.start()
    purge_user_without_records(cluster, "u1")
    cluster.stop()
    (owner_path,) = tmp_path.glob("archive/*/owners/[!.]*")
    owner_path.write_text(json.dumps(json.loads(owner_path.read_text()) | {"host_name": "another-machine"}))
    replace_directory(cluster.data_directory, tmp_path / "original")
    cluster.start()
    assert get_startup_problems(cluster) == {"archive_forked"}
    cluster.stop()
    if not is_moved:
        owner_path.unlink()
        shutil.rmtree(owner_path.parents[1] / owner_path.name)
    cluster.start("--moved" if is_moved else "--skip-archive-check")
    assert [count_suppressed_records(cluster, user_id) for user_id in ("u0", "u1")] == [1, int(is_moved)]
