"""I9 on real processes: `expunge backup` and `expunge restore`."""

import contextlib
import json
import os
import shutil
import signal
import sqlite3
import subprocess
import sys

import pytest

from expunge.errors import RolledBackError, UnavailableError
from expunge.formats import EPOCH_SHIFT
from expunge.recovery.history import SKIPPED_EPOCH_COUNT
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import (
    create_canary,
    declare_disks_destroyed,
    find_canary,
    list_metadata_directories,
    read_files,
    replace_directory,
    wait_until_flushed,
)
from tests.support.restores import (
    OBJECT_PATTERN,
    RECORDS,
    TEXTS,
    check_cluster,
    delete_archive,
    get_archive_directory,
    run_backup,
    run_nodes,
    run_restore,
    start_etcd,
    start_with_backup,
    write_cluster_config,
)
from tests.support.system import (
    SHARD_COUNT,
    SLICE_COUNT,
    create_config,
    get_shard_index,
    remove_users,
    send_request,
)
from tests.support.waiting import WAIT_SECONDS, wait_until


def test_purged_erasure_stays_purged_and_untouched_shards_serve_at_once(start_cluster, metadata, tmp_path):
    backup = tmp_path / "backup"
    cluster = start_with_backup(start_cluster, backup, metadata=metadata)
    assert {path.stat().st_mode & 0o777 for path in backup.iterdir()} == {0o600}
    secrets = json.loads((cluster.data_directory / "secrets.json").read_text())
    assert not any(secrets["tombstone_key"].encode() in data for data in read_files(backup).values())
    shard_index = get_shard_index("u0")
    wait_until_flushed(cluster)
    with cluster.create_client() as client:
        tainted_objects = {
            data
            for path, data in read_files(cluster.data_directory, OBJECT_PATTERN).items()
            if path.parent.name == f"shard-{shard_index}" and ("checkpoint" in path.name or "model" in path.name)
        }
        erasure = client.erase(["u0"], wait="purged")
        client.ingest([create_canary("late")])
        old_version = client.wait_until_settled(WAIT_SECONDS).version
    cluster.stop()

    result = run_restore(cluster, backup, "--discard-newer-records")
    assert (result["voting_shards"], result["dropped_shards"], result["removed_record_count"]) == (3, 1, 7)
    assert find_canary(backup, "u0") and find_canary(cluster.data_directory, "u1")
    assert find_canary(cluster.data_directory, "u0") == []
    assert tainted_objects and not tainted_objects.intersection(
        read_files(cluster.data_directory, OBJECT_PATTERN).values()
    )

    # With this model, no shard could be trained within the test.
    cluster.config_text = create_config(min_slice_seconds=600)
    cluster.start()
    with cluster.create_client() as client:
        prediction = client.predict(TEXTS, timeout_seconds=WAIT_SECONDS)
        assert (prediction.version, prediction.voting_shards) == ((1 << EPOCH_SHIFT) + 1, 3)
        assert client.get_erasure(erasure.id).info == erasure.info
        assert len(client.get_version(old_version).voters) == SHARD_COUNT
    cluster.config_text = create_config()
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, RECORDS, ["u0"])
        assert client.erase(["u0"]).info == erasure.info
        # These users have records in the last two slices only. The backup has no checkpoints, so one job trains all.
        other_index = (shard_index + 1) % SHARD_COUNT
        user_ids = [f"u{index}" for index in range(10, 240, 6) if get_shard_index(f"u{index}") == other_index][:2]
        for user_id, expected_count in zip(user_ids, (SLICE_COUNT, 2), strict=True):
            client.erase([user_id], wait="purged")
            assert client.get_status().shards[other_index].last_trained_slice_count == expected_count
        check_cluster(client, RECORDS, ["u0", *user_ids])
    paths = list(cluster.data_directory.glob(OBJECT_PATTERN))
    assert paths and all(int(path.name.lstrip(".").partition("-")[0]) >> EPOCH_SHIFT == 1 for path in paths)


