"""The stores keep the records that an old, empty or corrupt state does not know, and a restore merges them.

In a cluster of two nodes, each has every record. Of four, node-3 is no member of the quorum, and has LATE_RECORD.
"""

import contextlib
import shutil
import signal
import sqlite3
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import msgspec
import psutil
import pytest

from expunge.formats import get_shard_group
from tests.cluster.test_restore_after_losses import kill_cluster, restore_from_disks
from tests.support.commands import get_json_output
from tests.support.disks import create_canary, declare_disks_destroyed, find_canary, replace_directory
from tests.support.ensembles import build_ensemble, check_ensembles
from tests.support.restores import (
    check_cluster,
    get_archive_directory,
    run_backup,
    run_nodes,
    run_restore,
    write_cluster_config,
)
from tests.support.system import create_config, get_shard_index, remove_users, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import RECORDS, create_archive_config, ingest_records, list_problem_codes

MEMBER_NAMES = ["node-0", "node-1", "node-2"]
LATE_RECORD = create_canary("late")


def ingest_late_record(client, node_directory):
    client.ingest([LATE_RECORD])
    client.wait_until_settled(WAIT_SECONDS)
    wait_until(lambda: ["segment" in path.name for path in find_canary(node_directory, "late")] == [True])


def list_temporary_names(directory, names):
    return [name for name in names if name.startswith(".") and name != ".directory_id"]


def count_segment_copies(directory):
    return Counter((path.parent.name, path.name) for path in directory.glob("*/*/objects/*/*-segment*"))


def replace_ensemble(client, old_name, new_name):
    build_ensemble(client, new_name, {"ensemble": {"shard_count": 2}, "model": {"name": "logistic"}})
    client.promote_ensemble(new_name)
    client.delete_ensemble(old_name)


def check_late_record_is_kept(directory, list_codes, expected_code):
    wait_until(lambda: expected_code in list_codes() or not find_canary(directory, "late"))
    assert find_canary(directory, "late")


def restore_and_check(cluster, expected_names, *restore_arguments):
    """Follow the advice of the problem, to a healthy cluster that has every record and finishes a purge."""
    cluster.stop()
    assert restore_from_disks(cluster, *restore_arguments)["unread_keys"] == []
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["u0"]).wait_until("purged", WAIT_SECONDS)
        check_ensembles(client, remove_users([*RECORDS, LATE_RECORD], ["u0"]), expected_names)
        wait_until(lambda: client.get_status().health == "healthy")
    assert not find_canary(cluster.data_directory, "u0")


def open_metadata(directory):
    return contextlib.closing(sqlite3.connect(directory / "metadata" / "metadata.sqlite3", isolation_level=None))


def copy_metadata(cluster, output_directory):
    (output_directory / "metadata").mkdir()
    with open_metadata(cluster.data_directory) as source, open_metadata(output_directory) as destination:
        source.backup(destination)


