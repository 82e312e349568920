"""An erasure's jobs and the sweep work on a disk or a bucket that other objects have filled."""

from contextlib import suppress

import pytest

from expunge.errors import UnavailableError
from expunge.storage.bucket.objects import Bucket
from tests.services.store import test_disk_reserve
from tests.services.store.test_disk_reserve import write_until_full

cluster = test_disk_reserve.cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/store-full-space-stops-purges.md")
async def test_durable_checkpoints_leave_the_space_for_a_model(cluster):
    objects = cluster.open_objects()
    await write_until_full(objects, "shard-0/1-checkpoint")
    assert await write_until_full(objects, "shard-1/2-model", 1) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/store-full-space-stops-purges.md")
async def test_objects_are_deleted_from_a_bucket_at_its_quota(mock_s3):
    mock_s3.objects["expunge/cluster/shard-0/1-segment"] = b"erased"
    mock_s3.intercept_request = lambda request: (403, "AccessDenied") if request.command == "PUT" else None
    with suppress(UnavailableError):
        await Bucket(mock_s3.config, "cluster").delete(["shard-0/1-segment"])
    assert mock_s3.objects == {}
