"""A restore on a nearly full disk either finishes, or refuses before it invalidates the old state."""

import random
import shutil
import signal

from expunge.cluster.temporary import TemporaryCluster
from tests.cluster.test_interrupted_restores import COMMIT_POINT, interrupt_restore, list_objects
from tests.cluster.test_restore_after_losses import kill_cluster, restore_from_disks
from tests.support.commands import get_json_output
from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import create_record
from tests.support.restores import TEXTS, run_backup, run_restore
from tests.support.system import SHARD_COUNT, create_config
from tests.support.tmpfs import fill_disk, run_on_tmpfs
from tests.support.waiting import WAIT_SECONDS

RECORD_COUNT = 2000
TEXT_BYTES = 4000
ENSEMBLE_BYTES = RECORD_COUNT * TEXT_BYTES
NETWORK_MODEL_BYTES = 2 * 1024**2


def ingest_records(client):
    generator = random.Random(0)
    texts = (generator.randbytes(TEXT_BYTES // 2).hex() for _ in range(RECORD_COUNT))
    client.ingest([{**create_record(f"u{index}", 0), "text": text} for index, text in enumerate(texts)])


def load_records(client):
    ingest_records(client)
    client.wait_until_settled(WAIT_SECONDS)


def set_usable_bytes(directory, usable_bytes):
    """Leave `usable_bytes` free in addition to the store's minimum reserve."""
    (directory / "filler").unlink(missing_ok=True)
    fill_disk(directory / "filler", int(usable_bytes) + shutil.disk_usage(directory).total // 160)


def restore_two_ensembles(directory):
    with TemporaryCluster(directory / "cluster", create_config(), node_count=1) as cluster:
        with cluster.create_client() as client:
            build_ensemble(client, "next", {"ensemble": {"shard_count": 2}, "model": {"name": "logistic"}})
            load_records(client)
            client.wait_until_settled(WAIT_SECONDS, ensemble="next")
            expected_scores = client.predict(TEXTS).scores
        run_backup(cluster, directory / "backup")
        cluster.stop()
        arguments = [cluster, directory / "backup", "--discard-newer-records"]

        def check_predictions():
            (directory / "filler").unlink()
            cluster.start()
            with cluster.create_client() as client:
                client.wait_until_settled(WAIT_SECONDS)
                assert client.predict(TEXTS).scores == expected_scores
            cluster.stop()

        # The restore writes the records four times: each ensemble, the batches, and the promoted ensemble again.
        set_usable_bytes(directory, 3.3 * ENSEMBLE_BYTES)
        assert "no room" in run_restore(*arguments, expected_status=1)["error"]
        assert not list_objects(cluster, epoch=1)
        check_predictions()
        set_usable_bytes(directory, 7 * ENSEMBLE_BYTES)
        assert run_restore(*arguments)["record_count"] == RECORD_COUNT
        check_predictions()


def repeat_interrupted_restore(directory):
    with TemporaryCluster(directory / "cluster", create_config(), node_count=1) as cluster:
        with cluster.create_client() as client:
            load_records(client)
        cluster.stop()
        arguments = ["restore", "--from-disks", "--data-directory", cluster.data_directory]
        interrupt_restore(COMMIT_POINT, arguments)
        # The interrupted attempt frees more than the repetition writes, because a store counts pending writes twice.
        segment_path = next(path for path in list_objects(cluster, epoch=1) if "segment" in path.name)
        segment_path.write_bytes(bytes(3 * ENSEMBLE_BYTES))
        set_usable_bytes(directory, 0)
        assert get_json_output(*arguments)["record_count"] == RECORD_COUNT


def restore_uncompacted_batches(directory):
    with TemporaryCluster(directory / "cluster", create_config(), node_count=1) as cluster:
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        with cluster.create_client() as client:
            ingest_records(client)
        kill_cluster(cluster)
        set_usable_bytes(directory, 0.7 * ENSEMBLE_BYTES)
        assert "and needs" in restore_from_disks(cluster, expected_status=1)["error"]
        shutil.rmtree(cluster.data_directory / "metadata")
        set_usable_bytes(directory, 0.7 * ENSEMBLE_BYTES)
        assert "and needs" in restore_from_disks(cluster, expected_status=1)["error"]
        assert not list_objects(cluster, epoch=1)
        set_usable_bytes(directory, 4 * ENSEMBLE_BYTES)
        assert restore_from_disks(cluster)["record_count"] == RECORD_COUNT


def test_restore_counts_the_records_of_uncompacted_batches(tmp_path):
    run_on_tmpfs(restore_uncompacted_batches, tmp_path)


def test_restore_of_two_ensembles_counts_the_copy_to_the_promoted_one(tmp_path):
    run_on_tmpfs(restore_two_ensembles, tmp_path)


def test_repeated_restore_counts_the_space_that_it_has_freed(tmp_path):
    run_on_tmpfs(repeat_interrupted_restore, tmp_path)


def restore_large_models(directory):
    config = create_config(extra='[model]\nname = "network"\n')
    with TemporaryCluster(directory / "cluster", config, node_count=1) as cluster:
        with cluster.create_client() as client:
            client.ingest([create_record(f"u{index}", 0) for index in range(100)])
            client.wait_until_settled(WAIT_SECONDS)
        run_backup(cluster, directory / "backup")
        cluster.stop()
        arguments = [cluster, directory / "backup", "--discard-newer-records"]
        set_usable_bytes(directory, SHARD_COUNT * NETWORK_MODEL_BYTES / 2)
        assert "and needs" in run_restore(*arguments, expected_status=1)["error"]
        assert not list_objects(cluster, epoch=1)
        set_usable_bytes(directory, 3 * SHARD_COUNT * NETWORK_MODEL_BYTES)
        assert run_restore(*arguments)["voting_shards"] == SHARD_COUNT


def test_restore_counts_the_models_of_its_backup(tmp_path):
    run_on_tmpfs(restore_large_models, tmp_path)
