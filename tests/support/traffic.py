"""SDK traffic that runs beside an operator's procedure."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from tests.support.in_memory_shard import Record, create_record
from tests.support.system import compute_expected_digests, get_settled_digests, remove_users

MIN_REQUEST_COUNT = 4


@contextmanager
def run_checked_traffic(cluster, stored_records: list[Record]) -> Iterator[None]:
    """Ingest, erase and predict during the block. Check that no request failed and that nothing was lost."""
    is_finished = threading.Event()
    records, erased_ids, versions = list(stored_records), [], []

    def repeat_request(send) -> int:
        with cluster.create_client() as client:
            request_count = 0
            while not is_finished.wait(0.02):
                send(client, request_count)
                request_count += 1
            return request_count

    def send_record(client, index):
        records.append(create_record(f"new{index}", 5))
        assert client.ingest(records[-1:]).accepted == 1

    def send_erasure(client, index):
        user_id = f"u{index % 200}" if index % 5 == 0 else f"unknown{index}"
        erased_ids.append(user_id)
        assert client.erase([user_id]).state != "queued"

    def send_prediction(client, index):
        versions.append(client.predict(["word1 word2"]).version)

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(repeat_request, send) for send in (send_record, send_erasure, send_prediction)]
        try:
            yield
        finally:
            is_finished.set()
        assert min(future.result() for future in futures) >= MIN_REQUEST_COUNT
    assert versions == sorted(versions)
    with cluster.create_client() as client:
        assert get_settled_digests(client) == compute_expected_digests(remove_users(records, erased_ids))