@pytest.mark.parametrize("damage", ["none", "rollback", "empty"])
def test_unfinished_erasures_complete_after_a_restore(start_cluster, metadata, damage, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "old-backup", metadata=metadata)
    cluster.stop()
    directories = list_metadata_directories(cluster)
    for index, directory in enumerate(directories):
        shutil.copytree(directory, tmp_path / f"metadata-{index}")
    cluster.config_text = create_config(min_slice_seconds=600)
    cluster.start()
    wave_ids, records = [f"u{index}" for index in range(1, 40)], [*RECORDS, create_canary("uncompacted")]
    with cluster.create_client() as client:
        acknowledged = client.erase(["u0"])
        client.ingest(records[-1:])
        run_backup(cluster, tmp_path / "backup")
        queued = client.erase(wave_ids, wait="queued")
        assert (acknowledged.state, queued.state) == ("acknowledged", "queued")
    assert find_canary(tmp_path / "backup", "u0") == []
    cluster.stop()
    cluster.config_text = create_config()

    if damage != "none":
        for index, directory in enumerate(directories):
            replace_directory(directory, tmp_path / f"metadata-{index}" if damage == "rollback" else None)
        old_objects = read_files(cluster.data_directory, OBJECT_PATTERN)
        cluster.start()
        description = cluster.read_description()
        wait_until(
            lambda: (
                "expunge restore"
                in send_request(description.gateway_urls[0], "GET", "/v1/status", description.token).body["error"]
            )
        )
        reply = send_request(
            description.gateway_urls[0], "POST", "/v1/erasures", description.token, {"user_ids": ["u100"]}
        )
        assert (reply.status, reply.body["code"]) == (503, RolledBackError.code)
        with cluster.create_client() as client, pytest.raises(UnavailableError):
            client.predict(TEXTS, timeout_seconds=3)
        cluster.stop()
        assert read_files(cluster.data_directory, OBJECT_PATTERN) == old_objects

    version = run_restore(cluster, tmp_path / "backup")["version"]
    cluster.start()
    with cluster.create_client() as client:
        first, second = (client.get_erasure(erasure.id) for erasure in (acknowledged, queued))
        second.wait_until("acknowledged", WAIT_SECONDS)
        assert (first.acknowledged_at, first.received_at) == (acknowledged.acknowledged_at, acknowledged.received_at)
        assert (first.first_clean_version, second.first_clean_version) == (acknowledged.first_clean_version, version)
        for erasure in (first, second):
            erasure.wait_until("purged", WAIT_SECONDS)
        wave_record_count = len(records) - len(remove_users(records, wave_ids))
        # Lost metadata may have held the results of a job that removed more records, so the counts are then unknown.
        expected_counts = (7, wave_record_count, 0) if damage == "none" else (None, None, None)
        assert (first.matched_records, second.matched_records, second.unmatched_count) == expected_counts
        check_cluster(client, records, ["u0", *wave_ids])
    assert find_canary(cluster.data_directory, "u0") == find_canary(cluster.data_directory, "u1") == []


def test_backups_restore_twice_and_in_any_order(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "older")
    newer_records, erased_ids, versions = [*RECORDS, create_canary("newer")], [], []
    with cluster.create_client() as client:
        client.ingest(newer_records)
        run_backup(cluster, tmp_path / "newer")
    for index, (name, records) in enumerate([("newer", newer_records), ("older", RECORDS), ("newer", newer_records)]):
        erased_ids.append(f"u{index}")
        with cluster.create_client() as client:
            client.erase(erased_ids[-1:])
        cluster.stop()
        versions += [
            run_restore(cluster, tmp_path / name, "--discard-newer-records")["version"] for _ in range(1 + index % 2)
        ]
        cluster.start()
        with cluster.create_client() as client:
            check_cluster(client, records, erased_ids)
    assert versions == [(epoch << EPOCH_SHIFT) + 1 for epoch in range(1, 5)]


CRASHING_COMMAND = """
import os, pkgutil, sys
from expunge.cli.main import run_command
class_path, name = sys.argv[1].rsplit(".", 1)
setattr(pkgutil.resolve_name(class_path), name, lambda *arguments, **options: os._exit(9))
run_command(sys.argv[2:])
"""


