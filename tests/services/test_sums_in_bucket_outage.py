"""The sum of a version that drops one shard, while the bucket refuses every request."""

import dataclasses

import pytest

from expunge.services.store.model_copies import OWNER_COUNT
from expunge.storage.objects.client import ObjectLostError
from expunge.storage.objects.s3 import BucketReadError
from tests.services.test_reducer import Shards
from tests.support.store_cluster import FAST_OPTIONS, run_store_cluster
from tests.support.waiting import wait_until_async

# No owner fetches a copy, and the uploader's stays in its memory.
BUFFERED_OPTIONS = dataclasses.replace(FAST_OPTIONS, buffer_bytes=64 * 1024**2, write_delay_seconds=3600)


@pytest.mark.parametrize(("node_count", "options"), [(1, FAST_OPTIONS), (3, BUFFERED_OPTIONS)])
@pytest.mark.parametrize("response", [(403, "AccessDenied"), (503, "ServiceUnavailable")])
async def test_reducer_without_a_partial_sum_adds_the_remaining_voters(
    tmp_path, mock_s3, node_count, options, response
):
    async with run_store_cluster(tmp_path, node_count, options, s3=mock_s3.config) as cluster:
        shards = Shards(cluster)
        await shards.publish_models(range(4))
        for index in range(node_count):
            await shards.start_reducer(index)
        try:
            mock_s3.intercept_request = lambda request: response
            del shards.voters[0]
            await shards.check_sums()
        finally:
            for index in range(node_count):
                await shards.stop_reducer(index)


async def test_owners_fetch_copies_which_outlast_the_uploader_and_are_swept(tmp_path, mock_s3):
    async with run_store_cluster(tmp_path, 4, s3=mock_s3.config) as cluster:
        shards = Shards(cluster)
        await shards.publish_models(range(4))
        models = [voter.reference for voter in shards.voters.values()]
        holders = [{0, *cluster.rank_indexes(model.key)[:OWNER_COUNT]} for model in models]
        await wait_until_async(lambda: [cluster.list_holders(model.key) for model in models] == holders)
        del shards.voters[0]
        await shards.sweep()
        assert not cluster.list_holders(models[0].key)
        objects = cluster.open_objects(3)
        with pytest.raises(ObjectLostError):
            await objects.get(models[0])
        await cluster.stop_nodes(0)
        mock_s3.intercept_request = lambda request: (403, "AccessDenied")
        for model in models[1:]:
            assert len(await objects.get(model)) == model.size
        # The nodes' lack of a copy says nothing about the bucket.
        with pytest.raises(BucketReadError):
            await objects.get(models[0])


@pytest.mark.xfail(strict=True, raises=BucketReadError, reason="journal/bugs/store-crash-loses-model-copies.md")
async def test_copy_of_a_new_model_survives_a_crash_of_its_uploader(tmp_path, mock_s3):
    async with run_store_cluster(tmp_path, 3, BUFFERED_OPTIONS, s3=mock_s3.config) as cluster:
        shards = Shards(cluster)
        await shards.publish_models(range(1))
        model = shards.voters[0].reference
        has_file = 0 in cluster.list_holders(model.key)
        await cluster.stop_nodes(0)
        if not has_file:  # A stop may flush the buffers, which a crash discards.
            cluster.get_path(0, model.key).unlink(missing_ok=True)
        await cluster.start_nodes(0)
        mock_s3.intercept_request = lambda request: (403, "AccessDenied")
        assert len(await cluster.open_objects(1).get(model)) == model.size
