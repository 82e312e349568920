"""P1: under overload an erasure is refused before its acknowledgment, and an acknowledged one is never lost."""

import json
import re
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from expunge.api import MAX_ERASURE_IDS
from expunge.services.gateway.erasures import MAX_QUEUED_IDS
from tests.support.in_memory_shard import create_record
from tests.support.system import create_config, send_request
from tests.support.waiting import wait_until


@pytest.mark.skipif(sys.platform != "linux", reason="the test reads the peak memory from /proc")
def test_concurrent_large_ingests_take_bounded_memory(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    description = cluster.read_description()
    gateway = psutil.Process(next(process.pid for process in description.processes if process.role == "gateway"))
    # The user is erased, so that the trainers and the disk get none of the gigabyte.
    record = {"user_id": "erased", "text": "word " * 12_000, "label": 0}
    body = json.dumps({"records": [record] * 2160}).encode()

    def ingest_body(_):
        url = description.gateway_urls[0]
        while (reply := send_request(url, "POST", "/v1/records", description.token, body)).status == 429:
            pass
        return reply.body["suppressed"]

    with cluster.create_client() as client, ThreadPoolExecutor(8) as executor:
        client.erase(["erased"])
        initial_bytes = gateway.memory_info().rss
        assert list(executor.map(ingest_body, range(8))) == [2160] * 8
    peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{gateway.pid}/status").read_text())[1]
    body_multiple = (int(peak_kib) * 1024 - initial_bytes) / len(body)
    # Two bodies are admitted at once. All eight took 30 times the size of one.
    assert body_multiple < 14


def test_full_erasure_queue_answers_429_and_applies_nothing(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    description = cluster.read_description()

    def erase_users(request_index):
        body = {"user_ids": list(range(request_index * MAX_ERASURE_IDS, (request_index + 1) * MAX_ERASURE_IDS))}
        return send_request(description.gateway_urls[0], "POST", "/v1/erasures", description.token, body)

    request_count = MAX_QUEUED_IDS // MAX_ERASURE_IDS + 8
    with cluster.create_client() as client, ThreadPoolExecutor(request_count) as executor:
        client.get_status()
        cluster.signal_processes(signal.SIGSTOP, role="controller")
        requests = [executor.submit(erase_users, index) for index in range(request_count)]
        try:
            wait_until(lambda: any(request.done() and request.result().status == 429 for request in requests))
            assert {request.result().status for request in requests if request.done()} <= {429, 503}
        finally:
            cluster.signal_processes(signal.SIGCONT, role="controller")
        replies = [request.result() for request in requests]
        assert {200, 429} <= {reply.status for reply in replies} <= {200, 429, 503}
        for index, reply in enumerate(replies):
            suppressed_count = client.ingest([create_record(str(index * MAX_ERASURE_IDS), 0)]).suppressed
            if reply.status == 429:
                assert (suppressed_count, reply.body["code"]) == (0, "overloaded")
                assert int(reply.headers["Retry-After"]) > 0
            elif reply.status == 200:
                assert suppressed_count == 1
