"""A predictor that cannot answer must give a status on which clients try another one."""

import pytest

from expunge.services.predictor.batcher import WaitLimits
from tests.support.fake_serving import FakeControlPlane, create_config, encode_request, start_predictor


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/grpc-refusals-are-not-retried.md")
async def test_predictor_without_a_version_does_not_call_features_invalid(tmp_path):
    """Only the version's catalog shows whether a later ensemble has `extra_feature_count`."""
    plane = FakeControlPlane(config := create_config())
    plane.is_leader_up = plane.is_store_up = False
    options = {"wait_limits": WaitLimits(timeout_seconds=0.1), "waits_for_lease": False}
    async with start_predictor(tmp_path, config, plane, **options) as running:
        reply = await running.send_request(encode_request({"texts": ["hello"], "features": [[1.0]]}))
    assert reply.status == 503
