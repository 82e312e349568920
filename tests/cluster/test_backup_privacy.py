"""What a backup reveals about purged users to a reader without the secrets."""

import itertools
import signal
import time
from types import SimpleNamespace

import pytest

from expunge.cluster.backup import download, pending_shards
from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.download import create_backup
from expunge.data.tombstones.listed_shards import is_shard_listed
from expunge.errors import InvalidInputError
from expunge.training.manifests import decode_manifest
from tests.support.ensembles import build_ensemble, check_ensembles
from tests.support.in_memory_shard import create_record
from tests.support.restores import run_backup, run_restore
from tests.support.system import SHARD_COUNT, create_config, create_records, remove_users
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
    "timing",
    [
        "before",
        "during",
        pytest.param(
            "stalled",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/backup-identifies-untrained-erasure.md"
            ),
        ),
    ],
)
def test_backup_before_the_retrain_marks_no_shard_of_a_second_layout(start_cluster, tmp_path, monkeypatch, timing):
    def erase_user():
        client.erase(["u0"], wait="queued")
        wait_until(lambda: client.get_status().erasure_sequence)

    def resume_training(seconds):
        cluster.signal_processes(signal.SIGCONT, role="trainer")
        time.sleep(seconds)

    def record_pass(function, indexes, map_in_threads=download.map_in_threads):
        if timing == "during" and not passes:
            erase_user()
        passes.append(len(indexes))
        return map_in_threads(function, indexes)

    passes, clock = [], SimpleNamespace(monotonic=time.monotonic, sleep=resume_training)
    if timing == "stalled":
        clock = SimpleNamespace(monotonic=itertools.count(0, 100).__next__, sleep=lambda seconds: None)
    monkeypatch.setattr(pending_shards, "time", clock)
    cluster, records = start_cluster(create_config(), node_count=1), create_records(120)
    with cluster.create_client() as client:
        client.ingest(records)
        build_ensemble(client, "second")
        check_ensembles(client, records, ENSEMBLE_NAMES)
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        try:
            if timing != "during":
                erase_user()
            with monkeypatch.context() as patch:
                patch.setattr(download, "map_in_threads", record_pass)
                create_backup(client, tmp_path / "backup", lambda count, total: None)
        finally:
            cluster.signal_processes(signal.SIGCONT, role="trainer")
    backup = Backup(tmp_path / "backup")
    shards = [shard for shard in backup.shards if not is_shard_listed(shard.shard_index)]
    assert [bool(shard.model and not shard.results) for shard in shards] == [True] * 7
    assert len({read_job_counters(backup, shard) for shard in shards}) == 1
    # A shard that is copied alone would differ from its neighbors in its time and its batch number.
    assert passes == [SHARD_COUNT + 7] + [7] * (timing == "during")

    cluster.stop()
    run_restore(cluster, tmp_path / "backup")
    cluster.start()
    with cluster.create_client() as client:
        check_ensembles(client, remove_users(records, ["u0"]), ENSEMBLE_NAMES)
