"""An erasure's jobs and the sweep work on a disk or a bucket that other objects have filled."""

import dataclasses
from contextlib import suppress

import pytest

from expunge.errors import DiskFullError, UnavailableError
from expunge.formats import ObjectReference
from expunge.storage.bucket.objects import Bucket
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.io_classes import IoClass
from tests.services.store import test_disk_reserve
from tests.services.store.test_disk_reserve import OBJECT_DATA, write_until_full
from tests.support.store_cluster import run_store_cluster
from tests.support.waiting import wait_until_async

cluster = test_disk_reserve.cluster


async def test_durable_checkpoints_leave_the_space_for_a_model(cluster):
    objects = cluster.open_objects()
    await write_until_full(objects, "shard-0/1-checkpoint")
    assert await write_until_full(objects, "shard-1/2-model", 1) == 1


async def test_objects_are_deleted_from_a_bucket_at_its_quota(mock_s3):
    mock_s3.objects["expunge/cluster/shard-0/1-segment"] = b"erased"
    mock_s3.intercept_request = lambda request: (403, "AccessDenied") if request.command == "PUT" else None
    with suppress(UnavailableError):
        await Bucket(mock_s3.config, "cluster").delete(["shard-0/1-segment"])
    assert mock_s3.objects == {}


@pytest.mark.parametrize(("io_class", "expected_count"), [(IoClass.BACKGROUND, 4), (IoClass.REPAIR, 2)])
async def test_builds_and_repair_leave_the_space_for_a_purge(cluster, io_class, expected_count):
    """The reserve has room for five objects."""
    objects = cluster.open_objects()

    async def fill_disks(attempt_id, io_class):
        for index in range(100):
            reference = ObjectReference(f"shard-{index}/{attempt_id}-segment", len(OBJECT_DATA), digest)
            try:
                await objects.put_group([(reference, OBJECT_DATA)], io_class)
            except DiskFullError:
                return index
        raise AssertionError("no write was refused")

    digest = compute_digest(OBJECT_DATA)
    await cluster.stop_nodes(0, 1, 2)
    cluster.options = dataclasses.replace(cluster.options, reserve_bytes=5 * len(OBJECT_DATA))
    await cluster.start_nodes(0, 1)  # A third copy in progress would count twice in the free space.
    assert await fill_disks(1, io_class) >= 40
    assert await fill_disks(2, IoClass.PURGE) == expected_count


@pytest.mark.parametrize("status", [400, 403])
async def test_store_that_starts_at_the_quota_frees_space_and_confirms_only_after_a_probe(tmp_path, mock_s3, status):
    garbage_key, open_key = "expunge/cluster/batches/1-batch", "expunge/cluster/batches/2-batch"
    async with run_store_cluster(tmp_path, 1, s3=mock_s3.config) as cluster:
        await cluster.stop_nodes(0)
        mock_s3.objects |= {garbage_key: b"erased", open_key: b"kept", "expunge/later-key": b""}
        mock_s3.intercept_request = lambda request: (status, "QuotaExceeded") if request.command == "PUT" else None
        cluster.publish_view(last_attempt_id=1)
        await cluster.start_nodes(0)
        await wait_until_async(lambda: garbage_key not in mock_s3.objects and cluster.last_polls["node-0"].bucket_error)
        assert not cluster.has_confirmed(0)
        mock_s3.intercept_request = lambda request: None
        await cluster.sweep()
        assert open_key in mock_s3.objects
