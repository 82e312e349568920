"""Ingest leaves the space that the jobs of an erasure need."""

import asyncio
import os
import shutil

import pytest

from expunge.errors import DiskFullError
from expunge.services.store import directory
from expunge.services.store.object_disk import ObjectDisk
from tests.support.store_cluster import run_store_cluster

DISK_BYTES = 1_000_000
OBJECT_DATA = bytes(20_000)


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    """Yield stores on disks of DISK_BYTES, where each file takes the size of OBJECT_DATA."""
    usage = shutil.disk_usage(tmp_path)._replace(total=DISK_BYTES)

    def get_disk_usage(path):
        used_bytes = len(OBJECT_DATA) * sum(len(names) for _, _, names in os.walk(path))
        return usage._replace(free=DISK_BYTES - used_bytes)

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    async with run_store_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def objects(cluster):
    return cluster.open_objects()


async def write_until_full(objects, key_prefix, max_count=100):
    """Return the number of objects that were written."""
    for index in range(max_count):
        try:
            await objects.put(f"{key_prefix}-{index}", OBJECT_DATA)
        except DiskFullError:
            return index
    return max_count


async def test_accepted_batches_can_be_compacted(objects):
    batch_count = await write_until_full(objects, "batches/1-batch")
    assert batch_count >= 15
    assert await write_until_full(objects, "shard-0/2-segment", batch_count) == batch_count


async def test_shard_larger_than_the_fixed_reserve_can_be_rewritten(objects):
    assert await write_until_full(objects, "shard-0/1-segment", 18) == 18
    batch_count = await write_until_full(objects, "batches/2-batch")
    assert batch_count > 0
    await write_until_full(objects, "shard-1/3-segment", batch_count)
    assert await write_until_full(objects, "shard-0/4-segment", 18) == 18


async def test_copied_batches_of_a_build_neither_need_nor_raise_the_reserve_for_compaction(objects):
    assert await write_until_full(objects, "batches/1-copy", 30) == 30
    assert await write_until_full(objects, "batches/2-batch", 5) == 5


async def test_copied_batches_leave_the_space_to_compact_ingested_ones(objects):
    assert await write_until_full(objects, "batches/1-batch", 15) == 15
    await write_until_full(objects, "batches/2-copy")
    assert await write_until_full(objects, "shard-0/3-segment", 15) == 15


@pytest.mark.parametrize(
    "late_batch_count",
    [
        0,
        pytest.param(
            4,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/import-fills-disks-before-its-pause.md"
            ),
        ),
    ],
)
async def test_store_asks_for_compaction_before_it_refuses_batches(cluster, objects, monkeypatch, late_batch_count):
    """The late batches are those that the leader has admitted before it gets the stores' reports."""
    monkeypatch.setattr(directory, "_IMPORT_MARGIN_BYTES", 3 * len(OBJECT_DATA))

    async def count_requests():
        for _ in range(2):  # The second view follows a poll that was sent after the writes.
            await cluster.sweep()
        return sum(poll.needs_compaction for poll in cluster.last_polls.values())

    batch_count = 0
    while await count_requests() < 2:
        await objects.put(f"batches/1-batch-{batch_count}", OBJECT_DATA)
        batch_count += 1
    assert batch_count >= 12
    batch_count += await write_until_full(objects, "batches/1-batch-late", late_batch_count)
    # The compaction writes about as much again before any batch is deleted, and live records are still accepted.
    for shard_index in range(batch_count):
        await objects.put(f"shard-{shard_index}/2-segment", OBJECT_DATA)
    assert await write_until_full(objects, "batches/3-batch", 1) == 1


@pytest.mark.xfail(strict=True, raises=DiskFullError, reason="journal/bugs/restore-space-check-has-no-margin.md")
async def test_written_bytes_of_a_pending_write_are_counted_once(tmp_path, monkeypatch):
    usage, write_group = shutil.disk_usage(tmp_path), ObjectDisk.write_group
    is_written, may_finish = asyncio.Event(), asyncio.Event()

    def get_disk_usage(path):
        """Return the usage of a disk with room for two segments."""
        return usage._replace(free=len(OBJECT_DATA) * (2 - len(list(tmp_path.rglob("*-segment-*")))))

    async def delay_first_write(*arguments):
        await write_group(*arguments)
        if not is_written.is_set():
            is_written.set()
            await may_finish.wait()

    async with run_store_cluster(tmp_path, 1) as cluster:
        monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
        monkeypatch.setattr(ObjectDisk, "write_group", delay_first_write)
        objects = cluster.open_objects()
        first_write = asyncio.create_task(objects.put("shard-0/1-segment-0", OBJECT_DATA))
        await is_written.wait()
        try:
            await objects.put("shard-1/2-segment-0", OBJECT_DATA)
        finally:
            may_finish.set()
            await first_write
