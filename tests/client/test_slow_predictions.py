"""A slow prediction keeps one predictor busy, unless that one freezes."""

import asyncio
import itertools

import pytest

from expunge.client import failover
from expunge.client.endpoints import EndpointPool
from tests.support.fake_cluster import TOKEN, create_prediction_reply
from tests.support.waiting import wait_until_async

SERVER_COUNT = 3


class SlowPredictors:
    """Each predictor holds its requests until `is_released` is set. `running` lists those that have one."""

    def __init__(self, cluster):
        self.running, self.is_released = [], asyncio.Event()
        for predictor in cluster.predictors:
            predictor.handler = lambda request, predictor=predictor: self._hold_request(predictor)

    async def _hold_request(self, predictor):
        self.running.append(predictor)
        try:
            await self.is_released.wait()
        finally:
            self.running.remove(predictor)
        return create_prediction_reply(5)


@pytest.mark.parametrize("freezes", [False, True])
async def test_duplicates_are_cancelled_while_the_first_predictor_is_live(cluster, client, monkeypatch, freezes):
    monkeypatch.setattr(failover, "SLOW_ATTEMPT_SECONDS", float("inf"))
    slow = SlowPredictors(cluster)
    call = asyncio.create_task(client.predict(["a"], timeout_seconds=60))
    await wait_until_async(lambda: len(slow.running) == SERVER_COUNT)
    monkeypatch.setattr(failover, "SLOW_ATTEMPT_SECONDS", 0)
    await wait_until_async(lambda: len(slow.running) == 1)
    assert not call.done()
    if freezes:
        (frozen,) = slow.running
        frozen.is_frozen = True
        await wait_until_async(lambda: len(slow.running) == 1 and slow.running != [frozen])
    slow.is_released.set()
    assert (await call).version == 5
    assert not any(
        request.headers["Authorization"].endswith(TOKEN) for request in cluster.list_requests("/health/live")
    )


async def test_first_large_batch_goes_to_one_predictor_unless_that_is_frozen(cluster, client):
    slow = SlowPredictors(cluster)
    call = asyncio.create_task(client.predict(["a" * 100] * 200, timeout_seconds=60))
    # The first duplicate is due after 0.6 s, and the probes are 0.1 s apart.
    await wait_until_async(lambda: len(cluster.list_requests("/health/live")) > 8)
    assert len(cluster.list_requests("/v1/predict")) == 1
    (frozen,) = slow.running
    frozen.is_frozen = True
    await wait_until_async(lambda: set(slow.running) - {frozen})
    slow.is_released.set()
    assert (await call).version == 5


async def test_duplicate_within_its_grace_time_does_not_cancel_the_first_attempt():
    """Otherwise each attempt ends with its grace time, and a request that needs longer never finishes."""
    attempt_numbers = itertools.count(1)

    async def send_request(url):
        attempt_number = next(attempt_numbers)
        await asyncio.sleep(1.5 if attempt_number == 1 else 3600)
        return attempt_number

    async def send_probe(url):
        return True

    pool = EndpointPool("predictor", [f"http://predictor-{index}" for index in range(SERVER_COUNT)], 0)
    policy = failover.RetryPolicy(60, 0.2, SERVER_COUNT, grace_seconds=0.5)
    assert await failover.FailoverCall(pool, send_request, policy, send_probe=send_probe).run() == 1


async def test_promotion_discards_the_measured_latencies(cluster, client):
    texts, names = ["a" * 100] * 200, ["default", "slow"]

    async def answer_request(request):
        return create_prediction_reply(5, ensemble=names.pop(0))

    for predictor in cluster.predictors:
        predictor.handler = answer_request
    await client.predict(texts)
    await client.predict(["a"], timeout_seconds=60)
    request_count, slow = len(cluster.list_requests("/v1/predict")), SlowPredictors(cluster)
    call = asyncio.create_task(client.predict(texts, timeout_seconds=60))
    await wait_until_async(lambda: len(cluster.list_requests("/health/live")) > 3 or len(slow.running) > 1)
    assert len(cluster.list_requests("/v1/predict")) == request_count + 1
    slow.is_released.set()
    await call
