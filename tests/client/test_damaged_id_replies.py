"""The SDK reports a gateway's `damaged_id` to its caller."""

import contextlib

import pytest

from expunge.errors import ExpungeError, InvalidInputError
from tests.support.fake_cluster import create_error_reply

SERVER_COUNT = 1


async def test_damaged_id_is_not_retried(cluster, client):
    cluster.gateways[0].replies += [create_error_reply(409, "damaged_id"), create_error_reply(400, "invalid_input")]
    with contextlib.suppress(ExpungeError):
        await client.erase(["7"], wait="queued")
    assert len(cluster.list_requests("/v1/erasures")) == 1


@pytest.mark.parametrize("user_ids", [[], ["7"]])
async def test_gateway_of_the_previous_release_is_searched_for_whole_users(cluster, client, user_ids):
    message = "Object contains unknown field `records`"
    cluster.gateways[0].replies.append(create_error_reply(400, "invalid_input", message=message))
    assert await client.find_damaged_ids(user_ids, [{"user_id": "8", "record_id": "m1"}]) == []
    bodies = [request.decode_body() for request in cluster.list_requests("/v1/damaged-id-searches")]
    assert bodies[1:] == [{"user_ids": user_ids, "verbatim_ids": False}] * len(user_ids)


async def test_other_refusal_of_a_search_is_raised(cluster, client):
    cluster.gateways[0].replies.append(create_error_reply(400, "invalid_input"))
    with pytest.raises(InvalidInputError):
        await client.find_damaged_ids(records=[{"user_id": "8", "record_id": "m1"}])
