"""A deadline miss stays in the report after a recovery."""

import pytest

from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import restore_and_start
from tests.system.test_pending_states import create_bucket_archive_config, fail_from_next_record_write


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-recovery-drops-late-acknowledgment.md")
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
