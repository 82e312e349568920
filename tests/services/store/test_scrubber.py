"""The scrub pauses between cached copies, and not while it can bring others back into the page cache."""

import itertools
from types import SimpleNamespace

import pytest

from expunge.formats import ObjectReference
from expunge.services.store import scrubber
from expunge.services.store.options import StoreOptions

COPY_COUNT = 300


@pytest.mark.parametrize(
    ("uncached_index", "cache_bytes", "free_bytes", "expected_pause_count"),
    [(None, 10**9, 50, 300), (10, 10**9, 50, 100), (10, 100, 50, 300), (10, 10**9, 1, 300)],
)
async def test_pauses(monkeypatch, uncached_index, cache_bytes, free_bytes, expected_pause_count):
    indexes, read_keys, pauses, block_counts = itertools.count(), [], [], [0]

    async def read(object_range, io_class):
        read_keys.append(object_range.key)
        block_counts[0] += next(indexes) == uncached_index

    async def sleep(seconds):
        pauses.append(seconds)

    sizes = {f"shard-0/1-segment-{index}": 1 for index in range(COPY_COUNT)}
    directory = SimpleNamespace(sizes={"shard-0": sizes}, has_copy=lambda reference: True, read=read)
    directory.count_stored_bytes = lambda: sum(sizes.values())
    references = SimpleNamespace(get_reference=lambda key: ObjectReference(key, 1, b""))
    monkeypatch.setattr(scrubber, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(scrubber, "_count_read_blocks", lambda: block_counts[0])
    monkeypatch.setattr(scrubber.psutil, "virtual_memory", lambda: SimpleNamespace(free=free_bytes, total=100))
    await scrubber.Scrubber(directory, references, StoreOptions(cache_bytes=cache_bytes)).scrub_copies()
    assert (read_keys, len(pauses)) == (list(sizes), expected_pause_count)
