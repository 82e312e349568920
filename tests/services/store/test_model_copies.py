"""The nodes' copies of the models in a bucket."""

from unittest.mock import AsyncMock, Mock

import pytest

from expunge.config import NodeConfig
from expunge.formats import ObjectReference
from expunge.protocol import ShardReferences
from expunge.services.store.model_copies import ModelCopier
from tests.support.store_cluster import run_store_cluster
from tests.support.waiting import wait_until_async

MODEL_KEY = "shard-0/1-model"


async def test_local_copy_does_not_hide_the_loss_of_a_model_from_the_bucket(tmp_path, mock_s3):
    async with run_store_cluster(tmp_path, 1, s3=mock_s3.config) as cluster:
        model = await cluster.open_objects().put(MODEL_KEY, b"weights")
        await cluster.sweep(shards=[ShardReferences(0, None, model)], last_attempt_id=1)
        await wait_until_async(lambda: cluster.list_holders(MODEL_KEY) == {0})
        await cluster.stop_nodes(0)
        (bucket_key,) = (key for key in mock_s3.objects if key.endswith(MODEL_KEY))
        del mock_s3.objects[bucket_key]
        await cluster.start_nodes(0)  # A store lists the bucket when it starts.
        await wait_until_async(lambda: (poll := cluster.last_polls.get("node-0")) and MODEL_KEY in poll.lost_keys)
        assert cluster.list_holders(MODEL_KEY) == {0}


@pytest.mark.parametrize("is_draining", [False, True])
async def test_draining_disk_fetches_no_model_of_the_member_with_its_name(is_draining):
    group = Mock(roots=Mock(models=[ObjectReference(MODEL_KEY, 1, b"")]))
    references = Mock(view=Mock(nodes=[NodeConfig("node-0")], is_draining=is_draining), groups={"shard-0": group})
    directory = Mock(has_copy=Mock(return_value=False), write_group=AsyncMock())
    copier = ModelCopier("node-0", directory, references, AsyncMock())
    for _ in range(2):
        await copier.fetch_owned_models()
    assert directory.write_group.await_count == (0 if is_draining else 1)
