"""A store counts only copies that exist, and reports the calls that fail."""

import dataclasses

import pytest
from msgspec.structs import replace

from expunge.errors import UnavailableError
from expunge.services.store import bucket_directory, bucket_scrubber, bucket_verifier, server
from expunge.storage.bucket import objects as bucket_objects
from expunge.storage.bucket import s3_client
from expunge.storage.objects.client import ObjectLostError
from tests.support.store_cluster import FAST_OPTIONS, put_shard, run_store_cluster
from tests.support.waiting import wait_until_async

KEY = "shard-0/1-segment"
DATA = b"records"


async def commit_segment(cluster):
    objects = cluster.open_objects()
    segment = await objects.put(KEY, DATA)
    await cluster.sweep(last_attempt_id=1, shards=[await put_shard(objects, 1, [segment])])
    return segment


async def test_store_with_two_names_confirms_a_write_once(cluster):
    await cluster.stop_nodes(0, 1)
    objects = cluster.open_objects(2)
    objects.set_nodes([*cluster.nodes, replace(cluster.nodes[2], name="lost-node")])
    with pytest.raises(UnavailableError):
        await objects.put(KEY, DATA)


async def test_store_does_not_answer_for_the_previous_node_at_its_address(cluster):
    lost_node = replace(cluster.nodes[2], name="lost-node")
    await cluster.sweep(nodes=[*cluster.nodes, lost_node])
    await wait_until_async(lambda: all(poll.unreachable_nodes == (lost_node,) for poll in cluster.last_polls.values()))


async def test_deleted_copy_is_repaired_and_added_garbage_is_swept_without_a_scrub(cluster):
    await commit_segment(cluster)
    await wait_until_async(lambda: cluster.list_holders(KEY) == {0, 1, 2})
    cluster.get_path(0, KEY).unlink()
    (garbage_path := cluster.get_path(0, "shard-0/1-old-segment")).write_bytes(DATA)
    await wait_until_async(lambda: cluster.list_holders(KEY) == {0, 1, 2} and not garbage_path.exists())


async def test_count_names_the_nodes_among_which_the_copies_are_divided(tmp_path):
    async with run_store_cluster(
        tmp_path, options=dataclasses.replace(FAST_OPTIONS, owner_timeout_seconds=1)
    ) as cluster:
        await wait_until_async(lambda: len(cluster.last_polls["node-0"].counted_node_names) == 3)
        await cluster.stop_nodes(2)
        await wait_until_async(lambda: cluster.last_polls["node-0"].counted_node_names == {"node-0", "node-1"})


async def test_bucket_error_is_reported_until_the_bucket_works(tmp_path, mock_s3, monkeypatch):
    async with run_store_cluster(tmp_path, 1, s3=mock_s3.config) as cluster:
        mock_s3.intercept_request = lambda request: (403, "AccessDenied")
        with pytest.raises(UnavailableError):
            await cluster.open_objects().put(KEY, DATA)
        await wait_until_async(lambda: "AccessDenied" in cluster.last_polls["node-0"].bucket_error)
        mock_s3.intercept_request = lambda request: None
        monkeypatch.setattr(bucket_directory, "SAFETY_CHECK_INTERVAL_SECONDS", 0)
        await wait_until_async(lambda: not cluster.last_polls["node-0"].bucket_error)


async def test_idle_store_reports_a_new_expiration_rule(tmp_path, mock_s3, monkeypatch):
    monkeypatch.setattr(server, "SAFETY_CHECK_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(bucket_objects, "RULE_CHECK_INTERVAL_SECONDS", 0)
    async with run_store_cluster(tmp_path, 1, s3=mock_s3.config) as cluster:
        await commit_segment(cluster)
        assert not cluster.last_polls["node-0"].bucket_error
        rule = "<Rule><Status>Enabled</Status><Expiration><Days>30</Days></Expiration></Rule>"
        mock_s3.rules["LifecycleConfiguration"] = rule
        await wait_until_async(lambda: "lifecycle" in cluster.last_polls["node-0"].bucket_error)


async def test_object_that_a_read_misses_in_the_bucket_is_lost_until_it_returns(tmp_path, mock_s3, monkeypatch):
    monkeypatch.setattr(bucket_verifier, "RECHECK_INTERVAL_SECONDS", 0.1)
    async with run_store_cluster(tmp_path, 1, s3=mock_s3.config) as cluster:
        segment = await commit_segment(cluster)
        del mock_s3.objects[f"expunge/cluster/{KEY}"]
        with pytest.raises(ObjectLostError):
            await cluster.open_objects().get(segment)
        await wait_until_async(lambda: cluster.last_polls["node-0"].lost_keys == (KEY,))
        mock_s3.objects[f"expunge/cluster/{KEY}"] = DATA
        await wait_until_async(lambda: not cluster.last_polls["node-0"].lost_keys)


async def test_scrub_reports_a_damaged_object_in_the_bucket_that_nothing_reads(tmp_path, mock_s3, monkeypatch):
    monkeypatch.setattr(bucket_scrubber, "MIN_PAUSE_SECONDS", 0.02)
    options = dataclasses.replace(FAST_OPTIONS, scrub_pause_seconds=0.02)
    async with run_store_cluster(tmp_path, 3, options, mock_s3.config) as cluster:
        await commit_segment(cluster)
        mock_s3.objects[f"expunge/cluster/{KEY}"] = bytes(len(DATA))
        await wait_until_async(lambda: any(poll.lost_keys == (KEY,) for poll in cluster.last_polls.values()))


@pytest.mark.parametrize("response", [(403, "AccessDenied"), (500, "InternalError")])
async def test_failed_read_is_reported_until_the_object_is_readable(tmp_path, mock_s3, monkeypatch, response):
    monkeypatch.setattr(bucket_verifier, "RECHECK_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(bucket_directory, "SAFETY_CHECK_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(s3_client, "_MAX_RETRY_COUNT", 0)
    async with run_store_cluster(tmp_path, 1, s3=mock_s3.config) as cluster:
        segment = await commit_segment(cluster)
        mock_s3.intercept_request = lambda request: response if request.key.endswith(KEY) else None
        with pytest.raises(UnavailableError):
            await cluster.open_objects().get(segment)
        await wait_until_async(lambda: response[1] in cluster.last_polls["node-0"].bucket_error)
        assert not cluster.last_polls["node-0"].lost_keys
        mock_s3.intercept_request = lambda request: None
        await wait_until_async(lambda: not cluster.last_polls["node-0"].bucket_error)
