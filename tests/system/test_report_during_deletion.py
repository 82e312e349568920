"""A report names no ensemble, so the deletion of one must not fail it."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.ensembles import build_ensemble
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import wait_until

THREAD_COUNT = 16


# Not strict, because a report must be between two calls to the leader when the deletion is committed.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bug-report-fails-during-a-deletion.md")
def test_report_is_not_refused_while_an_ensemble_is_deleted(start_cluster):
    cluster, status_codes, stop = start_cluster(create_config(), node_count=1), [], threading.Event()
    description = cluster.read_description()
    url, token = description.gateway_urls[0], description.token

    def request_reports():
        while not stop.is_set():
            status_codes.append(send_request(url, "GET", "/v1/erasure-report", token).status)

    with cluster.create_client() as client, ThreadPoolExecutor(THREAD_COUNT) as executor:
        client.ingest(create_records(24))
        build_ensemble(client, "next")
        futures = [executor.submit(request_reports) for _ in range(THREAD_COUNT)]
        try:
            wait_until(lambda: len(status_codes) >= 10 * THREAD_COUNT)
            client.delete_ensemble("next")
        finally:
            stop.set()
        for future in futures:
            future.result()
    assert set(status_codes) - {503} == {200}
