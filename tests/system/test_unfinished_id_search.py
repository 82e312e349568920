"""An erasure whose search for damaged spellings does not finish, because the records cannot be read."""

import threading

import pytest

from expunge import AsyncClient
from expunge.errors import DamagedIdError, UnavailableError
from tests.support.garage import format_s3_config
from tests.support.system import create_config, create_records, send_request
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
    config = create_config(extra=format_s3_config(mock_s3.config))
    cluster = start_cluster(config.replace("[ensemble]\n", '[ensemble]\nuser_id_type = "string"\n'), node_count=1)
    with cluster.create_client() as client:
        records = [{"user_id": user_id, "text": "hello", "label": 0} for user_id in ("2201", "2201.0")]
        # With records in every shard, `min_voting_share` allows an acknowledgment before the retraining.
        client.ingest([*records, *create_records()], verbatim_ids=True)
        client.wait_until_settled(WAIT_SECONDS)
    return cluster


def test_reply_reports_the_unfinished_search(cluster, reads_enabled):
    description = cluster.read_description()
    arguments = (description.gateway_urls[0], "POST", "/v1/erasures", description.token, {"user_ids": ["2201"]})
    reads_enabled.clear()
    reply = send_request(*arguments)
    assert (reply.status, reply.body.get("needs_id_search")) == (200, True)
    reads_enabled.set()
    wait_until(lambda: send_request(*arguments).body.get("code") == "damaged_id")


def test_wait_for_the_retraining_finishes_the_search(cluster, reads_enabled):
    with cluster.create_client() as client:
        reads_enabled.clear()
        erasure = client.erase([2201])
        reads_enabled.set()
        with pytest.raises(DamagedIdError, match="1 records remain"):
            erasure.wait_until("retrained", WAIT_SECONDS)
        assert erasure.needs_id_search
        client.erase(["2201.0"], verbatim_ids=True)
        assert not erasure.wait_until("retrained", WAIT_SECONDS).needs_id_search


def test_search_that_times_out_again_is_repeated_without_a_timeout(cluster, reads_enabled, monkeypatch):
    find_damaged_ids = AsyncClient.find_damaged_ids

    async def fail_search(*arguments):
        raise UnavailableError("no store answers")

    async def enable_reads_and_search(*arguments):
        reads_enabled.set()
        return await find_damaged_ids(*arguments)

    with cluster.create_client() as client:
        client.erase([2201], wait="retrained", verbatim_ids=True)
        reads_enabled.clear()
        erasure = client.erase([2201])
        monkeypatch.setattr(AsyncClient, "find_damaged_ids", fail_search)
        with pytest.raises(UnavailableError, match=f"{erasure.id} is durable.*no store answers"):
            erasure.wait_until("retrained", WAIT_SECONDS)
        monkeypatch.setattr(AsyncClient, "find_damaged_ids", enable_reads_and_search)
        with pytest.raises(DamagedIdError, match="1 records remain"):
            erasure.wait_until("retrained", WAIT_SECONDS)
