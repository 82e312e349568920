"""Rollbacks of every disk, and of the ledger alone, on real processes."""

import contextlib
import shutil
import signal
import subprocess
import sys
import time

import pytest
from msgspec.structs import replace

from expunge import Client
from expunge.errors import ExpungeError
from expunge.formats import EPOCH_SHIFT
from expunge.storage.archive.ledger_archive import ARCHIVE_KEY
from tests.cluster.test_restore import CRASHING_COMMAND
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import create_canary, find_canary, read_files, replace_directory
from tests.support.garage import format_s3_config
from tests.support.machines import NODE_NAMES, MachineCluster
from tests.support.restores import convert_to_cluster_without_archive, delete_ledger_items
from tests.support.system import (
    compute_expected_digests,
    create_config,
    create_records,
    get_settled_digests,
    remove_users,
    send_request,
)
from tests.support.waiting import WAIT_SECONDS, wait_until

TEXTS = ["word1 word2 word3"]
RECORDS = create_records(60) + [create_canary(f"u{index}") for index in range(4)]


def create_archive_config(location, lease_seconds=2):
    return create_config(extra=f'[serving]\n{lease_seconds=}\n[cluster]\nledger_archive = "{location}"\n')


def ingest_records(cluster):
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)


def purge_user(cluster, user_id):
    """Return the purged erasure, and the last version."""
    with cluster.create_client() as client:
        erasure_id = client.erase([user_id]).id
        wait_until(lambda: client.get_erasure(erasure_id).state == "purged")
        return client.get_erasure(erasure_id).info, client.predict(TEXTS).version


def wait_until_archived(archive_directory, erasure):
    """Wait for the final record of `erasure`, which follows its purge."""
    pattern = "*/*/*_erasures_*/[!.]*"
    wait_until(lambda: any(erasure.id.encode() in data for data in read_files(archive_directory, pattern).values()))


def take_snapshot(cluster, snapshot_directory):
    cluster.stop()
    shutil.copytree(cluster.data_directory, snapshot_directory)
    cluster.start()


def list_problem_codes(cluster):
    description = cluster.read_description()
    with Client(description.gateway_urls, token=description.token, timeout_seconds=2) as client:
        try:
            return [problem.code for problem in client.get_status().problems]
        except ExpungeError as error:
            return [error.code]


def wait_for_refusal(cluster, expected_code):
    wait_until(lambda: expected_code in list_problem_codes(cluster))
    for url in cluster.read_description().predictor_urls:
        wait_until(lambda url=url: send_request(url, "GET", "/health/ready", None).status == 503)


def restore_and_start(cluster, *flags):
    get_json_output("restore", "--data-directory", cluster.data_directory, "--from-disks", *flags)
    cluster.start()
    # A restore from the disks keeps no model, so predictions are refused until the first shard is retrained.
    with cluster.create_client() as client:
        wait_until(lambda: client.get_status().voting_shards)


def check_erased_users(cluster, user_ids, previous_version=0):
    with cluster.create_client() as client:
        assert client.predict(TEXTS).version > previous_version
        assert get_settled_digests(client) == compute_expected_digests(remove_users(RECORDS, user_ids))
        assert client.ingest([create_canary(user_id) for user_id in user_ids]).suppressed == len(user_ids)
        wait_until(lambda: client.get_status().unpurged_erasures == 0)


