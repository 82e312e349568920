"""A gateway answers the SDK's long poll before the shipped nginx configuration abandons it."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor, wait

from expunge.client.async_client import LONG_POLL_SECONDS
from tests.support.garage import format_s3_config
from tests.support.machines import DEPLOY_DIRECTORY
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS


def test_queued_erasure_with_a_slow_id_search_is_answered_before_the_proxy_times_out(start_cluster, mock_s3):
    config = create_config(extra=format_s3_config(mock_s3.config))
    cluster = start_cluster(config, node_count=1)
    description, reads_resumed = cluster.read_description(), threading.Event()
    with cluster.create_client() as client:
        # Beside a number with a +, the erasure of numbers without one needs a search.
        client.ingest([*create_records(), {"user_id": "+15035550143", "text": "hello", "label": 0}])
        client.wait_until_settled(WAIT_SECONDS)

    def stall_read(request):
        if request.command == "GET" and not request.query:
            reads_resumed.wait(WAIT_SECONDS)

    nginx_config = (DEPLOY_DIRECTORY / "nginx.conf").read_text()
    timeout_seconds = int(re.search(r"(?s)location = /v1/erasures .*?proxy_read_timeout (\d+)s", nginx_config)[1])
    body = {"user_ids": list(range(10**10, 10**10 + 20_000))}
    headers = {"Prefer": f"respond-async, wait={LONG_POLL_SECONDS}"}
    mock_s3.intercept_request = stall_read
    with ThreadPoolExecutor(1) as executor:
        arguments = (description.gateway_urls[0], "POST", "/v1/erasures", description.token, body, headers)
        finished_calls, _ = wait([executor.submit(send_request, *arguments)], timeout_seconds)
        reads_resumed.set()
    assert finished_calls
