"""A deadline miss stays in the report after a recovery."""

from tests.support.disks import replace_directory
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import restore_and_start, take_snapshot
from tests.system.test_pending_states import create_bucket_archive_config, fail_from_next_record_write


def test_restore_keeps_the_miss_of_an_erasure_whose_record_was_not_confirmed(start_cluster, mock_s3):
    cluster = start_cluster(create_bucket_archive_config(mock_s3), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        client.wait_until_settled(WAIT_SECONDS)
        client.erase(["absent"]).wait_until("purged", WAIT_SECONDS)
        fail_from_next_record_write(mock_s3)
        erasure_id = client.erase(["u0"], wait="queued").id
        wait_until(lambda: erasure_id in [miss.id for miss in client.get_erasure_report().deadline_misses])
    cluster.stop()
    mock_s3.intercept_request = lambda request: None
    restore_and_start(cluster)
    with cluster.create_client() as client:
        assert erasure_id in [miss.id for miss in client.get_erasure_report().deadline_misses]


def test_rollback_keeps_the_miss_of_an_erasure_that_was_not_retrained(start_cluster, mock_s3, tmp_path):
    cluster = start_cluster(create_bucket_archive_config(mock_s3), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        client.wait_until_settled(WAIT_SECONDS)
    cluster.config_text = create_bucket_archive_config(mock_s3, min_slice_seconds=600)
    take_snapshot(cluster, tmp_path / "snapshot")
    with cluster.create_client() as client:
        client.erase(["absent"]).wait_until("purged", WAIT_SECONDS)
        fail_from_next_record_write(mock_s3)
        erasure_id = client.erase(["u0"], wait="queued").id
        wait_until(lambda: erasure_id in [miss.id for miss in client.get_erasure_report().deadline_misses])
        mock_s3.intercept_request = lambda request: None
        client.get_erasure(erasure_id, wait="acknowledged")
        expected_misses = client.get_erasure_report().deadline_misses
    cluster.stop()
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        assert erasure_id in [miss.id for miss in expected_misses]
        assert client.get_erasure_report().deadline_misses == expected_misses
