"""What a backup reveals about purged users to a reader without the secrets."""

import itertools
import signal
from types import SimpleNamespace

import pytest

from expunge.cluster.backup import pending_shards
from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.download import create_backup
from expunge.data.tombstones.listed_shards import is_shard_listed
from expunge.errors import InvalidInputError
from expunge.training.manifests import decode_manifest
from tests.support.ensembles import build_ensemble, check_ensembles
from tests.support.in_memory_shard import create_record
from tests.support.restores import run_backup, run_restore
from tests.support.system import create_config, create_records, remove_users
from tests.support.waiting import WAIT_SECONDS, wait_until

ENSEMBLE_NAMES = ["default", "second"]


def read_shard_manifest(backup, shard):
    with backup.open_shard(shard.shard_index) as archive:
        return decode_manifest(archive.start_get(shard.manifest).result(), shard.manifest.key, InvalidInputError)


def read_job_counters(backup, shard):
    manifest = read_shard_manifest(backup, shard)
    return shard.trained_sequence, manifest.erasure_sequence, shard.model.erasure_sequence, shard.model.batch_number


def test_counters_in_a_backup_do_not_link_the_shards_of_a_purged_user(start_cluster, tmp_path):
    cluster, records = start_cluster(create_config(), node_count=1), create_records(120)
    with cluster.create_client() as client:
        client.ingest(records)
        build_ensemble(client, "second")
        for user_id in ("u0", "u1"):
            records = [*remove_users(records, [user_id]), create_record(f"before-{user_id}", 0)]
            client.ingest(records[-1:])
            client.erase([user_id]).wait_until("purged", WAIT_SECONDS)
        check_ensembles(client, records, ENSEMBLE_NAMES)
        run_backup(cluster, tmp_path / "backup")
        backup = Backup(tmp_path / "backup")
        assert len({read_job_counters(backup, shard) for shard in backup.shards}) == 1
        client.erase(["u2"])

    cluster.stop()
    run_restore(cluster, tmp_path / "backup")
    cluster.start()
    with cluster.create_client() as client:
        check_ensembles(client, remove_users(records, ["u2"]), ENSEMBLE_NAMES)
        for ensemble in client.list_ensembles():
            for index in range(ensemble.total_shards):
                assert client.audit_shard(index, ensemble=ensemble.name).is_match


def test_delta_segments_in_a_backup_do_not_identify_the_shard_of_a_purged_user(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        for indexes in (range(2000), range(2000, 2080)):
            client.ingest([create_record(f"u{index}", 0) for index in indexes])
            client.wait_until_settled(WAIT_SECONDS)
        client.erase(["u0"]).wait_until("purged", WAIT_SECONDS)
        run_backup(cluster, tmp_path / "backup")
    backup, delta_counts = Backup(tmp_path / "backup"), []
    for shard in backup.shards:
        delta_counts.append(sum(item.delta is not None for item in read_shard_manifest(backup, shard).partitions))
    assert not any(delta_counts), delta_counts


@pytest.mark.parametrize(
    "is_training_stalled",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/backup-identifies-untrained-erasure.md"
            ),
        ),
    ],
)
def test_backup_before_the_retrain_marks_no_shard_of_a_second_layout(
    start_cluster, tmp_path, monkeypatch, is_training_stalled
):
    def resume_training(count, total):
        if count == total and not is_training_stalled:
            cluster.signal_processes(signal.SIGCONT, role="trainer")

    if is_training_stalled:
        clock = SimpleNamespace(monotonic=itertools.count(0, 100).__next__, sleep=lambda seconds: None)
        monkeypatch.setattr(pending_shards, "time", clock)
    cluster, records = start_cluster(create_config(), node_count=1), create_records(120)
    with cluster.create_client() as client:
        client.ingest(records)
        build_ensemble(client, "second")
        check_ensembles(client, records, ENSEMBLE_NAMES)
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        try:
            client.erase(["u0"], wait="queued")
            wait_until(lambda: client.get_status().erasure_sequence)
            create_backup(client, tmp_path / "backup", resume_training)
        finally:
            cluster.signal_processes(signal.SIGCONT, role="trainer")
    backup = Backup(tmp_path / "backup")
    shards = [shard for shard in backup.shards if not is_shard_listed(shard.shard_index)]
    assert [bool(shard.model and not shard.results) for shard in shards] == [True] * 7
    assert len({read_job_counters(backup, shard) for shard in shards}) == 1

    cluster.stop()
    run_restore(cluster, tmp_path / "backup")
    cluster.start()
    with cluster.create_client() as client:
        check_ensembles(client, remove_users(records, ["u0"]), ENSEMBLE_NAMES)
