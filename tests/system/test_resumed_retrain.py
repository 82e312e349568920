"""A slow retrain resumes from its checkpoints after a restart, and its model enforces only the erasures it applied."""

import time

from tests.support.in_memory_shard import create_record
from tests.support.system import compute_expected_digests, create_config, get_settled_digests, get_shard_index
from tests.support.waiting import WAIT_SECONDS, wait_until

SLICE_COUNT = 20
SLICE_SECONDS = 1


def test_retrain_resumes_after_a_restart_although_a_later_erasure_changes_its_first_slice(start_cluster):
    user_ids = [user_id for index in range(40) if get_shard_index(user_id := f"u{index}") == 0]
    records = {user_id: [create_record(user_id, offset) for offset in range(SLICE_COUNT)] for user_id in user_ids}
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        client.ingest(record for items in records.values() for record in items)
        client.wait_until_settled(WAIT_SECONDS)

    def restart_cluster(slice_seconds):
        cluster.config_text = create_config(slice_seconds)
        cluster.start()
        return cluster.create_client()

    # No job can end a slice while the erasure becomes too old for a later one to restart its retrain.
    with restart_cluster(3600) as client:
        first_erasure = client.erase([user_ids[0]], wait="queued")
        time.sleep(SLICE_COUNT * SLICE_SECONDS)
    with restart_cluster(SLICE_SECONDS) as client:
        # A job writes its second progress manifest after the leader has committed the first.
        names = set()
        wait_until(
            lambda: names.update(path.name for path in cluster.data_directory.rglob("*-manifest-*")) or len(names) > 1
        )
        second_erasure = client.erase([user_ids[1]], wait="queued")
        assert client.get_erasure(first_erasure.id).retrained_at is None
    with restart_cluster(SLICE_SECONDS) as client:
        wait_until(lambda: client.get_erasure(first_erasure.id).retrained_at)
        shard = client.get_status().shards[0]
        assert shard.erasure_sequence == 1
        assert shard.last_trained_slice_count < SLICE_COUNT
        assert (
            shard.model_digest == compute_expected_digests([item for key in user_ids[1:] for item in records[key]])[0]
        )
        assert client.get_erasure(second_erasure.id).acknowledged_at is None
    with restart_cluster(0) as client:
        expected_digests = compute_expected_digests([item for key in user_ids[2:] for item in records[key]])
        assert get_settled_digests(client) == expected_digests
        assert client.get_erasure(second_erasure.id).matched_records == SLICE_COUNT
