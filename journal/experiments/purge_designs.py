"""Write one copy of a shard's purge in each of several designs, and print its bytes, operations and CPU time.

The segments and patches are those of real jobs. See journal/decisions/purge-cost.md.
Run it from the repository root, on Linux: python -m journal.experiments.purge_designs
It runs at commit 64742d8f, which has the binary diff.
"""

import argparse
import ctypes
import os
import tempfile
import time
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.objects.binary_diff import find_copies
from expunge.data.objects.segments import decode_segment
from expunge.data.records.schema import validate_records
from expunge.files.synthetic import SyntheticData
from expunge.storage.disk.durability import replace_files, sync_path
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard

PAGE_BYTES = 4096
# A standard volume: 125 MiB/s, and 3,000 operations a second of at most 256 KiB. An fsync takes about three.
BYTES_PER_SECOND, OPERATIONS_PER_SECOND, MAX_OPERATION_BYTES, SYNC_OPERATIONS = 125 * 2**20, 3000, 256 * 1024, 3
USER_BLOCK_COUNT = 256
PUNCH_HOLE = 3
libc = ctypes.CDLL(None)


def write_files(directory: str, files: dict[str, bytes], cost: Counter) -> None:
    replace_files({f"{directory}/{name}": data for name, data in files.items()}, should_sync=True)
    for data in files.values():
        cost.update(bytes=-len(data) // PAGE_BYTES * -PAGE_BYTES, syncs=1, writes=-(-len(data) // MAX_OPERATION_BYTES))


def replace_segments(directory: str, pairs: list[tuple[bytes, bytes]], cost: Counter) -> None:
    write_files(directory, {f"new-{index}": new for index, (old, new) in enumerate(pairs) if old != new}, cost)
    for index, (old, new) in enumerate(pairs):
        if old != new:
            os.unlink(f"{directory}/{index}")
    sync_path(directory)


def split_overlay(old: bytes, new: bytes) -> tuple[bytes, np.ndarray]:
    """Return the bytes of `new` that no whole page of `old` has, and whether each page of `old` is still needed."""
    is_kept, parts, end = np.zeros(-(-len(old) // PAGE_BYTES), bool), [], 0
    for offset, old_offset, size in find_copies(np.frombuffer(old, np.uint8), np.frombuffer(new, np.uint8)).tolist():
        first_page, end_page = -(-old_offset // PAGE_BYTES), (old_offset + size) // PAGE_BYTES
        if first_page < end_page:
            is_kept[first_page:end_page] = True
            parts.append(new[end : offset + first_page * PAGE_BYTES - old_offset])
            end = offset + end_page * PAGE_BYTES - old_offset
    return b"".join([*parts, new[end:]]), is_kept


def write_overlays(directory: str, overlays: dict[int, tuple[bytes, np.ndarray]], cost: Counter) -> None:
    """Keep each old file as the base of a small new one, and punch a hole for every page that has lost a byte."""
    write_files(directory, {f"new-{index}": data for index, (data, _) in overlays.items()}, cost)
    for index, (_, is_kept) in overlays.items():
        descriptor = os.open(f"{directory}/{index}", os.O_RDWR)
        for start, end in np.flatnonzero(np.diff(~is_kept, prepend=False, append=False)).reshape(-1, 2).tolist():
            bounds = ctypes.c_int64(start * PAGE_BYTES), ctypes.c_int64((end - start) * PAGE_BYTES)
            assert libc.fallocate(descriptor, PUNCH_HOLE, *bounds) == 0
            cost.update(holes=1)
        os.fsync(descriptor)
        os.close(descriptor)
        cost.update(syncs=1)


def zero_pages(directory: str, pages: dict[int, set[int]], cost: Counter) -> None:
    """This omits the redo log that a torn write would need, so it is a lower bound."""
    for index, page_numbers in pages.items():
        descriptor = os.open(f"{directory}/{index}", os.O_RDWR)
        for page in page_numbers:
            os.pwrite(descriptor, bytes(8), page * PAGE_BYTES)
        os.fsync(descriptor)
        os.close(descriptor)
        run_count = sum(page - 1 not in page_numbers for page in page_numbers)
        cost.update(bytes=len(page_numbers) * PAGE_BYTES, writes=run_count, syncs=1)


def list_erased_pages(segments: list[bytes], user_ids: pa.Array, column_shares: list[float]) -> dict[int, set[int]]:
    """Return the pages with an erased record, if each column were uncompressed and had that share of a segment."""
    pages, starts = {}, np.cumsum([0, *column_shares[:-1]])
    for index, data in enumerate(segments):
        is_erased = pc.is_in(decode_segment(data, ["user_id"])["user_id"], user_ids).to_numpy()
        if len(positions := np.flatnonzero(is_erased) / len(is_erased)):
            offsets = (starts[:, None] + np.outer(column_shares, positions)) * len(data)
            pages[index] = set((offsets // PAGE_BYTES).astype(int).ravel().tolist())
    return pages


def measure_design(name: str, old_files: list[bytes], purge, *changes) -> None:
    with tempfile.TemporaryDirectory() as directory:
        write_files(directory, dict(enumerate(old_files)), Counter())
        cost, start_time = Counter(), time.thread_time()
        purge(directory, *changes, cost)
        cpu_ms = 1000 * (time.thread_time() - start_time)
    operation_count = cost["writes"] + SYNC_OPERATIONS * cost["syncs"]
    seconds = max(cost["bytes"] / BYTES_PER_SECOND, operation_count / OPERATIONS_PER_SECOND)
    print(
        f"  {name}: {3 * cost['bytes'] / 1e6:.1f} MB in three copies; each has {operation_count} operations,"
        f" {cost['holes']} holes, {1000 * seconds:.0f} ms of a standard volume, and {cpu_ms:.0f} ms of CPU"
    )


def read_segments(shard: InMemoryShard) -> dict[int, bytes]:
    partitions = shard.read_manifest().partitions
    return {
        item.base.slice_indexes[0] << 64 | item.start_hash_word: shard.objects.get(item.base.reference)
        for item in partitions
    }


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--records", type=int, default=293_000)
parser.add_argument("--users", type=int, nargs="+", default=[1, 49, 122, 390])
arguments = parser.parse_args()
synthetic, shard = SyntheticData(arguments.records / 3e8, 0), InMemoryShard()
table = validate_records(pa.concat_tables(synthetic.iterate_chunks()), ONE_SHARD.ensemble)
shard.ingest(table)
shard.train()
users, record_blocks = np.random.default_rng(0).permutation(synthetic.user_count) + 1, table["user_id"].cast(pa.int64())
for user_count in arguments.users:
    erased, users, old = users[:user_count], users[user_count:], list(read_segments(shard).values())
    user_ids = pa.array(erased).cast(pa.large_string())
    shard.erase(**{f"erasure-{user_count}": user_ids.to_pylist()})
    shard.train()
    shard.rewrite()
    pairs = list(zip(old, read_segments(shard).values(), strict=True))
    print(f"{user_count} users, {pc.sum(pc.is_in(table['user_id'], user_ids))} records, {len(old)} segments")
    measure_design("whole segments", old, replace_segments, pairs)
    overlays = {index: split_overlay(*pair) for index, pair in enumerate(pairs) if pair[0] != pair[1]}
    measure_design("overlays", old, write_overlays, overlays)
    # The text, the two ids, the date, the record's hash, the two words of the user's hash, and its index.
    shares = np.array([82, 7, 12, 8, 16, 5, 5, 2]) / 137
    measure_design("columns in place", old, zero_pages, list_erased_pages(old, user_ids, list(shares)))
    measure_design("rows in place", old, zero_pages, list_erased_pages(old, user_ids, [1.0]))
    sizes = np.bincount(record_blocks.to_numpy() % USER_BLOCK_COUNT) * sum(map(len, old)) // table.num_rows
    blocks, changed_blocks = [os.urandom(size) for size in sizes.tolist()], set((erased % USER_BLOCK_COUNT).tolist())
    pairs = [(block, block[1:] if index in changed_blocks else block) for index, block in enumerate(blocks)]
    measure_design("files by user", blocks, replace_segments, pairs)
