"""A predictor that is behind the others."""

import asyncio

import pytest

from expunge.services.predictor.batcher import WaitLimits
from tests.support.fake_serving import start_predictor


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/serving-lagging-predictor-waits.md")
async def test_lagging_predictor_answers_while_the_metadata_store_elects_a_leader(tmp_path):
    async with start_predictor(tmp_path, wait_limits=WaitLimits(timeout_seconds=0.3)) as running:
        running.plane.is_leader_up = running.plane.is_store_up = False
        running.plane.commit_version({0: None})
        assert (await running.predict_texts()).status == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/serving-late-sums-refuse-requests.md")
async def test_predictor_answers_while_only_its_own_sum_is_late(tmp_path):
    async with start_predictor(tmp_path, wait_limits=WaitLimits(timeout_seconds=0.3)) as running:
        model = running.plane.create_model(100)
        running.plane.map_gates[model.key] = asyncio.Event()
        running.plane.commit_version({0: model})
        assert (await running.predict_texts()).status == 200
