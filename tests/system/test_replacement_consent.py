"""A restore that replaces one lost member of three reads only two ledgers, so it needs the archive."""

import shutil
from contextlib import ExitStack

import pytest

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import create_canary, replace_directory
from tests.support.restores import (
    RECORDS,
    convert_to_cluster_without_archive,
    get_archive_directory,
    run_restore,
    start_with_backup,
)
from tests.support.system import create_config, remove_users
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet


@pytest.mark.parametrize(("names", "loses_disk"), [("bcd", True), ("abc", True), ("abc", False)])
def test_restore_with_one_lost_ledger_needs_the_archive(tmp_path, names, loses_disk):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.ingest([create_canary("u0")])
            client.erase(["u1"])
        if loses_disk:
            nodes.wipe_nodes("a")
        else:
            nodes.stop_nodes("a")
            for directory_name in ("ledger", "etcd"):
                (tmp_path / "a/a" / directory_name).rename(tmp_path / f"old-{directory_name}-a")
        nodes.stop_nodes("bc")
        for name in "bc":
            (tmp_path / name / name / "etcd").rename(tmp_path / f"old-etcd-{name}")
        nodes.launch_nodes(names, names, "--restore")
        wait_until(lambda: all(list((tmp_path / name).glob("*/logs/store.log")) for name in names))
        arguments = ["restore", "--config", tmp_path / "c.toml", "--from-disks"]
        (tmp_path / "archive").rename(tmp_path / "unmounted")
        result = run_expunge(*arguments)
        assert result.returncode == 1 and "--skip-archive-check" in result.stderr, result.stderr
        (tmp_path / "unmounted").rename(tmp_path / "archive")
        for _ in range(2):  # The member that the first restore has filled does not count as lost in the second.
            assert get_json_output(*arguments)["erasure_sequence"] == 1


def test_erasure_that_a_rebuilt_ledger_lacks_comes_from_the_archive(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup")
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["u0"], wait="purged")
    cluster.stop()
    # The damaged ledger is rebuilt from two that lack the erasure, and the metadata is no evidence of it either.
    for name in ("node-0", "node-1", "node-2", "metadata"):
        replace_directory(cluster.data_directory / name, tmp_path / "snapshot" / name)
    (cluster.data_directory / "node-0" / "ledger" / "ledger.sqlite").write_bytes(b"not a database" * 100)
    get_archive_directory(cluster).rename(tmp_path / "archive")
    get_archive_directory(cluster).mkdir()
    assert "--skip-archive-check" in run_restore(cluster, tmp_path / "backup", expected_status=1)["error"]
    replace_directory(get_archive_directory(cluster), tmp_path / "archive")
    assert run_restore(cluster, tmp_path / "backup")["record_count"] == len(remove_users(RECORDS, ["u0"]))


def test_restore_of_a_cluster_that_never_had_an_archive_needs_consent(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        client.ingest([create_canary("u0")])
        client.erase(["u1"])
    convert_to_cluster_without_archive(cluster)
    assert "--skip-archive-check" in restore_from_disks(cluster, expected_status=1)["error"]
    assert restore_from_disks(cluster, "--skip-archive-check")["report"]["has_unread_archive"]
