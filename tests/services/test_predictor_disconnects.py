"""A predictor does not score the requests of a client that has disconnected."""

import asyncio
import threading

from expunge import AsyncClient
from expunge.services.predictor.scoring import Scorer
from tests.services.test_predictor_overload import UNFUSED, slow_down_model
from tests.support.fake_serving import SECRETS, create_config, start_predictor
from tests.support.waiting import WAIT_SECONDS, wait_until_async


async def test_long_request_ends_when_the_sdk_cancels_it(tmp_path, monkeypatch):
    scored_inputs, is_cancelled, compute_scores = [], threading.Event(), Scorer.compute_scores

    def record_inputs(scorer, ensemble, config, inputs, body_bytes):
        scored_inputs.extend(inputs)
        assert "cancelled" not in inputs or is_cancelled.wait(WAIT_SECONDS)
        return compute_scores(scorer, ensemble, config, inputs, body_bytes)

    async with start_predictor(tmp_path, create_config(ensemble=UNFUSED)) as running:
        slow_down_model(monkeypatch)
        monkeypatch.setattr(Scorer, "compute_scores", record_inputs)
        url = f"http://127.0.0.1:{running.port}"
        async with AsyncClient(url, SECRETS.token, predictor_urls=[url]) as client:
            call = asyncio.create_task(client.predict(["cancelled"] * 256))
            await wait_until_async(lambda: "cancelled" in scored_inputs)
            call.cancel()
            await asyncio.wait([call])
            is_cancelled.set()
            # Long requests take turns, so the first would have ended before this one.
            assert len((await client.predict(["completed"] * 256)).scores) == 256
    assert scored_inputs.count("cancelled") < 128
