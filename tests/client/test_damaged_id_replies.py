"""The SDK reports a gateway's `damaged_id` to its caller."""

import contextlib

from expunge.errors import ExpungeError
from tests.support.fake_cluster import create_error_reply

SERVER_COUNT = 1


async def test_damaged_id_is_not_retried(cluster, client):
    cluster.gateways[0].replies += [create_error_reply(409, "damaged_id"), create_error_reply(400, "invalid_input")]
    with contextlib.suppress(ExpungeError):
        await client.erase(["7"], wait="queued")
    assert len(cluster.list_requests("/v1/erasures")) == 1
