"""What a client was told stays true after a rollback of every disk, or the loss of the metadata store."""

import contextlib
import shutil
import signal
from datetime import UTC, datetime, timedelta

import pytest

from expunge import Client
from expunge.errors import UnavailableError
from tests.support.commands import get_json_output
from tests.support.disks import replace_directory
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import (
    TEXTS,
    create_archive_config,
    ingest_records,
    list_problem_codes,
    restore_and_start,
    take_snapshot,
)


def count_exported_records(cluster, output_path):
    report = get_json_output("export", "--output", f"{output_path}.parquet", "--data-directory", cluster.data_directory)
    return report["record_count"]


def test_expiry_during_an_outage_of_the_archive_is_not_undone_by_a_rollback(start_cluster, tmp_path):
    archive_directory, unmounted_directory = tmp_path / "archive", tmp_path / "unmounted"
    cluster = start_cluster(create_archive_config(archive_directory), node_count=1)
    records, created_at = create_records(20), datetime.now(UTC) - timedelta(days=900)
    with cluster.create_client() as client:
        client.ingest(records[:10] + [record | {"created_at": created_at} for record in records[10:]])
        client.wait_until_settled(WAIT_SECONDS)
    cluster.config_text += "[retention]\nmax_age_days = 365\n"
    take_snapshot(cluster, tmp_path / "snapshot")
    description = cluster.read_description()
    with cluster.create_client() as client:
        client.erase(["absent"])  # Its acknowledgment shows that the leader has opened the archive.
        archive_directory.rename(unmounted_directory)
        archive_directory.touch()
        with (
            Client(description.gateway_urls, token=description.token, timeout_seconds=3) as short_timeout_client,
            contextlib.suppress(UnavailableError),
        ):
            short_timeout_client.confirm_retention(365)
        wait_until(lambda: "archive_lagging" in list_problem_codes(cluster))
        reported = client.get_status().retention.cutoff, count_exported_records(cluster, tmp_path / "before")
    cluster.stop()
    archive_directory.unlink()
    unmounted_directory.rename(archive_directory)
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        assert (client.get_status().retention.cutoff, count_exported_records(cluster, tmp_path / "after")) == reported
        assert client.confirm_retention(365).cutoff is not None
        assert count_exported_records(cluster, tmp_path / "confirmed") <= 10
        assert client.wait_until_settled(WAIT_SECONDS).retention.pending_shards == 0


@pytest.mark.parametrize("is_rollback", [True, False])
def test_unpurged_erasure_keeps_its_times(start_cluster, tmp_path, is_rollback):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"))
    ingest_records(cluster)
    take_snapshot(cluster, tmp_path / "snapshot")
    with cluster.create_client() as client:
        wait_until(lambda: client.get_status().health == "healthy")
        cluster.signal_processes(signal.SIGSTOP, "node-2", "store")  # The purge waits for this store.
        erasure_id = client.erase(["u1"], requested_at=datetime.now(UTC) - timedelta(days=1)).id
        wait_until(lambda: client.get_erasure(erasure_id).retrained_at)
        reported = client.get_erasure(erasure_id).info
        cluster.signal_processes(signal.SIGKILL, "node-2", "store")
    cluster.stop()
    if is_rollback:
        replace_directory(cluster.data_directory, tmp_path / "snapshot")
        cluster.start()
    else:
        shutil.rmtree(cluster.data_directory / "metadata")
        restore_and_start(cluster)
    with cluster.create_client() as client:
        recovered = client.get_erasure(erasure_id).info
        for name in ("acknowledged_at", "retrained_at", "requested_at", "first_clean_version", "matched_records"):
            assert getattr(recovered, name) == getattr(reported, name), name
        wait_until(lambda: client.get_erasure(erasure_id).state == "purged")


def test_second_restore_of_one_backup_after_a_loss_of_the_archive_serves_later_versions(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    ingest_records(cluster)
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", cluster.data_directory)
    cluster.stop()
    shutil.rmtree(tmp_path / "archive")
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    last_version = 0
    for user_id in ("u1", "u2"):
        replace_directory(cluster.data_directory, tmp_path / "snapshot")
        get_json_output(
            "restore",
            "--backup",
            tmp_path / "backup",
            "--allow-lost-ledger",
            "--skip-archive-check",
            "--data-directory",
            cluster.data_directory,
        )
        cluster.start("--skip-archive-check")
        with cluster.create_client() as client:
            assert client.predict(TEXTS).version > last_version
            client.erase([user_id])
            last_version = client.predict(TEXTS).version
        cluster.stop()