def test_interrupted_restore_serves_nothing_and_can_be_repeated(start_cluster, metadata, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", metadata=metadata)
    with cluster.create_client() as client:
        erasure = client.erase(["u0"], wait="retrained")
    cluster.stop()
    arguments = ["restore", "--data-directory", cluster.data_directory, "--backup", tmp_path / "backup"]
    for crash_point in (
        "expunge.storage.metadata.commit_log:CommitLog.stop_serving",
        "expunge.training.durable_writes.encode_manifest",
        "expunge.storage.metadata.commit_log:CommitLog.replace_state",
    ):
        command = [sys.executable, "-c", CRASHING_COMMAND, crash_point, *arguments]
        assert subprocess.run(command).returncode == 9
        cluster.start()
        with cluster.create_client() as client, pytest.raises(UnavailableError):
            client.predict(TEXTS, timeout_seconds=4)
        cluster.stop()
    run_restore(cluster, tmp_path / "backup")
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, RECORDS, ["u0"])
        restored = client.get_erasure(erasure.id)
    assert (restored.first_clean_version, restored.retrained_at) == (erasure.first_clean_version, erasure.retrained_at)


def test_refused_restore_changes_nothing(start_cluster, tmp_path):
    backup, damaged = tmp_path / "backup", tmp_path / "damaged"
    cluster = start_with_backup(start_cluster, backup)
    cluster.stop()
    ledger_directories = sorted(cluster.data_directory.glob("node-*/ledger"))
    for index, directory in enumerate(ledger_directories):
        shutil.copytree(directory, tmp_path / f"old-ledger-{index}")
    cluster.start()
    with cluster.create_client() as client:
        for user_id in ("u0", "u1"):
            client.erase([user_id], wait="purged")
        version = client.wait_until_settled(WAIT_SECONDS).version
        scores = client.predict(TEXTS).scores
    assert "running" in run_restore(cluster, backup, expected_status=1)["error"]
    assert (
        "not an empty" in run_expunge("backup", "--data-directory", cluster.data_directory, "--output", backup).stderr
    )
    cluster.stop()
    old_objects = read_files(cluster.data_directory, OBJECT_PATTERN)

    shard = (backup / "shard-0001.archive").read_bytes()
    summary = (backup / "backup.json").read_bytes()
    for name, data, expected_error in [
        ("backup.json", None, "not a complete backup"),
        ("backup.json", summary[:-9], "damaged"),
        ("backup.json", summary.replace(b'"format_version": 2', b'"format_version": 3'), "format_version=3"),
        ("ledger.archive", b"", "damaged"),
        ("shard-0001.archive", None, "damaged"),
        ("shard-0001.archive", shard[:-1], "damaged"),
        ("shard-0001.archive", bytes([shard[0] ^ 1]) + shard[1:], "damaged"),
        ("shard-0002.archive", shard, "damaged"),
    ]:
        shutil.copytree(backup, damaged, dirs_exist_ok=True)
        (damaged / name).unlink() if data is None else (damaged / name).write_bytes(data)
        assert expected_error in run_restore(cluster, damaged, expected_status=1)["error"]

    other = start_cluster(create_config(), node_count=1)
    other.stop()
    assert "another tombstone_key" in run_restore(other, backup, expected_status=1)["error"]
    secrets_setting = f'[cluster]\nsecrets_file = "{cluster.data_directory / "secrets.json"}"'
    other = start_cluster(f"[ensemble]\nshard_count = 2\n{secrets_setting}", node_count=1)
    other.stop()
    assert "another specification" in run_restore(other, backup, expected_status=1)["error"]

    get_archive_directory(cluster).rename(tmp_path / "archive")
    get_archive_directory(cluster).mkdir()
    assert "cannot read the ledger archive" in run_restore(cluster, backup, expected_status=1)["error"]
    for index, directory in enumerate(ledger_directories):
        shutil.copytree(directory, tmp_path / f"ledger-{index}")
        replace_directory(directory, tmp_path / f"old-ledger-{index}")
    assert "lost or rolled back" in run_restore(cluster, backup, "--skip-archive-check", expected_status=1)["error"]
    for sequence in (1, 2):
        for index, directory in enumerate(ledger_directories):
            replace_directory(directory, tmp_path / f"ledger-{index}")
            with contextlib.closing(sqlite3.connect(directory / "ledger.sqlite")) as connection, connection:
                connection.execute("DELETE FROM items WHERE key LIKE ?", (f"entry/{sequence:020d}/%",))
        error = run_restore(cluster, backup, "--skip-archive-check", expected_status=1)["error"]
        assert f"gap: the entry with sequence {sequence}" in error
    replace_directory(get_archive_directory(cluster), tmp_path / "archive")
    for index, directory in enumerate(ledger_directories):
        replace_directory(directory, tmp_path / f"ledger-{index}")

    assert read_files(cluster.data_directory, OBJECT_PATTERN) == old_objects
    cluster.start()
    with cluster.create_client() as client:
        # A restore would begin a new epoch. A start skips a range of versions for each controller that tried to lead.
        prediction = client.predict(TEXTS, timeout_seconds=WAIT_SECONDS)
        assert prediction.version >= version and prediction.version >> EPOCH_SHIFT == version >> EPOCH_SHIFT
        assert prediction.scores == scores


