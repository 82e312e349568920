"""A PUT that the bucket applies after its store has given up on it, or has died."""

import asyncio
import dataclasses

from expunge.services.store.bucket_directory import CLEAN_SHUTDOWN_FILE_NAME
from expunge.services.store.late_uploads import SIGNATURE_LIFETIME_SECONDS, LateUploads
from tests.support.store_cluster import FAST_OPTIONS, run_store_cluster
from tests.support.waiting import wait_until_async

LATE_KEY = "expunge/cluster/batches/1-batch"
LONG_DELAY_OPTIONS = dataclasses.replace(FAST_OPTIONS, late_upload_seconds=3600)


async def test_store_confirms_no_sweep_soon_after_a_crash_and_deletes_the_late_object(tmp_path, mock_s3):
    async with run_store_cluster(tmp_path, 1, LONG_DELAY_OPTIONS, mock_s3.config) as cluster:
        await cluster.sweep(last_attempt_id=1)
        await cluster.stop_nodes(0)
        await cluster.start_nodes(0)
        await cluster.sweep()  # A clean shutdown delays nothing.
        await cluster.stop_nodes(0)
        (cluster.get_directory(0) / CLEAN_SHUTDOWN_FILE_NAME).unlink()
        await cluster.start_nodes(0)
        for _ in range(2):  # The second object lands after a listing.
            mock_s3.objects[LATE_KEY] = b"records"
            await wait_until_async(lambda: LATE_KEY not in mock_s3.objects)
        assert not cluster.has_confirmed(0)


async def test_removal_of_a_node_delays_the_sweeps_of_the_others(tmp_path, mock_s3):
    async with run_store_cluster(tmp_path, 2, LONG_DELAY_OPTIONS, mock_s3.config) as cluster:
        await cluster.stop_nodes(1)
        cluster.publish_view(last_attempt_id=1, nodes=cluster.nodes[:1])
        await asyncio.sleep(0.5)
        mock_s3.objects[LATE_KEY] = b"records"
        await wait_until_async(lambda: LATE_KEY not in mock_s3.objects)
        assert not cluster.has_confirmed(0)


def run_sweep(uploads, now):
    """Sweep the round `now`, and return the confirmed round."""
    if uploads.is_listing_due(now):
        uploads.record_listing(now, now, (1, now))
    return uploads.confirm_sweep((1, now))[1]


def test_sweep_is_confirmed_by_a_listing_after_the_delay():
    uploads = LateUploads(delay_seconds=30)
    assert run_sweep(uploads, 1) == 1
    uploads.record_unknown_outcome(2)
    assert [run_sweep(uploads, now) for now in (3, 31, 32, 33)] == [1, 1, 32, 33]
    assert uploads.is_listing_due(34)
    run_sweep(uploads, SIGNATURE_LIFETIME_SECONDS + 2)
    assert not uploads.is_listing_due(SIGNATURE_LIFETIME_SECONDS + 100)


def test_continual_failures_delay_confirmations_without_stopping_them():
    uploads = LateUploads(delay_seconds=30)
    for now in range(1, 200):
        uploads.record_unknown_outcome(now)
        assert now - 60 <= run_sweep(uploads, now) <= max(0, now - 30)