def test_rolled_back_directory_recovers_by_itself_and_a_copy_only_reads_the_archive(start_cluster, tmp_path):
    archive_directory, snapshot_directory = tmp_path / "archive", tmp_path / "cluster-1"
    cluster = start_cluster(create_config())
    ingest_records(cluster)
    first_erasure, _ = purge_user(cluster, "u0")
    # The cluster gets its archive late, and back-fills the first erasure.
    convert_to_cluster_without_archive(cluster)
    cluster.config_text = create_archive_config(archive_directory)
    cluster.start()
    wait_until_archived(archive_directory, first_erasure)
    take_snapshot(cluster, snapshot_directory)
    erasure, version = purge_user(cluster, "u1")
    wait_until_archived(archive_directory, erasure)
    for expected_epoch in (1, 2):
        cluster.stop()
        replace_directory(cluster.data_directory, snapshot_directory)
        assert find_canary(cluster.data_directory, "u1")
        cluster.start()
        check_erased_users(cluster, ["u0", "u1"], version)
        assert not find_canary(cluster.data_directory, "u1")
        with cluster.create_client() as client:
            recovered, version = client.get_erasure(erasure.id), client.predict(TEXTS).version
        assert version >> EPOCH_SHIFT == expected_epoch
        assert (recovered.acknowledged_at, recovered.matched_records) == (
            erasure.acknowledged_at,
            erasure.matched_records,
        )
        assert recovered.purged_at > erasure.purged_at

    (original_archive,) = (path.parent for path in archive_directory.glob("*/*/watermarks"))
    original_entries = read_files(original_archive, "*_entries_*/*")
    arguments = ["--data-directory", snapshot_directory, "--config", cluster.data_directory / "config.toml"]
    cluster.stop()  # The restore uses its ports.
    get_json_output("restore", "--from-disks", "--copy", *arguments)
    copy = start_cluster(cluster.config_text)
    with copy.create_client() as client:
        wait_until(lambda: client.get_status().voting_shards)
    assert copy.data_directory == snapshot_directory
    purge_user(copy, "u2")
    check_erased_users(copy, ["u0", "u1", "u2"], version)
    assert read_files(original_archive, "*_entries_*/*") == original_entries