def test_disk_that_is_older_than_the_metadata_keeps_a_replaced_ensemble(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    node_directory = cluster.data_directory / "node-0"
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        replace_ensemble(client, "default", "second")
        ingest_late_record(client, node_directory)
    cluster.stop()
    shutil.copytree(node_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        replace_ensemble(client, "second", "third")
    cluster.stop()
    replace_directory(node_directory, tmp_path / "snapshot")
    cluster.start()
    check_late_record_is_kept(node_directory, lambda: list_problem_codes(cluster), "unread_data")
    restore_and_check(cluster, ["second", "third"])


@pytest.mark.parametrize(
    ("is_archive_old", "expected_code"),
    [(False, "metadata_rolled_back"), (True, "unread_data")],
    ids=["current archive", "rolled-back archive"],
)
def test_node_that_was_not_rolled_back_keeps_its_later_records(start_cluster, tmp_path, is_archive_old, expected_code):
    cluster = start_cluster(create_config(), node_count=4)
    survivor, rolled_back_names = cluster.data_directory / "node-3", [*MEMBER_NAMES, "metadata"]
    rolled_back_names += [get_archive_directory(cluster).name] * is_archive_old
    ingest_records(cluster)
    pids = cluster.signal_processes(signal.SIGSTOP)
    try:
        wait_until(lambda: all(psutil.Process(pid).status() == psutil.STATUS_STOPPED for pid in pids))
        for name in rolled_back_names:
            shutil.copytree(cluster.data_directory / name, tmp_path / name, ignore=list_temporary_names)
    finally:
        cluster.signal_processes(signal.SIGCONT)
    with cluster.create_client() as client:
        ingest_late_record(client, survivor)
        if not is_archive_old:
            client.erase(["u0"], wait="purged")  # The archive is then known to be ahead of the snapshot.
    cluster.stop()
    for name in rolled_back_names:
        replace_directory(cluster.data_directory / name, tmp_path / name)
    cluster.start()
    check_late_record_is_kept(survivor, lambda: list_problem_codes(cluster), expected_code)
    restore_and_check(cluster, ["default"])


def stop_processes(cluster, node=None, role=None):
    pids = cluster.signal_processes(signal.SIGSTOP, node, role)
    wait_until(lambda: all(psutil.Process(pid).status() == psutil.STATUS_STOPPED for pid in pids))


def test_recovery_commits_the_batch_of_an_ingest_that_was_open_at_the_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=2)
    rolled_back_names = ["node-0", "node-1/ledger", "metadata"]
    ingest_records(cluster)
    # An ingest that the client has repeated counts as two changes.
    change_path = max(wait_until(lambda: list(tmp_path.glob("archive/*/*/changes/[1-9]"))))
    # No job leaves a later object on node-1, and the ingest stays open until that node has the second copy.
    stop_processes(cluster, role="trainer")
    stop_processes(cluster, "node-1", "store")
    description = cluster.read_description()
    # The SDK would send a second copy of the slow request, which could open after the snapshot.
    body = msgspec.json.encode({"records": [LATE_RECORD]})
    with ThreadPoolExecutor() as executor:
        ingest = executor.submit(
            send_request, description.gateway_urls[0], "POST", "/v1/records", description.token, body
        )
        wait_until(lambda: find_canary(cluster.data_directory / "node-0", "late"))
        copy_metadata(cluster, tmp_path)
        stop_processes(cluster, "node-0")
        for name in rolled_back_names[:2]:
            shutil.copytree(cluster.data_directory / name, tmp_path / name, ignore=list_temporary_names)
        for role in ("store", "controller", "gateway"):
            cluster.signal_processes(signal.SIGCONT, role=role)
        assert ingest.result().status == 200
    wait_until(lambda: not change_path.exists())
    kill_cluster(cluster)
    for path in find_canary(tmp_path / "node-0", "late"):
        path.unlink()  # The snapshot precedes the first copy.
    for name in rolled_back_names:
        replace_directory(cluster.data_directory / name, tmp_path / name)
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["u0"]).wait_until("purged", WAIT_SECONDS)
        check_ensembles(client, remove_users([*RECORDS, LATE_RECORD], ["u0"]), ["default"])


def test_node_that_starts_after_a_recovery_from_empty_disks_keeps_its_records(tmp_path):
    names, survivor = [*MEMBER_NAMES, "node-3"], tmp_path / "node-3"
    with contextlib.ExitStack() as resources:
        write_cluster_config(tmp_path, names, resources)
        get_json_output("init-secrets", "--output", tmp_path / "secrets.json")
        with run_nodes(tmp_path, names) as client:
            client.ingest(RECORDS)
            ingest_late_record(client, survivor)
            client.erase(["u0"], wait="purged")
            wait_until(lambda: set(count_segment_copies(tmp_path).values()) == {3})
        groups = {path.parent.name for path in survivor.glob("*/objects/*/*-segment*")}
        records = [record for record in RECORDS if get_shard_group(get_shard_index(record["user_id"])) in groups]
        for name in MEMBER_NAMES:
            shutil.rmtree(tmp_path / name)
        with run_nodes(tmp_path, MEMBER_NAMES) as client:

            def list_codes():
                return [problem.code for problem in client.get_status().problems]

            wait_until(lambda: "recovery_unaccepted" in list_codes())
            with run_nodes(tmp_path, [survivor.name]):
                check_late_record_is_kept(survivor, list_codes, "unread_data")
        with run_nodes(tmp_path, names, "--restore"):
            get_json_output(
                "restore", "--from-disks", "--config", tmp_path / "cluster.toml", "--data-directory", survivor
            )
        with run_nodes(tmp_path, names) as client:
            client.erase(["u1"])
            wait_until(lambda: all(node.has_reported for node in client.get_status().nodes))
            declare_disks_destroyed(client, len(MEMBER_NAMES))
            check_cluster(client, [*records, LATE_RECORD], ["u0", "u1"])
            wait_until(lambda: client.get_status().health == "healthy")
    assert not find_canary(tmp_path, "u1")