@pytest.mark.parametrize("state", ["acknowledged", "purged"])
def test_lost_node_needs_no_flag_and_lost_etcd_majority_is_replaced(start_cluster, tmp_path, state):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", metadata="etcd")
    frozen_pids = cluster.signal_processes(signal.SIGSTOP, role="trainer") if state == "acknowledged" else []
    with cluster.create_client() as client:
        erasure = client.erase(["u0"], wait=state)
    cluster.supervisor.terminate()
    for pid in frozen_pids:
        os.kill(pid, signal.SIGKILL)
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "node-0")
    shutil.rmtree(cluster.data_directory / "node-1" / "etcd")
    run_restore(cluster, tmp_path / "backup")
    cluster.start()
    with cluster.create_client() as client:
        declare_disks_destroyed(client)
        check_cluster(client, RECORDS, ["u0"])
        assert client.get_erasure(erasure.id).first_clean_version == erasure.first_clean_version


def test_lost_ledger_is_refused_unless_the_one_in_the_backup_is_accepted(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "first-backup")
    with cluster.create_client() as client:
        erasure = client.erase(["u0"], wait="purged")
    run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    for directory in [*cluster.data_directory.glob("node-*"), cluster.data_directory / "metadata"]:
        shutil.rmtree(directory)
    delete_archive(cluster)
    for flags in ([], ["--skip-archive-check"]):
        assert "--allow-lost-ledger" in run_restore(cluster, tmp_path / "backup", *flags, expected_status=1)["error"]
    # A start creates new, empty ledgers.
    cluster.start()
    cluster.stop()
    error = run_restore(cluster, tmp_path / "first-backup", "--skip-archive-check", expected_status=1)["error"]
    assert "--allow-lost-ledger" in error
    result = run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger", "--skip-archive-check")
    assert result["epoch"] == SKIPPED_EPOCH_COUNT + 1
    cluster.start()
    with cluster.create_client() as client:
        assert client.get_erasure(erasure.id).info == erasure.info
        check_cluster(client, RECORDS, ["u0"])


@pytest.mark.parametrize("has_own_etcd", [False, True])
def test_cluster_on_several_machines_is_restored(tmp_path, has_own_etcd):
    names = ["a", "b", "c", "d"]
    with contextlib.ExitStack() as resources:
        etcd_setting = f"etcd_endpoints = [{start_etcd(tmp_path / 'etcd', resources)!r}]" if has_own_etcd else ""
        write_cluster_config(tmp_path, names, resources, etcd_setting)
        get_json_output("init-secrets", "--output", tmp_path / "secrets.json")
        command = ["restore", "--config", tmp_path / "cluster.toml", "--backup", tmp_path / "backup"]
        command += ["--data-directory", tmp_path / "b"]
        with run_nodes(tmp_path, names) as client:
            client.ingest(RECORDS)
            get_json_output("backup", "--data-directory", tmp_path / "a", "--output", tmp_path / "backup")
            erasure = client.erase(["u0"])
            assert "running" in get_json_output(*command, expected_status=1)["error"]
        with run_nodes(tmp_path, names[has_own_etcd:], "--restore"):
            get_json_output(*command)
        with run_nodes(tmp_path, names) as client:
            check_cluster(client, RECORDS, ["u0"])
            assert client.get_erasure(erasure.id).first_clean_version == erasure.first_clean_version
    assert [find_canary(tmp_path / name, "u0") for name in names] == [[]] * len(names)
