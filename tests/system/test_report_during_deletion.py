"""A report names no ensemble, so the deletion of one must not fail it."""

import threading
from concurrent.futures import ThreadPoolExecutor

from tests.support.ensembles import build_ensemble
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import wait_until

THREAD_COUNT = 16
# A report must be between two calls to the leader when a deletion is committed, so there are several deletions.
ENSEMBLE_NAMES = ("second", "third")


def test_report_is_not_refused_while_an_ensemble_is_deleted(start_cluster):
    cluster, status_codes, stop = start_cluster(create_config(), node_count=1), [], threading.Event()
    description = cluster.read_description()
    url, token = description.gateway_urls[0], description.token

    def request_reports():
        while not stop.is_set():
            status_codes.append(send_request(url, "GET", "/v1/erasure-report", token).status)

    with cluster.create_client() as client, ThreadPoolExecutor(THREAD_COUNT) as executor:
        client.ingest(create_records(24))
        for name in ENSEMBLE_NAMES:
            build_ensemble(client, name)
        futures = [executor.submit(request_reports) for _ in range(THREAD_COUNT)]
        try:
            wait_until(lambda: len(status_codes) >= 10 * THREAD_COUNT)
            for name in reversed(ENSEMBLE_NAMES):
                client.delete_ensemble(name)
        finally:
            stop.set()
        for future in futures:
            future.result()
    assert set(status_codes) - {503} == {200}
