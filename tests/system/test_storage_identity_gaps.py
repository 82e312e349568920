"""Starts at which a cluster mistakes an archive or a disk for another one."""

import shutil

import pytest
from msgspec.structs import replace

from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import ExpungeError
from tests.support.disks import find_canary
from tests.support.garage import format_s3_config
from tests.support.system import create_config
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import count_suppressed_records
from tests.system.test_ledger_archive_checks import purge_user_without_records
from tests.system.test_ledger_archive_recovery import (
    create_archive_config,
    ingest_records,
    list_problem_codes,
)


def get_startup_problems(cluster):
    """Return the codes with which the started `cluster` refuses to lead, or an empty set once it has a leader."""
    refusal_codes = {"archive_unreadable", "archive_forked"}

    def read_outcome():
        codes = set(list_problem_codes(cluster))
        return None if codes & {"no_leader", "unavailable"} and not codes & refusal_codes else [codes & refusal_codes]

    return wait_until(read_outcome)[0]


def test_empty_directory_behind_a_link_keeps_the_erasures_of_an_unreadable_target(tmp_path):
    link_path, old_target, new_target = tmp_path / "data", tmp_path / "old-disk", tmp_path / "new-disk"
    old_target.mkdir()
    link_path.symlink_to(old_target)
    with TemporaryCluster(link_path, create_archive_config(tmp_path / "archive"), node_count=1) as cluster:
        purge_user_without_records(cluster, "u1")
        cluster.stop()
        new_target.mkdir()
        shutil.copy(old_target / "secrets.json", new_target)
        shutil.rmtree(old_target)
        old_target.symlink_to(old_target)  # ELOOP stands for the EIO of a failed disk.
        link_path.unlink()
        link_path.symlink_to(new_target)
        with pytest.raises(ExpungeError, match="--moved"):
            cluster.start()
        cluster.start("--moved")
        assert count_suppressed_records(cluster, "u1") == 1


def test_purge_waits_for_an_unmounted_objects_directory(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"))
    ingest_records(cluster)
    cluster.stop()
    mount_point = cluster.data_directory / "node-1" / "objects"
    mount_point.rename(tmp_path / "unmounted")
    mount_point.mkdir()
    cluster.start()
    with cluster.create_client() as client:
        erasure_id = client.erase(["u0"]).id
        wait_until(
            lambda: (
                client.get_erasure(erasure_id).state == "purged" or "unswept_directory" in list_problem_codes(cluster)
            )
        )
        assert client.get_erasure(erasure_id).state != "purged" or not find_canary(tmp_path / "unmounted", "u0")


def test_retired_alias_of_the_endpoint_does_not_advise_deleting_the_archive(start_cluster, mock_s3):
    def create_bucket_config(endpoint):
        table = format_s3_config(replace(mock_s3.config, endpoint=endpoint)).partition("[cluster.s3]")[2]
        return create_config(extra=f"[serving]\nlease_seconds = 1\n[cluster.ledger_archive]{table}")

    cluster = start_cluster(
        create_bucket_config(mock_s3.config.endpoint.replace("127.0.0.1", "localhost")), node_count=1
    )
    purge_user_without_records(cluster, "u0")
    cluster.stop()
    mock_s3.intercept_request = lambda request: (
        (403, "AccessDenied") if "localhost" in request.headers["Host"] and request.command == "PUT" else None
    )
    cluster.config_text = create_bucket_config(mock_s3.config.endpoint)
    cluster.start()
    purge_user_without_records(cluster, "u1")
    with cluster.create_client() as client:
        assert not [problem for problem in client.get_status().problems if "Otherwise delete it" in problem.message]
        (message,) = (item.message for item in client.get_status().problems if item.code == "archive_pointer_missing")
        assert "at http://localhost:" in message and "delete nothing" in message


def test_unreadable_alias_of_the_endpoint_needs_the_flag_for_one_start(start_cluster, mock_s3):
    table = format_s3_config(mock_s3.config).partition("[cluster.s3]")[2]
    config_text = create_config(extra=f"[serving]\nlease_seconds = 1\n[cluster.ledger_archive]{table}")
    cluster = start_cluster(config_text.replace("127.0.0.1", "localhost"), node_count=1)
    purge_user_without_records(cluster, "u0")
    cluster.stop()
    mock_s3.intercept_request = lambda request: (
        (403, "AccessDenied") if "localhost" in request.headers["Host"] else None
    )
    cluster.config_text = config_text
    cluster.start()
    assert get_startup_problems(cluster) == {"archive_unreadable"}
    cluster.start("--skip-archive-check")
    purge_user_without_records(cluster, "u1")
    cluster.start()
    assert get_startup_problems(cluster) == set()
    assert [count_suppressed_records(cluster, user_id) for user_id in ("u0", "u1")] == [1, 1]
