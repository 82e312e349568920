"""P4, P6 and P7 in time-compressed waves on real processes, under a stream of erasures that never stops.

No assertion bounds a duration from above, so none depends on the machine's speed.
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import timedelta

import pyarrow as pa

from expunge.config import EnsembleConfig
from expunge.data.records.placement import compute_shard_indexes
from tests.support.in_memory_shard import create_record
from tests.support.waiting import WAIT_SECONDS, wait_until

SHARD_COUNT = 16
FLOOR_COUNT = 12
SLICE_COUNT = 4
# One shard has enough users for a stream of WAIT_SECONDS.
USER_COUNT = 6400
WAVE_USERS_PER_SHARD = 10
# The stream asks for more retrains than three slots can run.
MIN_SLICE_SECONDS = 0.5
STREAM_INTERVAL_SECONDS = 0.4
SHORT_DEADLINE_SECONDS = 8
FENCE_AGE = timedelta(seconds=6)
# The leader converts `received_at` to its monotonic clock.
CLOCK_TOLERANCE = timedelta(seconds=0.1)


def create_config(min_slice_seconds, deadline_seconds=900):
    return f"""
        ensemble = {{ shard_count = {SHARD_COUNT} }}
        erasure = {{ deadline_seconds = {deadline_seconds} }}
        training = {{ slots_per_node = 1, min_slice_seconds = {min_slice_seconds} }}
    """


def start_loaded_cluster(start_cluster, config_text):
    """Return the cluster, and an iterator over the user ids of each shard. The first training is not paced."""
    user_ids = [f"u{index}" for index in range(USER_COUNT)]
    cluster = start_cluster(create_config(min_slice_seconds=0))
    with cluster.create_client() as client:
        client.ingest(create_record(user_id, offset) for user_id in user_ids for offset in range(SLICE_COUNT))
        client.wait_until_settled(WAIT_SECONDS)
    cluster.config_text = config_text
    cluster.start()
    indexes = compute_shard_indexes(pa.array(user_ids, pa.large_string()), EnsembleConfig(shard_count=SHARD_COUNT))
    return cluster, [itertools.compress(user_ids, indexes == index) for index in range(SHARD_COUNT)]


def send_wave(client, shard_users):
    user_ids = [next(users) for _ in range(WAVE_USERS_PER_SHARD) for users in shard_users]
    with ThreadPoolExecutor(8) as executor:
        return list(executor.map(lambda user_id: client.erase([user_id], wait="queued"), user_ids))


@contextmanager
def run_erasure_stream(client, shard_users, hot_users=None):
    """Erase a user of each shard in rotation until the block ends. Yields the growing list of erasures.

    With `hot_users`, every second step also erases one of them, which is more often than their shard can retrain.
    """
    erasures, stop = [], threading.Event()

    def send_erasures():
        for step_index, users in enumerate(itertools.cycle(shard_users)):
            erasures.append(client.erase([next(users)], wait="queued"))
            if hot_users and step_index % 2:
                erasures.append(client.erase([next(hot_users)], wait="queued"))
            if stop.wait(STREAM_INTERVAL_SECONDS):
                return

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(send_erasures)
        try:
            yield erasures
        finally:
            stop.set()
        future.result()


def list_voters(client, first_version, last_version):
    """Return the voters of each version in the inclusive range."""
    return [client.get_version(version).voters for version in range(first_version, last_version + 1)]


def check_recovery_under_stream(client, erasures, shard_users):
    """Check that every shard returns while erasures keep arriving, and then settles. Return the last version."""
    first_version = client.get_status().version

    def is_retrained(erasure):
        assert client.predict(["word1 word2"]).voting_shards > 0
        return client.get_erasure(erasure.id).retrained_at is not None

    first_rotation_length = SHARD_COUNT + SHARD_COUNT // 2
    with run_erasure_stream(client, shard_users, hot_users=shard_users[1]) as stream:
        wait_until(lambda: len(stream) >= first_rotation_length)
        for erasure in erasures + stream[:first_rotation_length]:
            wait_until(lambda erasure=erasure: is_retrained(erasure))
        last_stream_version = client.get_status().version
    returned_indexes = {
        voter.index
        for voters in list_voters(client, first_version, last_stream_version)
        for voter in voters
        if voter.erasure_sequence > 0
    }
    assert returned_indexes == set(range(SHARD_COUNT))
    status = client.wait_until_settled(WAIT_SECONDS)
    expected_count = (USER_COUNT - len(erasures) - len(stream)) * SLICE_COUNT
    assert (status.voting_shards, status.record_count) == (SHARD_COUNT, expected_count)
    assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))
    return status.version


def test_wave_keeps_the_floor_and_every_shard_returns(start_cluster):
    cluster, shard_users = start_loaded_cluster(start_cluster, create_config(MIN_SLICE_SECONDS))
    with cluster.create_client() as client:
        first_version = client.wait_until_settled(WAIT_SECONDS).version
        last_version = check_recovery_under_stream(client, send_wave(client, shard_users), shard_users)
        assert FLOOR_COUNT <= min(map(len, list_voters(client, first_version, last_version))) < SHARD_COUNT


def test_deadline_overrides_the_floor_and_every_shard_returns(start_cluster):
    """No retrain can end, so only the deadline can acknowledge the wave.

    An erasure in a dropped shard is acknowledged without waiting, so it marks a point in the leader's history. An
    erasure that had reached FENCE_AGE when such a marker arrived must be acknowledged no later than the marker.
    """
    cluster, shard_users = start_loaded_cluster(start_cluster, create_config(3600, SHORT_DEADLINE_SECONDS))
    marker_users, wave_shard_users = shard_users[0], shard_users[1:-1]
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        first_erasure = client.erase([next(marker_users)])
        wave = send_wave(client, wave_shard_users)
        last_due_at = max(erasure.received_at for erasure in wave) + FENCE_AGE + CLOCK_TOLERANCE
        with run_erasure_stream(client, [marker_users]) as stream:
            wait_until(lambda: stream and stream[-1].received_at >= last_due_at)
        markers = [marker.wait_until("acknowledged", WAIT_SECONDS) for marker in stream]
        wave = [erasure.wait_until("acknowledged", WAIT_SECONDS) for erasure in wave]
        assert client.predict(["word1 word2"]).voting_shards == 1

    for erasure in wave:
        due_at = erasure.received_at + FENCE_AGE + CLOCK_TOLERANCE
        marker = next(marker for marker in markers if marker.received_at >= due_at)
        assert erasure.acknowledged_at <= marker.acknowledged_at
    first_due_at = min(erasure.received_at for erasure in wave) + FENCE_AGE - CLOCK_TOLERANCE
    early_indexes = {
        index % len(wave_shard_users) for index, erasure in enumerate(wave) if erasure.acknowledged_at < first_due_at
    }
    assert SHARD_COUNT - 1 - len(early_indexes) >= FLOOR_COUNT

    cluster.config_text = create_config(MIN_SLICE_SECONDS)
    cluster.start()
    with cluster.create_client() as client:
        check_recovery_under_stream(client, [first_erasure, *wave, *markers], shard_users)
