"""Storage whose name stays the same while its target changes: a symbolic link, or a bucket at another endpoint."""

import shutil
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import ExpungeError
from tests.support.disks import replace_directory
from tests.support.garage import format_s3_config
from tests.support.mock_s3 import run_mock_s3
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_cluster_identity import NodeSet, count_suppressed_records
from tests.system.test_ledger_archive_checks import purge_user_without_records
from tests.system.test_ledger_archive_recovery import (
    create_archive_config,
    ingest_records,
    take_snapshot,
)


def test_empty_directory_behind_the_same_symbolic_link_finds_the_archive(tmp_path):
    link_path, old_target, new_target = tmp_path / "data", tmp_path / "old-disk", tmp_path / "new-disk"
    old_target.mkdir()
    link_path.symlink_to(old_target)
    with TemporaryCluster(link_path, create_archive_config(tmp_path / "archive"), node_count=1) as cluster:
        purge_user_without_records(cluster, "u1")
        cluster.stop()
        new_target.mkdir()
        shutil.copy(old_target / "secrets.json", new_target)
        shutil.rmtree(old_target)
        link_path.unlink()
        link_path.symlink_to(new_target)
        with pytest.raises(ExpungeError, match="--moved"):
            cluster.start()
        cluster.start("--moved")
        assert count_suppressed_records(cluster, "u1") == 1


def test_new_node_with_the_same_bucket_name_at_another_endpoint_is_refused(tmp_path, mock_s3):
    with run_mock_s3() as other_s3, ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        archive_key = nodes.cluster_keys
        nodes.cluster_keys = archive_key + format_s3_config(mock_s3.config).removeprefix("[cluster]\n")
        nodes.start_nodes("abc", "abc")
        ingest_records(nodes)
        nodes.cluster_keys = archive_key + format_s3_config(other_s3.config).removeprefix("[cluster]\n")
        nodes.launch_nodes("d", "abcd")
        with nodes.create_client() as client:
            wait_until(lambda: nodes.supervisors["d"].poll() or len(client.get_status().nodes) > 3)
            assert len(client.get_status().nodes) == 3
            assert "so they use another bucket" in nodes.read_log("d")
            alias = replace(mock_s3.config, endpoint=mock_s3.config.endpoint.replace("127.0.0.1", "localhost"))
            nodes.cluster_keys = archive_key + format_s3_config(alias).removeprefix("[cluster]\n")
            nodes.start_nodes("d", "abcd")
            wait_until(lambda: len(client.get_status().nodes) == 4)
        # This node starts while no peer can answer.
        nodes.stop_nodes("abcd")
        (tmp_path / "d" / "bucket-marker").unlink()  # With it, the node would not start at all.
        cluster_keys = nodes.cluster_keys
        nodes.cluster_keys = archive_key + format_s3_config(other_s3.config).removeprefix("[cluster]\n")
        nodes.launch_nodes("d", "abcd")
        wait_until(lambda: nodes.is_listening("d"))
        nodes.cluster_keys = cluster_keys
        nodes.launch_nodes("ab", "abc")
        assert nodes.supervisors["d"].wait(WAIT_SECONDS) == 1 and "so they use another bucket" in nodes.read_log("d")


def test_snapshot_from_before_a_move_to_another_endpoint_serves_no_erased_user(start_cluster, tmp_path, mock_s3):
    def create_bucket_config(server):
        # A role gives access to the old bucket too, so the leader can write the pointer.
        config = replace(
            server.config, access_key_id="", secret_access_key="", metadata_endpoint=server.config.endpoint
        )
        table = "[cluster.ledger_archive]" + format_s3_config(config).partition("[cluster.s3]")[2]
        return create_config(extra=f"[serving]\nlease_seconds = 1\n{table}")

    with run_mock_s3() as other_s3:
        cluster = start_cluster(create_bucket_config(mock_s3), node_count=1)
        purge_user_without_records(cluster, "u0")
        take_snapshot(cluster, tmp_path / "snapshot")
        cluster.stop()
        other_s3.objects.update(mock_s3.objects)
        cluster.config_text = create_bucket_config(other_s3)
        cluster.start()
        purge_user_without_records(cluster, "u1")
        cluster.stop()
        replace_directory(cluster.data_directory, tmp_path / "snapshot")
        cluster.config_text = create_bucket_config(mock_s3)
        cluster.start()
        assert count_suppressed_records(cluster, "u1") == 1
