"""An ingest of an expired record while its shard has yet to apply the cutoff."""

from datetime import UTC, datetime, timedelta

from tests.support.system import SHARD_COUNT, get_shard_index
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_failing_unpromoted_rewrites import create_dated_records


def test_served_model_does_not_learn_a_correction_that_ingest_reported_as_expired(start_cluster):
    config = f'[model]\nname = "logistic"\n[ensemble]\nshard_count = {SHARD_COUNT}\n[training]\nslots_per_node = 2\n'
    cluster, last_index = start_cluster(config, node_count=1), SHARD_COUNT - 1
    # Shard 0 has 100 slices that remain, so its expiry delays that of the last shard.
    slow_record, record = (
        next(item for item in create_dated_records(2) if get_shard_index(item["user_id"]) == index)
        for index in (0, last_index)
    )
    dates = [datetime.now(UTC) - timedelta(age_days) for age_days in (*range(0, 3000, 30), 4000)]
    with cluster.create_client() as client:
        client.ingest([record, *(slow_record | {"created_at": date} for date in dates)])
        expected_digest = client.wait_until_settled(WAIT_SECONDS).shards[last_index].model_digest
    cluster.config_text += "min_slice_seconds = 2\n[retention]\nmax_age_days = 3500\n"
    cluster.start()
    with cluster.create_client() as client:
        client.confirm_retention(3500)
        correction = record | {"record_id": "m", "revision": 1, "text": "expired", "created_at": dates[-1]}
        # The duplicate of `record` makes the shard train, whether or not the batch holds `correction`.
        training_count = client.get_status().shards[last_index].training_count
        client.ingest([record, correction])
        wait_until(lambda: client.get_status().shards[last_index].training_count > training_count)
        assert client.get_status().shards[last_index].model_digest == expected_digest