def test_backup_from_before_the_archive_gets_the_erasures_of_the_original_in_a_new_directory(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    ingest_records(cluster)
    purge_user(cluster, "unknown")  # The ledger then has its record of the archive.
    delete_ledger_items(cluster, ARCHIVE_KEY)
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", cluster.data_directory)
    convert_to_cluster_without_archive(cluster)
    cluster.config_text = create_archive_config(tmp_path / "archive")
    (tmp_path / "copy.toml").write_text(cluster.config_text)
    cluster.start()
    purge_user(cluster, "u0")
    base_port = cluster.read_description().gateway_urls[0].rpartition(":")[2]
    cluster.stop()
    # The second copy also finds the archive of the first, whose erasure it must not apply.
    for copy_index in (1, 2):
        (data_directory := tmp_path / f"cluster-{copy_index}").mkdir()
        shutil.copy(cluster.data_directory / "secrets.json", data_directory)
        arguments = ["restore", "--backup", tmp_path / "backup", "--allow-lost-ledger", "--nodes", "1"]
        arguments += ["--config", tmp_path / "copy.toml", "--data-directory", data_directory, "--base-port", base_port]
        assert "--copy" in run_expunge(*arguments).stderr
        get_json_output(*arguments, "--copy")
        copy = start_cluster(cluster.config_text, node_count=1)
        assert copy.data_directory == data_directory
        purge_user(copy, f"u{copy_index}")
        check_erased_users(copy, ["u0", f"u{copy_index}"])
        copy.stop()


def test_snapshots_of_three_machines_recover_from_a_bucket(tmp_path, garage):
    table = "[cluster.ledger_archive]" + format_s3_config(garage.config).partition("[cluster.s3]")[2]
    with MachineCluster(tmp_path, extra_tables=table) as cluster:

        @contextlib.contextmanager
        def stop_all_nodes():
            for name in NODE_NAMES:
                cluster.supervisors[name].terminate()
            for name in NODE_NAMES:
                cluster.supervisors[name].wait(WAIT_SECONDS)
            yield [(cluster.get_data_directory(name), tmp_path / f"snapshot-{name}") for name in NODE_NAMES]
            cluster.start_nodes()

        cluster.start_nodes()
        ingest_records(cluster)
        with stop_all_nodes() as directories:
            for data_directory, snapshot_directory in directories:
                shutil.copytree(data_directory, snapshot_directory)
        _, version = purge_user(cluster, "u1")
        with stop_all_nodes() as directories:
            for data_directory, snapshot_directory in directories:
                replace_directory(data_directory, snapshot_directory)
        check_erased_users(cluster, ["u1"], version)
        assert not any(find_canary(data_directory, "u1") for data_directory, _ in directories)


def test_rollback_that_left_the_bucket_out_sweeps_nothing_and_is_restored_from_it(start_cluster, tmp_path, garage):
    s3_config = garage.format_config().removeprefix("[cluster]\n")
    cluster = start_cluster(create_archive_config(tmp_path / "archive") + s3_config)
    take_snapshot(cluster, tmp_path / "snapshot")
    ingest_records(cluster)
    _, version = purge_user(cluster, "u1")
    cluster.stop()
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    wait_for_refusal(cluster, "metadata_rolled_back")
    cluster.stop()
    restore_and_start(cluster)
    check_erased_users(cluster, ["u1"], version)


def test_outage_delays_acknowledgments_and_a_cold_start_and_a_fork_needs_a_restore(start_cluster, tmp_path):
    archive_directory, unmounted_directory = tmp_path / "archive", tmp_path / "unmounted"
    cluster = start_cluster(create_archive_config(archive_directory))
    ingest_records(cluster)
    take_snapshot(cluster, tmp_path / "snapshot")
    with cluster.create_client() as client:
        leader_node = wait_until(lambda: (status := client.get_status()).health == "healthy" and status).leader_node
        archive_directory.rename(unmounted_directory)
        cluster.signal_processes(signal.SIGKILL, leader_node, "controller")
        erasure_id = client.erase(["u1"], wait="queued").id
        wait_until(lambda: "archive_lagging" in list_problem_codes(cluster))
        wait_until(lambda: not find_canary(cluster.data_directory, "u1"))
        wait_until(lambda: not client.get_status().purge_blocking_nodes)
        assert client.get_erasure(erasure_id).state == "queued"
        unmounted_directory.rename(archive_directory)
        wait_until(lambda: client.get_erasure(erasure_id).state == "purged")
        wait_until(lambda: client.get_status().health == "healthy")

    cluster.stop()
    archive_directory.rename(unmounted_directory)
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    wait_for_refusal(cluster, "archive_unreadable")
    archive_directory.touch()  # A file is unreadable as an archive, and the override cannot create one in its place.
    cluster.start("--skip-archive-check")
    with cluster.create_client() as client:
        erasure_id = client.erase(["u2"], wait="queued").id
        wait_until(lambda: not find_canary(cluster.data_directory, "u2"))
        assert client.get_erasure(erasure_id).state == "queued"
        version = client.predict(TEXTS).version
        assert version >> EPOCH_SHIFT > 0
    (tmp_path / "link").symlink_to(unmounted_directory)
    (tmp_path / "link").replace(archive_directory)
    wait_for_refusal(cluster, "archive_forked")
    cluster.stop()
    restore_and_start(cluster)
    check_erased_users(cluster, ["u1", "u2"], version)


def test_erasure_is_enforced_without_its_archive_and_acknowledged_once_a_new_one_is_set(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    ingest_records(cluster)
    purge_user(cluster, "u0")
    (tmp_path / "archive").rename(tmp_path / "lost")
    with cluster.create_client() as client:
        old_scores = client.predict(TEXTS).scores
        erasure_id = client.erase(["u1"], wait="queued").id
        wait_until(lambda: not find_canary(cluster.data_directory, "u1"))
        wait_until(lambda: client.get_status().oldest_queued_seconds > 3 or not client.get_status().queued_erasures)
        assert client.get_erasure(erasure_id).state == "queued"
        assert client.predict(TEXTS).scores != old_scores
        messages = {problem.code: problem.message for problem in client.get_status().problems}
        assert "ledger_archive" in messages["archive_lagging"]
    cluster.config_text = create_archive_config(tmp_path / "new-archive")
    cluster.start("--skip-archive-check")
    with cluster.create_client() as client:
        client.get_erasure(erasure_id).wait_until("purged", WAIT_SECONDS)
    check_erased_users(cluster, ["u0", "u1"])


def test_ledger_behind_the_metadata_is_refused_or_repaired_from_the_archive(start_cluster, tmp_path):
    archive_directory, snapshot_directory = tmp_path / "archive", tmp_path / "snapshot"
    cluster = start_cluster(create_archive_config(archive_directory))
    ingest_records(cluster)
    erasures = [purge_user(cluster, "u0")[0]]
    take_snapshot(cluster, snapshot_directory)
    erasures.append(purge_user(cluster, "u1")[0])
    cluster.stop()
    ledger_directories = list(cluster.data_directory.glob("node-*/ledger"))
    for directory in ledger_directories:
        replace_directory(directory, snapshot_directory / directory.relative_to(cluster.data_directory))
    cluster.config_text = create_archive_config(tmp_path / "other-archive")
    archive_directory.rename(tmp_path / "unmounted")
    cluster.start("--skip-archive-check")
    wait_for_refusal(cluster, "ledger_rolled_back")
    cluster.stop()
    (tmp_path / "unmounted").rename(archive_directory)
    cluster.config_text = create_archive_config(archive_directory)
    cluster.start()
    check_erased_users(cluster, ["u0", "u1"])

    # The ledgers are emptied beneath a running leader, which must not continue the chain after a gap.
    for directory in ledger_directories:
        directory.rename(tmp_path / directory.parent.name)
    erasures.append(purge_user(cluster, "u2")[0])
    check_erased_users(cluster, ["u0", "u1", "u2"])
    with cluster.create_client() as client:
        # The leader verifies the chain periodically. Until the repair that follows, the client gets 503 and retries.
        assert client.get_erasure(erasures[0].id).info == erasures[0]
        get_json_output("backup", "--data-directory", cluster.data_directory, "--output", tmp_path / "backup")
        assert [client.get_erasure(erasure.id).info for erasure in erasures] == erasures

    # Only the secrets survive.
    wait_until_archived(archive_directory, erasures[-1])
    cluster.stop()
    for directory in [*cluster.data_directory.glob("node-*"), cluster.data_directory / "metadata"]:
        shutil.rmtree(directory)
    cluster.start()
    with cluster.create_client() as client:
        assert client.ingest([create_canary(f"u{index}") for index in range(4)]).suppressed == 3
        assert [client.get_erasure(erasure.id).info for erasure in erasures] == erasures


def test_restore_from_old_disks_purges_again(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"))
    ingest_records(cluster)
    first_erasure, _ = purge_user(cluster, "u0")
    take_snapshot(cluster, tmp_path / "snapshot")
    erasure, _ = purge_user(cluster, "u1")
    cluster.stop()
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    arguments = ["restore", "--from-disks", "--data-directory", cluster.data_directory]
    crash_point = "expunge.storage.metadata.commit_log:CommitLog.stop_serving"
    assert subprocess.run([sys.executable, "-c", CRASHING_COMMAND, crash_point, *arguments]).returncode == 9
    # Only checkpoints and models are left of u1, as on the disks of a cluster with a bucket.
    for path in [*cluster.data_directory.rglob("*-segment*"), *cluster.data_directory.rglob("*-batch")]:
        path.unlink()
    get_json_output(*arguments)
    cluster.start()
    with cluster.create_client() as client:
        client.get_erasure(erasure.id).wait_until("purged", WAIT_SECONDS)
        assert client.get_erasure(first_erasure.id).info == first_erasure
        recovered = client.get_erasure(erasure.id).info
    assert recovered.purged_at > erasure.purged_at and replace(recovered, purged_at=erasure.purged_at) == erasure


@pytest.mark.parametrize("is_restored", [False, True])
def test_recovery_outwaits_the_lease_of_a_worker_that_the_snapshot_does_not_list(start_cluster, tmp_path, is_restored):
    lease_seconds = 15
    cluster = start_cluster(create_archive_config(tmp_path / "archive", lease_seconds))
    ingest_records(cluster)
    take_snapshot(cluster, tmp_path / "snapshot")
    purge_user(cluster, "u1")
    last_renewal_time = time.monotonic()
    cluster.stop()
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    if is_restored:
        get_json_output("restore", "--from-disks", "--data-directory", cluster.data_directory)
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["u2"])
    assert time.monotonic() > last_renewal_time + lease_seconds
