"""A real cluster on the `s3` object store, against Garage."""

import shutil
import signal
from contextlib import closing

import obstore
import pytest

from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import ExpungeError
from tests.support.commands import get_json_output
from tests.support.in_memory_shard import create_record
from tests.support.system import (
    compute_expected_digests,
    create_config,
    create_records,
    get_settled_digests,
    remove_users,
)
from tests.support.waiting import WAIT_SECONDS, wait_until


def find_objects(garage, canary):
    """An object that is deleted during the search has been swept, so the search starts again."""
    while True:
        try:
            return [key for key, data in garage.read_objects().items() if canary in data]
        except FileNotFoundError:
            continue


def test_erased_records_leave_the_bucket_and_stay_out_after_a_restore(start_cluster, garage, tmp_path):
    records = create_records()
    records += [create_record(user_id, 1) | {"text": f"{user_id}canary"} for user_id in ("erased", "kept")]
    expected_digests = compute_expected_digests(remove_users(records, ["erased"]))
    cluster = start_cluster(create_config(extra=garage.format_config()))
    with cluster.create_client() as client:
        client.ingest(records[:-1])
        client.wait_until_settled(WAIT_SECONDS)
        assert find_objects(garage, b"erasedcanary")
        get_json_output("backup", "--data-directory", cluster.data_directory, "--output", tmp_path / "backup")
        client.ingest(records[-1:])  # The restore finds this record only in the bucket.
        # The new store processes know the earlier uploads only from their listing.
        cluster.signal_processes(signal.SIGKILL, role="store")
        client.erase(["erased"]).wait_until("purged", WAIT_SECONDS)
        assert get_settled_digests(client) == expected_digests
    assert find_objects(garage, b"keptcanary") and not find_objects(garage, b"erasedcanary")
    assert not list(cluster.data_directory.glob("node-*/objects/*/*segment*"))

    cluster.stop()
    shutil.rmtree(cluster.data_directory / "metadata")
    get_json_output("restore", "--data-directory", cluster.data_directory, "--backup", tmp_path / "backup")
    assert not find_objects(garage, b"erasedcanary")
    cluster.start()
    with cluster.create_client() as client:
        assert get_settled_digests(client) == expected_digests
        assert all(client.audit_shard(index).is_match for index in range(len(expected_digests)))


def test_raw_copy_and_restored_copy_leave_the_original_objects(start_cluster, garage, tmp_path):
    cluster = start_cluster(create_config(extra=garage.format_config()), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records())
        expected_digests = get_settled_digests(client)
    get_json_output("backup", "--data-directory", cluster.data_directory, "--output", tmp_path / "backup")
    cluster.stop()
    segment_keys = {key for key in garage.read_objects() if "segment" in key}
    shutil.copytree(cluster.data_directory, tmp_path / "copy")
    with pytest.raises(ExpungeError, match="--moved"), TemporaryCluster(tmp_path / "copy", cluster.config_text, 1):
        pass

    cluster.start()
    (tmp_path / "restored").mkdir()
    shutil.copy(cluster.data_directory / "secrets.json", tmp_path / "restored")
    with closing(TemporaryCluster(tmp_path / "restored", cluster.config_text, 1)) as copy:
        arguments = ["--data-directory", copy.data_directory, "--backup", tmp_path / "backup"]
        arguments += ["--config", cluster.data_directory / "config.toml", "--base-port", copy.base_port]
        get_json_output("restore", *arguments, "--nodes", 1, "--copy", "--allow-lost-ledger")
        copy.start()
        with copy.create_client() as client:
            assert get_settled_digests(client) == expected_digests
            client.erase(["u0"]).wait_until("purged", WAIT_SECONDS)
    assert segment_keys and segment_keys <= garage.read_objects().keys()
    with cluster.create_client() as client:
        assert get_settled_digests(client) == expected_digests
        assert all(client.audit_shard(index).is_match for index in range(len(expected_digests)))


def test_erasures_are_acknowledged_and_predictions_continue_while_the_bucket_is_down(start_cluster, garage):
    cluster = start_cluster(create_config(extra=garage.format_config()))
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        client.predict(["word1"])
        garage.freeze_process()
        try:
            erasure = client.erase(["u0"])
            assert client.predict(["word1"]).voting_shards == 3
        finally:
            garage.process.send_signal(signal.SIGCONT)
        assert erasure.wait_until("purged", WAIT_SECONDS).matched_records == 6


def test_model_that_is_corrupt_in_the_bucket_is_trained_again(start_cluster, garage):
    cluster = start_cluster(create_config(extra=garage.format_config()), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records())
        digests = get_settled_digests(client)
        scores = client.predict(["word1"]).scores
    cluster.stop()
    for key, data in garage.read_objects().items():
        if key.endswith("-model"):
            obstore.put(garage.open_store(), key, bytes(len(data)))
    for path in cluster.data_directory.glob("node-*/objects/*/*-model"):
        path.unlink()
    cluster.start()
    with cluster.create_client() as client:
        wait_until(lambda: all(shard.training_count > 1 for shard in client.get_status().shards))
        assert (get_settled_digests(client), client.predict(["word1"]).scores) == (digests, scores)
