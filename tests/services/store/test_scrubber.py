"""The scrub verifies every copy on the device, and first brings the uncached ones back into the page cache."""

import errno
import itertools
import os
import random
import resource
from dataclasses import replace
from types import SimpleNamespace

import pytest

from expunge.formats import ObjectReference
from expunge.services.ledger.file_scrubber import FileScrubber
from expunge.services.store import scrubber
from expunge.services.store.options import StoreOptions
from expunge.storage.disk import device_reads
from expunge.storage.disk.device_reads import read_from_device
from expunge.storage.disk.durability import replace_file
from expunge.storage.objects import overlays
from expunge.storage.objects.protocol import ConfirmCopies
from tests.support.store_cluster import FAST_OPTIONS, put_shard, run_store_cluster
from tests.support.waiting import wait_until_async

COPY_COUNT = 300


@pytest.mark.parametrize(
    ("uncached_index", "cache_bytes", "free_bytes", "expected_deferred_count"),
    [(None, 10**9, 50, 0), (10, 10**9, 50, 200), (10, 100, 50, 0), (10, 10**9, 1, 0)],
)
async def test_pauses(monkeypatch, uncached_index, cache_bytes, free_bytes, expected_deferred_count):
    indexes, read_keys, verified_keys, pauses, block_counts = itertools.count(), [], [], [], [0]

    async def read(object_range, io_class):
        read_keys.append(object_range.key)
        block_counts[0] += next(indexes) == uncached_index

    async def sleep(seconds):
        pauses.append(len(read_keys))

    async def verify_on_device(reference, io_class):
        verified_keys.append(reference.key)

    sizes = {f"shard-0/1-segment-{index}": 1 for index in range(COPY_COUNT)}
    directory = SimpleNamespace(sizes={"shard-0": sizes}, has_copy=lambda reference: True, read=read)
    directory.count_stored_bytes = lambda: sum(sizes.values())
    directory.verify_on_device = verify_on_device
    references = SimpleNamespace(get_reference=lambda key: ObjectReference(key, 1, b""))
    monkeypatch.setattr(scrubber, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(scrubber, "_count_read_blocks", lambda: block_counts[0])
    monkeypatch.setattr(scrubber.psutil, "virtual_memory", lambda: SimpleNamespace(free=free_bytes, total=100))
    await scrubber.Scrubber(directory, references, StoreOptions(cache_bytes=cache_bytes)).scrub_copies()
    assert read_keys == list(sizes) and sorted(verified_keys) == sorted(sizes)
    assert (len(pauses), pauses.count(COPY_COUNT)) == (COPY_COUNT, 1 + expected_deferred_count)


def damage_device(monkeypatch, path):
    """Make the device return a damaged sector for the present file at `path`, while the page cache has it intact."""
    file = path.open("rb")  # While it is open, no other file gets its inode.
    status = os.fstat(file.fileno())  # A read in a thread may end after the caller has closed `file`.

    def read_damaged_file(read_path):
        data = read_from_device(read_path)
        if os.path.samestat(os.stat(read_path), status):
            data[512:1024] = bytes(512)
        return data

    monkeypatch.setattr(overlays, "read_from_device", read_damaged_file)
    return file


async def put_segment(cluster):
    objects = cluster.open_objects()
    segment = await objects.put("shard-0/1-segment-0", b"record" * 1000)
    await cluster.sweep(last_attempt_id=1, shards=[await put_shard(objects, 1, [segment])])
    await wait_until_async(lambda: len(cluster.list_holders(segment.key)) == 3)
    return segment


async def test_copy_that_is_damaged_only_on_the_device_is_written_again(tmp_path, monkeypatch):
    async with run_store_cluster(tmp_path, options=replace(FAST_OPTIONS, scrub_pause_seconds=0.02)) as cluster:
        path = cluster.get_path(1, (await put_segment(cluster)).key)
        with damage_device(monkeypatch, path) as file:
            await wait_until_async(lambda: os.fstat(file.fileno()).st_nlink == 0)
            monkeypatch.undo()
        assert path.read_bytes() == b"record" * 1000


async def test_copy_that_is_damaged_only_on_the_device_is_not_confirmed(cluster, monkeypatch):
    async def confirm_copy(node):
        return await cluster.pool.call(node.host, node.get_port("store"), ConfirmCopies([segment], node.name), 30)

    segment = await put_segment(cluster)
    with damage_device(monkeypatch, cluster.get_path(1, segment.key)):
        assert [await confirm_copy(node) for node in cluster.nodes] == [[segment.key], [], [segment.key]]
        monkeypatch.undo()


@pytest.mark.parametrize("size", [0, 1, 4096, 70_001])
def test_cached_file_is_read_from_the_device(tmp_path, size):
    replace_file(str(path := tmp_path / "file"), expected := random.Random(0).randbytes(size), should_sync=True)
    assert path.read_bytes() == expected
    block_count = resource.getrusage(resource.RUSAGE_SELF).ru_inblock
    assert read_from_device(path) == expected
    if os.major(path.stat().st_dev):  # A file system without a device counts no blocks.
        assert 512 * (resource.getrusage(resource.RUSAGE_SELF).ru_inblock - block_count) >= size


def test_file_is_read_where_only_the_direct_read_is_refused(tmp_path, monkeypatch):
    def refuse_read(*_):
        raise OSError(errno.EINVAL, "Invalid argument")

    (path := tmp_path / "file").write_bytes(b"content")
    monkeypatch.setattr(os, "preadv", refuse_read)
    assert read_from_device(path) == b"content"
    modification_time = 10**18
    os.utime(path, ns=(modification_time, modification_time))
    with path.open("r+b") as file:
        FileScrubber().scrub_part(file.fileno(), file.fileno())
    assert path.stat().st_mtime_ns == modification_time


@pytest.mark.parametrize(("step_seconds", "expected_kibibytes"), [(0.001, [128, 256, 128]), (0.03, [128] * 4)])
def test_direct_read_grows_its_steps_only_on_a_fast_device(tmp_path, monkeypatch, step_seconds, expected_kibibytes):
    def read_step(descriptor, buffers, offset):
        step_kibibytes.append(len(buffers[0]) // 1024)
        return preadv(descriptor, buffers, offset)

    (path := tmp_path / "file").write_bytes(expected := random.Random(0).randbytes(512 * 1024))
    step_kibibytes, preadv = [], os.preadv
    monkeypatch.setattr(os, "preadv", read_step)
    monkeypatch.setattr(device_reads, "time", SimpleNamespace(monotonic=lambda: len(step_kibibytes) * step_seconds))
    assert (read_from_device(path), step_kibibytes) == (expected, expected_kibibytes)
