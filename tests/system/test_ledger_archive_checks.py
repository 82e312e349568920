"""A ledger archive that is not shared, has a gap, has moved or outlives every disk, on real processes."""

import shutil

import pytest

from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.errors import ExpungeError, UnavailableError
from tests.support.commands import get_json_output
from tests.support.disks import create_canary, find_canary, read_files, replace_directory
from tests.support.machines import NODE_NAMES, MachineCluster
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import (
    check_erased_users,
    create_archive_config,
    ingest_records,
    list_problem_codes,
    purge_user,
    take_snapshot,
    wait_for_refusal,
)


def delete_erasure_files(archive_directory, erasure):
    paths = [path for path in archive_directory.glob("*/*/*_e*/[!.]*") if erasure.id.encode() in path.read_bytes()]
    assert len(paths) in (3, 4)  # The entry, and the records of its states. The first two states may share one.
    for path in paths:
        path.unlink()


def get_refusal_message(cluster):
    with cluster.create_client() as client, pytest.raises(ExpungeError) as refusal:
        client.get_status()
    return str(refusal.value)


def test_cluster_with_empty_disks_takes_the_id_rules_from_the_archive(start_cluster, tmp_path):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    config_text = create_archive_config(tmp_path / "archive") + f'secrets_file = "{tmp_path / "secrets.json"}"\n'

    def set_user_id_type(id_type):
        return config_text.replace("[ensemble]\n", f'[ensemble]\nuser_id_type = "{id_type}"\n')

    # Like a cluster of release 0.1.0, this one has `string` ids although its file omits the key.
    cluster = start_cluster(set_user_id_type("string"), node_count=1)
    purge_user_without_records(cluster, "Ann@canary.example")
    cluster.stop()
    shutil.rmtree(cluster.data_directory)
    cluster.config_text = config_text
    cluster.start()
    with cluster.create_client() as client:
        assert client.ingest([create_canary("Ann@canary.example")]).suppressed == 1

    cluster.stop()
    shutil.rmtree(cluster.data_directory)
    cluster.config_text = set_user_id_type("auto")
    with pytest.raises(ExpungeError, match='user_id_type = "string"'):
        cluster.start()
    # An archive of release 0.2.0 holds no id rules, so the operator must state them.
    (id_rules_path,) = (tmp_path / "archive").glob("*/*/settings/id-rules")
    id_rules_path.unlink()
    cluster.config_text = config_text
    with pytest.raises(ExpungeError, match=r"set \[ensemble\] user_id_type"):
        cluster.start()


def purge_user_without_records(cluster, user_id):
    with cluster.create_client() as client:
        client.erase([user_id]).wait_until("purged", WAIT_SECONDS)


