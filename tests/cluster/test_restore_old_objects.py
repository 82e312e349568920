"""P8 after a restore with current metadata and a disk that predates a purge."""

import shutil
import subprocess
import sys

import pytest

from expunge.cluster.temporary import EXPUNGE_COMMAND
from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.support.disks import create_canary, find_canary, read_files
from tests.support.garage import format_s3_config
from tests.support.restores import RECORDS, check_cluster, run_restore, start_with_backup
from tests.support.system import compute_expected_digests, create_config, get_settled_digests, get_shard_index
from tests.support.waiting import WAIT_SECONDS, wait_until

# The command ends where it would record a failed deletion, and stops its processes.
INTERRUPTED_COMMAND = """
import sys
from expunge.cli.main import run_command
from expunge.errors import UnavailableError
from expunge.recovery.execution import PlanExecutor
async def interrupt_restore(*arguments):
    raise UnavailableError("injected interruption")
PlanExecutor._reopen_purged_erasures = interrupt_restore
sys.exit(run_command(sys.argv[1:]))
"""


def run_restore_process(cluster, *flags, program=EXPUNGE_COMMAND):
    command = [*program, "restore", "--data-directory", cluster.data_directory, *flags]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def refuse_deletions(mock_s3, keys):
    """Return the errors of the bucket. Clearing them makes `keys` deletable."""
    errors = {("DELETE", key): (403, "AccessDenied") for key in keys}
    mock_s3.intercept_request = lambda request: errors.get((request.command, request.key))
    return errors


def purge_user_and_return_files(cluster, patterns):
    """Stop `cluster` after the purge of u0, and write that shard's earlier files with `patterns` again."""
    directory = cluster.data_directory / "node-0" / "objects" / f"shard-{get_shard_index('u0')}"
    wait_until(lambda: all(list(directory.glob(pattern)) for pattern in patterns))
    cluster.stop()
    old_files = {path: data for pattern in patterns for path, data in read_files(directory, pattern).items()}
    cluster.start()
    with cluster.create_client() as client:
        erasure = client.erase(["u0"], wait="purged")
    cluster.stop()
    purged_files = {path: data for path, data in old_files.items() if not path.exists()}
    assert all(any(path.match(pattern) for path in purged_files) for pattern in patterns)
    for path, data in purged_files.items():
        path.write_bytes(data)
    return erasure, list(purged_files)


@pytest.mark.parametrize("uses_bucket", [False, True])
def test_restore_deletes_the_models_and_checkpoints_of_a_purged_erasure(start_cluster, mock_s3, uses_bucket):
    cluster = start_cluster(create_config(extra=format_s3_config(mock_s3.config) if uses_bucket else ""), node_count=1)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
    erasure, old_paths = purge_user_and_return_files(cluster, ["[0-9]*-checkpoint*", "[0-9]*-model"])

    restore_from_disks(cluster)
    assert not any(path.exists() for path in old_paths)
    cluster.start()
    with cluster.create_client() as client:
        assert client.get_erasure(erasure.id).info == erasure.info
        check_cluster(client, RECORDS, ["u0"])


def test_restore_that_discards_the_records_of_the_disks_deletes_those_of_a_purged_erasure(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", node_count=1)
    purge_user_and_return_files(cluster, ["[0-9]*-segment*"])
    assert find_canary(cluster.data_directory, "u0")

    run_restore(cluster, tmp_path / "backup", "--discard-newer-records")
    assert find_canary(cluster.data_directory, "u0") == []


@pytest.mark.parametrize("has_metadata", [True, False])
def test_restore_commits_and_names_an_old_object_that_cannot_be_deleted(start_cluster, mock_s3, has_metadata):
    cluster = start_cluster(create_config(extra=format_s3_config(mock_s3.config)), node_count=1)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    if not has_metadata:
        shutil.rmtree(cluster.data_directory / "metadata")
    key = min(key for key in mock_s3.objects if key.endswith("-model"))
    errors = refuse_deletions(mock_s3, [key])

    result = run_restore_process(cluster, "--from-disks")
    assert f"Restored {len(RECORDS):,} records" in result.stdout
    assert result.returncode == 1 and "the restore is committed" in result.stderr and key in result.stderr
    cluster.start()
    with cluster.create_client() as client:
        assert get_settled_digests(client) == compute_expected_digests(RECORDS)
    assert key in mock_s3.objects
    errors.clear()
    wait_until(lambda: key not in mock_s3.objects)


def return_purged_segments(start_cluster, mock_s3, tmp_path):
    """Return a stopped cluster with a backup, its purged erasure, and the keys of the segments from before that."""
    cluster = start_with_backup(start_cluster, tmp_path / "backup", format_s3_config(mock_s3.config), node_count=1)
    cluster.stop()
    segments = {key: value for key, value in mock_s3.objects.items() if "-segment" in key}
    cluster.start()
    with cluster.create_client() as client:
        erasure = client.erase(["u0"], wait="purged")
    cluster.stop()
    purged_keys = segments.keys() - mock_s3.objects.keys()
    mock_s3.objects.update({key: segments[key] for key in purged_keys})
    return cluster, erasure, purged_keys


def test_erasure_is_not_purged_while_a_discarded_object_cannot_be_deleted(start_cluster, mock_s3, tmp_path):
    cluster, erasure, purged_keys = return_purged_segments(start_cluster, mock_s3, tmp_path)
    errors = refuse_deletions(mock_s3, purged_keys)

    result = run_restore_process(cluster, "--backup", tmp_path / "backup", "--discard-newer-records")
    assert result.returncode == 1 and "the restore is committed" in result.stderr
    cluster.start()
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        assert client.get_erasure(erasure.id).state == "retrained"
        assert client.get_status().unpurged_erasures == 1
        errors.clear()
        wait_until(lambda: client.get_erasure(erasure.id).state == "purged")
        assert purged_keys.isdisjoint(mock_s3.objects)
        assert client.get_erasure(erasure.id).retrained_at == erasure.retrained_at
        check_cluster(client, RECORDS, ["u0"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-revives-discarded-records.md")
def test_discarded_records_of_an_undeletable_object_stay_discarded(start_cluster, mock_s3, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", format_s3_config(mock_s3.config), node_count=1)
    with cluster.create_client() as client:
        client.ingest([create_canary("discarded")])
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    errors = refuse_deletions(mock_s3, [key for key in mock_s3.objects if "-segment" in key])
    result = run_restore_process(cluster, "--backup", tmp_path / "backup", "--discard-newer-records")
    if result.returncode != 1 or f"Restored {len(RECORDS):,} records" not in result.stdout:
        pytest.fail(f"the first restore must commit and fail its deletion: {result=}")
    errors.clear()

    assert restore_from_disks(cluster)["record_count"] == len(RECORDS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/interrupted-restore-leaves-purged.md")
def test_erasure_is_not_purged_after_a_restore_that_ends_between_its_commits(start_cluster, mock_s3, tmp_path):
    cluster, erasure, purged_keys = return_purged_segments(start_cluster, mock_s3, tmp_path)
    refuse_deletions(mock_s3, purged_keys)
    flags = ["--backup", tmp_path / "backup", "--discard-newer-records"]
    result = run_restore_process(cluster, *flags, program=[sys.executable, "-c", INTERRUPTED_COMMAND])
    if "injected interruption" not in result.stderr:
        pytest.fail(f"the restore must be interrupted: {result=}")
    cluster.start()
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        assert client.get_erasure(erasure.id).state == "retrained"
