"""A slow prediction keeps one predictor busy, unless that one freezes."""

import asyncio

import pytest

from expunge.client import failover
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
