"""An outage of the ledger archive that starts between the commit of an erasure's time and the copy of its record."""

import threading
import time

from tests.support.disks import create_canary, find_canary
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import restore_and_start

DEADLINE_SECONDS = 8


def create_bucket_archive_config(mock_s3, min_slice_seconds=0):
    config = mock_s3.config
    tables = f"""
        [erasure]
        deadline_seconds = {DEADLINE_SECONDS}
        [serving]
        lease_seconds = 2
        [cluster.ledger_archive]
        endpoint = "{config.endpoint}"
        bucket = "{config.bucket}"
        access_key_id = "{config.access_key_id}"
        secret_access_key = "{config.secret_access_key}"
    """
    return create_config(min_slice_seconds, tables)


def fail_from_next_record_write(mock_s3):
    """Apply the next PUT of an erasure's record, and answer it and every later request with 503."""
    has_failed = threading.Event()

    def intercept_request(request):
        if not has_failed.is_set() and request.command == "PUT" and "_erasures_" in request.key:
            mock_s3.objects[request.key] = request.body
            has_failed.set()
        return (503, "ServiceUnavailable") if has_failed.is_set() else None

    mock_s3.intercept_request = intercept_request
    return has_failed


def test_restore_keeps_the_results_that_followed_the_archived_acknowledgment(start_cluster, mock_s3):
    cluster = start_cluster(create_bucket_archive_config(mock_s3, min_slice_seconds=0.4), node_count=1)
    with cluster.create_client() as client:
        client.ingest([*create_records(24), create_canary("author", 0)])
        client.wait_until_settled(WAIT_SECONDS)
        client.erase(["absent"]).wait_until("purged", WAIT_SECONDS)  # Later acknowledgments wait for no lease.
        wait_until(lambda: find_canary(cluster.data_directory, "author"))
        fail_from_next_record_write(mock_s3)
        erasure_id = client.erase(["author"], wait="queued").id
        wait_until(lambda: not find_canary(cluster.data_directory, "author"))
        wait_until(lambda: all(shard.state == "voting" for shard in client.get_status().shards))
    cluster.stop()
    mock_s3.intercept_request = lambda request: None
    restore_and_start(cluster)
    with cluster.create_client() as client:
        assert client.get_erasure(erasure_id, wait="purged").info.matched_records in (1, None)


def test_report_lists_an_erasure_that_was_queued_after_its_deadline(start_cluster, mock_s3):
    cluster = start_cluster(create_bucket_archive_config(mock_s3), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        client.wait_until_settled(WAIT_SECONDS)
        client.erase(["absent"]).wait_until("purged", WAIT_SECONDS)
        has_failed = fail_from_next_record_write(mock_s3)
        erasure_id = client.erase(["u0"], wait="queued").id
        wait_until(has_failed.is_set)
        time.sleep(DEADLINE_SECONDS + 1)
        misses = client.get_erasure_report().deadline_misses
        mock_s3.intercept_request = lambda request: None
        client.get_erasure(erasure_id, wait="acknowledged")
        assert len(client.get_erasure_report().deadline_misses) >= len(misses) > 0
