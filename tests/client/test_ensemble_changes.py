"""The SDK's requests while the ensembles and the versions change."""

import asyncio
import datetime
import math

import pytest

from expunge.errors import ConflictError, InvalidInputError
from tests.support.fake_cluster import create_error_reply, create_prediction_reply, create_reply

SERVER_COUNT = 2


async def test_preview_is_repeated_if_its_parts_have_read_different_ensembles(cluster, client):
    async def answer_preview(request):
        matches = {"matched_records": [3], "is_already_erased": [False], "total_matched_records": 3}
        return create_reply(matches | {"ensemble_id": int(request.query["part_index"])})

    for gateway in cluster.gateways:
        gateway.handler = answer_preview
    assert (await client.preview_erasure(["u1"])).matched_records == [3]


async def test_conflict_is_not_retried(cluster, client):
    for gateway in cluster.gateways:
        gateway.replies += [create_error_reply(409, "conflict"), create_error_reply(400, "invalid_input")]
    with pytest.raises(ConflictError):
        await client.audit_shard(0)
    assert len(cluster.list_requests("/v1/shards/0/audit")) == 1


@pytest.mark.parametrize("value", [math.inf, [math.nan], {"start": datetime.date(2026, 1, 1)}, datetime.time(12)])
async def test_option_that_json_would_change_is_refused(client, value):
    with pytest.raises(InvalidInputError, match=r"config\.model\.options\.limit"):
        await client.create_ensemble("next", {"model": {"name": "package:Model", "options": {"limit": value}}})


async def test_prediction_that_an_erasure_has_overtaken_is_requested_again(cluster, client):
    has_arrived, has_erased = asyncio.Event(), asyncio.Event()

    async def answer_late(request):
        version = int(request.headers["Expunge-Min-Version"])
        has_arrived.set()
        await has_erased.wait()
        return create_prediction_reply(version)

    await client.predict(["text"])
    for predictor in cluster.predictors:
        predictor.handler = answer_late
    prediction = asyncio.create_task(client.predict(["text"]))
    await has_arrived.wait()
    erasure = await client.erase(["u1"])
    has_erased.set()
    assert (await prediction).version == erasure.first_clean_version


async def test_first_prediction_below_the_token_is_requested_again_with_it(cluster, client):
    async def answer_with_oldest_version(request):
        return create_prediction_reply(int(request.headers.get("Expunge-Min-Version", 1)))

    for predictor in cluster.predictors:
        predictor.handler = answer_with_oldest_version
    erasure = await client.erase(["u1"])
    assert (await client.predict(["text"])).version == erasure.first_clean_version
