"""Waiting erasures cannot take all of a gateway's descriptors, and a disconnected one holds nothing."""

import contextlib
import resource

import psutil
import pytest

from expunge import Client
from faults.cluster import get_process_label
from tests.support.system import create_config, create_records, read_reply, send_request, start_request
from tests.support.waiting import WAIT_SECONDS, wait_until

FILE_LIMIT = 256


def find_process(description, role):
    return next(
        child
        for child in psutil.Process().children(recursive=True)
        if child.pid in {process.pid for process in description.processes} and f"/{role}" in get_process_label(child)
    )


@pytest.fixture
def description(start_cluster):
    """A cluster whose gateway has FILE_LIMIT descriptors, and in which no erasure is retrained."""
    description = start_cluster(create_config(), node_count=1).read_description()
    with Client(description.gateway_urls, token=description.token, timeout_seconds=WAIT_SECONDS) as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        gateway, trainer = find_process(description, "gateway"), find_process(description, "trainer")
        gateway.parent().rlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
        gateway.kill()
        gateway.wait(WAIT_SECONDS)
        client.get_status()
    trainer.suspend()
    yield description
    with contextlib.suppress(psutil.NoSuchProcess):
        trainer.resume()


def test_waiting_erasures_leave_descriptors_free_and_end_with_their_connections(description):
    url, token = description.gateway_urls[0], description.token
    # This wave touches every shard, so it stays queued until the trainer resumes.
    wave = {"user_ids": [f"u{index}" for index in range(100)]}
    reply = send_request(url, "POST", "/v1/erasures", token, wave, {"Prefer": "respond-async"})
    path = f"/v1/erasures/{reply.body['id']}"

    def get_long_poll_status():
        with contextlib.suppress(OSError):
            connection = start_request(url, "GET", f"{path}?wait=purged&timeout_seconds=0.01", token)
            connection.sock.settimeout(5)
            return read_reply(connection).status

    with contextlib.ExitStack() as connections:
        for _ in range(FILE_LIMIT):
            with contextlib.suppress(ConnectionError):
                connections.callback(start_request(url, "POST", "/v1/erasures", token, wave).close)
        wait_until(lambda: get_long_poll_status() == 429, 30)
        assert send_request(url, "GET", path, token).body["state"] == "queued"
        headers = {"Prefer": "respond-async, wait=10"}
        assert send_request(url, "POST", "/v1/erasures", token, {"user_ids": ["u200"]}, headers).status in (200, 202)
    wait_until(lambda: get_long_poll_status() == 200, 30)
    find_process(description, "trainer").resume()
    wait_until(lambda: send_request(url, "GET", path, token).body["state"] != "queued")
