"""Clients that stall or flood one route of a gateway do not block the others."""

import contextlib
import random

from expunge import Client
from tests.support.system import create_config, create_records, get_shard_index, read_reply, send_request, start_request
from tests.support.waiting import WAIT_SECONDS

STALLED_BACKUP_COUNT = 32
INGEST_CLIENT_COUNT = 500


def test_exports_and_erasures_proceed_beside_stalled_backups_and_small_ingests(start_cluster):
    description, generator = start_cluster(create_config(), node_count=1).read_description(), random.Random(0)
    url, token, shard_index = description.gateway_urls[0], description.token, get_shard_index("u0")
    with Client(url, token=token) as client, contextlib.ExitStack() as connections:
        # The shard's archive must exceed the socket buffers and the gateway's queue of parts.
        records = [
            record | {"record_id": f"{record['record_id']}-{index}", "text": generator.randbytes(30_000).hex()}
            for record in create_records(1)
            for index in range(150)
        ]
        client.ingest(records)
        client.wait_until_settled(WAIT_SECONDS)
        for _ in range(STALLED_BACKUP_COUNT):
            connection = start_request(url, "POST", f"/v1/backup/shards/{shard_index}", token)
            connections.callback(connection.close)
            assert connections.enter_context(connection.getresponse()).status == 200
        body = {"records": [{"user_id": "u1", "text": "hello", "label": 0}]}
        ingests = [start_request(url, "POST", "/v1/records", token, body) for _ in range(INGEST_CLIENT_COUNT)]
        assert client.erase(["u2"]).acknowledged_at is not None
        assert send_request(url, "GET", f"/v1/shards/{shard_index}/records", token).status == 200
        assert {read_reply(connection).status for connection in ingests} == {200}