def test_restore_merges_the_unread_data_of_an_ensemble_that_was_replaced_since(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=2)
    survivor = cluster.data_directory / "node-1"
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        replace_ensemble(client, "default", "second")
        run_backup(cluster, tmp_path / "backup")
        ingest_late_record(client, survivor)
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "node-0")
    survivor.rename(tmp_path / "unmounted")
    run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger", "--replace")
    replace_directory(survivor, tmp_path / "unmounted")
    cluster.start()
    with cluster.create_client() as client:
        declare_disks_destroyed(client, 2)  # The lost disk of node-0, and the mount point of node-1.
        replace_ensemble(client, "second", "third")
    wait_until(
        lambda: not any("second" in path.read_text() for path in cluster.data_directory.glob("*/ensembles.json"))
    )
    cluster.stop()
    # Without the specification, as after release 0.3.0 has deleted the ensemble, the segments stay unread.
    specifications = {path: path.read_bytes() for path in cluster.data_directory.glob("*/deleted-ensembles.json")}
    for path in specifications:
        path.unlink()
    (segment_path,) = find_canary(survivor, "late")
    assert f"{segment_path.parent.name}/{segment_path.name}" in restore_from_disks(cluster)["unread_keys"]
    for path, data in specifications.items():
        path.write_bytes(data)
    restore_and_check(cluster, ["second", "third"])


def test_corrupt_control_log_is_refused_and_restored(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    node_directory = cluster.data_directory / "node-0"
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        ingest_late_record(client, node_directory)
    cluster.stop()
    with open_metadata(cluster.data_directory) as connection:
        for key, value in connection.execute("SELECT * FROM entries WHERE key LIKE 'control/log/%'").fetchall():
            connection.execute("REPLACE INTO entries VALUES (?, ?)", (key, value.replace(b"shard-", b"rhard-")))
    cluster.start()
    check_late_record_is_kept(node_directory, lambda: list_problem_codes(cluster), "metadata_rolled_back")
    restore_and_check(cluster, ["default"])


@pytest.mark.parametrize("commit_number", [b"w1", b"01"])
def test_invalid_commit_number_is_refused_and_restored(start_cluster, commit_number):
    cluster = start_cluster(create_config(), node_count=1)
    node_directory = cluster.data_directory / "node-0"
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        ingest_late_record(client, node_directory)
    cluster.stop()
    with open_metadata(cluster.data_directory) as connection:
        connection.execute("REPLACE INTO entries VALUES ('control/commit', ?)", (commit_number,))
    cluster.start()
    check_late_record_is_kept(node_directory, lambda: list_problem_codes(cluster), "metadata_rolled_back")
    restore_and_check(cluster, ["default"], "--replace-metadata")


def test_rollback_of_the_metadata_to_just_before_an_acknowledged_ingest_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    ingest_records(cluster)
    # The archive is copied first, so that it is not ahead of the metadata.
    pids = cluster.signal_processes(signal.SIGSTOP, role="controller")
    wait_until(lambda: all(psutil.Process(pid).status() == psutil.STATUS_STOPPED for pid in pids))
    shutil.copytree(get_archive_directory(cluster), tmp_path / "archive")
    cluster.signal_processes(signal.SIGCONT, role="controller")
    copy_metadata(cluster, tmp_path)
    with cluster.create_client() as client:
        client.ingest([LATE_RECORD])
        kill_cluster(cluster)
    replace_directory(get_archive_directory(cluster), tmp_path / "archive")
    replace_directory(cluster.data_directory / "metadata", tmp_path / "metadata")
    cluster.start()
    check_late_record_is_kept(cluster.data_directory, lambda: list_problem_codes(cluster), "metadata_rolled_back")
    restore_and_check(cluster, ["default"])