def test_members_with_separate_directories_are_reported_and_a_rollback_brings_nobody_back(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        # Only a cluster that already has records runs on such directories.
        launch_in_own_directories(cluster)
        ingest_records(cluster)
        for name in NODE_NAMES:
            cluster.stop_node(name)
        configure_separate_archives(cluster)
        launch_in_own_directories(cluster)
        with cluster.create_client() as client:
            wait_until(lambda: "archive_not_shared" in [problem.code for problem in client.get_status().problems], 30)
            assert client.get_status().health == "degraded"
        for name in NODE_NAMES:
            cluster.stop_node(name)
            shutil.copytree(cluster.get_data_directory(name), tmp_path / name / "snapshot")
        launch_in_own_directories(cluster)
        with cluster.create_client() as client:
            wait_until(lambda: "archive_not_shared" in [problem.code for problem in client.get_status().problems], 30)
            erasure = client.erase(["u1"], wait="queued")
            wait_until(lambda: not any(find_canary(cluster.get_data_directory(name), "u1") for name in NODE_NAMES))
            wait_until(lambda: not client.get_status().purge_blocking_nodes)
            # The only copy of the archive may be on the leader's disk.
            assert client.get_erasure(erasure.id).state == "queued"
            version, leader_name = client.predict(["word1"]).version, client.get_status().leader_node
        for name in NODE_NAMES:
            cluster.stop_node(name)
            replace_directory(cluster.get_data_directory(name), tmp_path / name / "snapshot")
        launch_in_own_directories(cluster)
        with cluster.create_client() as client:
            assert client.predict(["word1"]).version > version
            assert client.ingest([create_canary("u1")]).suppressed == 1
            share_archive(cluster, leader_name)
            client.accept_recovery()
            wait_until(lambda: client.get_status().health == "healthy")
        check_erased_users(cluster, ["u1"], version)


def test_cluster_founded_on_separate_directories_accepts_records_only_once_they_are_shared(tmp_path):
    records = [create_canary("u1")]
    with MachineCluster(tmp_path) as cluster:
        configure_separate_archives(cluster)
        launch_in_own_directories(cluster)
        with cluster.create_client() as client:
            wait_until(lambda: "archive_not_shared" in [problem.code for problem in client.get_status().problems], 30)
            assert client.get_status().health == "degraded"
            with pytest.raises(UnavailableError, match="a second member sees its ledger archive"):
                client.ingest(records)
            assert client.get_status().record_count == 0
            share_archive(cluster, client.get_status().leader_node)
            client.ingest(records)
            assert client.wait_until_settled(WAIT_SECONDS).record_count == 1


def configure_separate_archives(cluster):
    archive_path = str(cluster.directory / "archive")
    for name in NODE_NAMES:
        config_path = cluster.directory / name / "etc" / "expunge.toml"
        config_path.write_text(config_path.read_text().replace(archive_path, "/proc/self/cwd/mount"))


def share_archive(cluster, leader_name):
    for name in set(NODE_NAMES) - {leader_name}:
        shutil.rmtree(cluster.directory / name / "mount", ignore_errors=True)
        (cluster.directory / name / "mount").symlink_to(cluster.directory / leader_name / "mount")


def launch_in_own_directories(cluster):
    """Give the path /proc/self/cwd another meaning on each node, as a mount point has on separate machines."""
    for name in NODE_NAMES:
        with pytest.MonkeyPatch.context() as patch:
            patch.chdir(cluster.directory / name)
            cluster.launch_nodes(name)
    cluster.wait_until_listening(*NODE_NAMES)


def test_gap_is_reported_and_repaired_from_the_ledger(start_cluster, tmp_path):
    archive_directory = tmp_path / "archive"
    cluster = start_cluster(create_archive_config(archive_directory), node_count=1)
    ingest_records(cluster)
    take_snapshot(cluster, tmp_path / "snapshot")
    erasure, _ = purge_user(cluster, "u1")
    delete_erasure_files(archive_directory, erasure)
    _, version = purge_user(cluster, "u2")
    wait_until(lambda: "archive_repaired" in list_problem_codes(cluster), 60)
    with cluster.create_client() as client:
        messages = {problem.code: problem.message for problem in client.get_status().problems}
    assert "after a move" in messages["archive_repaired"]
    cluster.stop()
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    check_erased_users(cluster, ["u1", "u2"], version)
    with cluster.create_client() as client:
        assert client.get_erasure(erasure.id).matched_records == erasure.matched_records


def test_unreadable_file_is_reported_until_it_is_removed_and_repaired(start_cluster, tmp_path):
    archive_directory = tmp_path / "archive"
    cluster = start_cluster(create_archive_config(archive_directory), node_count=1)
    purge_user_without_records(cluster, "u1")
    (path,) = archive_directory.glob("*/*/*_entries_*/[!.]*")
    entry_data = path.read_bytes()
    # Its name is still listed, but each read fails, as after an I/O error. Permissions would not stop root.
    path.with_name(".loop").symlink_to(path.name)
    path.with_name(".loop").replace(path)
    wait_until(lambda: "archive_damaged" in list_problem_codes(cluster), 60)
    with cluster.create_client() as client:
        status = client.get_status()
    assert status.health == "degraded"
    assert [problem.code for problem in status.problems if path.name in problem.message] == ["archive_damaged"]
    path.unlink()
    wait_until(lambda: {"archive_damaged", "archive_repaired"} & {*list_problem_codes(cluster)} == {"archive_repaired"})
    assert [repaired_path.read_bytes() for repaired_path in path.parent.iterdir()] == [entry_data]


def test_rollback_to_before_a_gap_is_refused_and_a_restore_applies_what_is_intact(start_cluster, tmp_path):
    archive_directory = tmp_path / "archive"
    cluster = start_cluster(create_archive_config(archive_directory), node_count=1)
    ingest_records(cluster)
    take_snapshot(cluster, tmp_path / "snapshot")
    erasure, _ = purge_user(cluster, "u1")
    _, version = purge_user(cluster, "u2")
    cluster.stop()
    delete_erasure_files(archive_directory, erasure)
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    # Neither the setting nor the override hides an archive that can be read.
    cluster.config_text = create_archive_config(tmp_path / "other-archive")
    cluster.start("--skip-archive-check")
    wait_for_refusal(cluster, "ledger_rolled_back")
    assert "--allow-lost-ledger" in get_refusal_message(cluster)
    cluster.stop()
    (tmp_path / "expunge.toml").write_text(create_archive_config(archive_directory))
    arguments = ["--data-directory", cluster.data_directory, "--config", tmp_path / "expunge.toml"]
    get_json_output("restore", "--from-disks", "--allow-lost-ledger", *arguments)
    cluster.config_text = create_archive_config(archive_directory)
    cluster.start()
    with cluster.create_client() as client:
        wait_until(lambda: client.get_status().voting_shards)
    check_erased_users(cluster, ["u2"], version)


@pytest.mark.parametrize("is_renamed", [False, True])
def test_snapshot_from_before_a_move_follows_the_pointer(start_cluster, tmp_path, is_renamed):
    old_directory, new_directory = tmp_path / "old", tmp_path / "new"
    cluster = start_cluster(create_archive_config(old_directory), node_count=1)
    ingest_records(cluster)
    purge_user(cluster, "u0")
    take_snapshot(cluster, tmp_path / "snapshot")
    cluster.stop()
    if is_renamed:
        old_directory.rename(new_directory)
    cluster.config_text = create_archive_config(new_directory)
    cluster.start()
    _, version = purge_user(cluster, "u1")
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "later-snapshot")
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.config_text = create_archive_config(old_directory)
    cluster.start()
    if is_renamed:
        wait_for_refusal(cluster, "archive_unreadable")
        assert not read_files(old_directory, "**/*")
        return
    check_erased_users(cluster, ["u0", "u1"], version)

    # The cluster writes the old location again, so the new one points back.
    _, version = purge_user(cluster, "u2")
    cluster.stop()
    replace_directory(cluster.data_directory, tmp_path / "later-snapshot")
    cluster.config_text = create_archive_config(new_directory)
    cluster.start()
    check_erased_users(cluster, ["u0", "u1", "u2"], version)


def test_snapshot_from_before_a_move_to_a_lost_archive_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    ingest_records(cluster)
    cluster.config_text = create_archive_config(tmp_path / "archive")
    cluster.start()
    purge_user(cluster, "u0")
    take_snapshot(cluster, tmp_path / "snapshot")
    cluster.config_text = create_archive_config(tmp_path / "lost-archive")
    cluster.start()
    purge_user(cluster, "u1")
    cluster.stop()
    shutil.rmtree(tmp_path / "lost-archive")
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.config_text = create_archive_config(tmp_path / "archive")
    cluster.start()
    wait_for_refusal(cluster, "archive_unreadable")
