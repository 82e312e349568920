"""A bucket that accepts writes, listings and deletions, and refuses to return objects."""

import re

from tests.support.garage import format_s3_config
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import list_problem_codes


def test_health_reports_the_bucket_while_retraining_cannot_read_it(start_cluster, mock_s3):
    def refuse_reads(request):
        is_object_read = request.command == "GET" and re.search(r"/shard-\d+/", request.key)
        return (403, "AccessDenied") if is_object_read else None

    cluster = start_cluster(create_config(extra=format_s3_config(mock_s3.config)))
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        mock_s3.intercept_request = refuse_reads
        client.erase(["u0"])
        wait_until(lambda: "bucket_failing" in list_problem_codes(cluster))
        mock_s3.intercept_request = lambda request: None
        client.wait_until_settled(WAIT_SECONDS)
        wait_until(lambda: "bucket_failing" not in list_problem_codes(cluster))
