"""An erasure in an upgraded cluster whose stored ids cannot be scanned, because the records cannot be read."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from expunge import AsyncClient
from expunge.errors import DamagedIdError, UnavailableError
from tests.support.garage import format_s3_config
from tests.support.system import create_records, send_request
from tests.support.unchecked_ids import create_unchecked_config, delete_id_scan
from tests.support.waiting import WAIT_SECONDS, wait_until


@pytest.fixture
def reads_enabled(mock_s3):
    """While this event is clear, each read of a manifest blocks."""
    event = threading.Event()

    def block_read(request):
        if request.command == "GET" and "-manifest" in request.key:
            event.wait(WAIT_SECONDS)

    event.set()
    mock_s3.intercept_request = block_read
    yield event
    event.set()


@pytest.fixture
def cluster(start_cluster, mock_s3, reads_enabled):
    cluster = start_cluster(create_unchecked_config(extra=format_s3_config(mock_s3.config)), node_count=1)
    with cluster.create_client() as client:
        records = [{"user_id": user_id, "text": "hello", "label": 0} for user_id in ("2201", "2201.0")]
        # With records in every shard, `min_voting_share` allows an acknowledgment before the retraining.
        client.ingest([*records, *create_records()], verbatim_ids=True)
        client.wait_until_settled(WAIT_SECONDS)
    delete_id_scan(cluster)
    reads_enabled.clear()
    cluster.start()
    return cluster


def test_reply_reports_the_unfinished_search(cluster, reads_enabled):
    description = cluster.read_description()
    arguments = (description.gateway_urls[0], "POST", "/v1/erasures", description.token)
    reply = send_request(*arguments, {"user_ids": ["2201"]})
    acknowledgment = send_request(*arguments, {"user_ids": ["2201"], "verbatim_ids": True})
    assert (reply.status, acknowledgment.status) == (503, 200)
    assert f"{acknowledgment.body['id']} is durable" in reply.body["error"]
    reads_enabled.set()
    wait_until(lambda: send_request(*arguments, {"user_ids": ["2201"]}).body.get("code") == "damaged_id")


def test_sdk_returns_no_erasure_before_the_search_has_finished(cluster, reads_enabled, monkeypatch):
    async def fail_search(*arguments):
        raise UnavailableError("no store answers")

    with cluster.create_client() as client, ThreadPoolExecutor(1) as executor:
        with monkeypatch.context() as patch, pytest.raises(UnavailableError, match=r"is durable.*no store answers"):
            patch.setattr(AsyncClient, "_search_damaged_ids", fail_search)
            client.erase([2201])
        call = executor.submit(client.erase, [2201])
        reads_enabled.set()
        with pytest.raises(DamagedIdError, match="1 records remain"):
            call.result()
        client.erase(["2201.0"], verbatim_ids=True)
        assert client.erase([2201], wait="retrained").matched_records == 1
