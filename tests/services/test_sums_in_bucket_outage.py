"""The sum of a version that drops one shard, while the bucket refuses every request."""

import asyncio

import pytest

from tests.services.test_reducer import Shards
from tests.support.store_cluster import run_store_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/serving-fence-needs-bucket.md")
async def test_reducer_without_a_partial_sum_adds_the_remaining_voters(tmp_path, mock_s3):
    async with run_store_cluster(tmp_path, 1, s3=mock_s3.config) as cluster:
        shards = Shards(cluster)
        await shards.publish_models(range(4))
        await shards.start_reducer(0)
        try:
            mock_s3.intercept_request = lambda request: (403, "AccessDenied")
            del shards.voters[0]
            (error,) = await asyncio.gather(shards.check_sums(), return_exceptions=True)
        finally:
            await shards.stop_reducer(0)
    assert error is None
