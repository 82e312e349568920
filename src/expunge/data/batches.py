"""The batch object, in which ingested records wait until trainers fold them into segments.

Layout: the format version (uint64), one index entry for each shard present, then each shard's range. A range is one
Arrow IPC record batch message, so a trainer fetches and verifies its own shard's records only.
"""

import functools
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from blake3 import blake3

from expunge.config import EnsembleConfig
from expunge.data.columns import HASH_TYPE, create_hash_column, get_contiguous_array
from expunge.data.placement import compute_record_hashes, compute_shard_indexes, group_rows
from expunge.data.records import get_record_schema
from expunge.data.tombstones import TombstoneIndex, compute_user_hashes
from expunge.errors import InvariantError
from expunge.format_versions import BATCH_FORMAT
from expunge.formats import BatchObject, ByteRange, ObjectReference

_HEADER = BATCH_FORMAT.version.to_bytes(8, "little")
_INDEX_ENTRY = np.dtype([("shard_index", "<u8"), ("offset", "<u8"), ("size", "<u8"), ("digest", "V32")])


@dataclass(frozen=True)
class EncodedBatch:
    data: memoryview
    index_size: int
    index_digest: bytes
    # The shards that have records in the batch, ascending, as little-endian uint16.
    shard_indexes: bytes
    shard_ranges: dict[int, ByteRange]
    accepted_count: int
    # The first four bytes of each accepted record's user hash.
    user_prefixes: bytes
    # The indexes of the suppressed rows in the input table, ascending.
    suppressed_rows: np.ndarray


@functools.cache
def get_batch_schema(ensemble: EnsembleConfig) -> pa.Schema:
    """Return the record schema, followed by the keyed hash of the user and the hash of the record."""
    return pa.schema([*get_record_schema(ensemble), ("user_hash", HASH_TYPE), ("record_hash", HASH_TYPE)])


def encode_batch(
    table: pa.Table, ensemble: EnsembleConfig, key: bytes, tombstones: TombstoneIndex, erasure_sequence: int
) -> EncodedBatch:
    """Encode the validated records of `table`, less those that a tombstone through `erasure_sequence` matches."""
    table = table.combine_chunks()
    user_hashes = compute_user_hashes(table["user_id"], key)
    matches = tombstones.match_records(user_hashes, table["record_id"], erasure_sequence)
    accepted_rows = np.flatnonzero(matches.create_remaining_mask(table.num_rows))
    columns = [get_contiguous_array(column) for column in table.columns]
    columns += [create_hash_column(user_hashes), create_hash_column(compute_record_hashes(table, ensemble))]
    groups = list(group_rows(compute_shard_indexes(table["user_id"], ensemble)[accepted_rows]))
    order = accepted_rows[np.concatenate([rows for _, rows in groups])] if groups else accepted_rows
    records = pa.RecordBatch.from_arrays(columns, schema=get_batch_schema(ensemble)).take(order)

    index_size = len(_HEADER) + len(groups) * _INDEX_ENTRY.itemsize
    entries, ranges = [], []
    first_row, offset = 0, index_size
    for shard_index, rows in groups:
        data = memoryview(records.slice(first_row, len(rows)).serialize()).cast("B")
        entries.append((shard_index, offset, len(data), blake3(data).digest()))
        ranges.append(data)
        first_row += len(rows)
        offset += len(data)
    index_entries = np.array(entries, _INDEX_ENTRY)
    index = _HEADER + index_entries.tobytes()
    encoded_shard_indexes = index_entries["shard_index"].astype("<u2").tobytes()
    del records
    return EncodedBatch(
        # Unlike bytes.join on buffers, np.concatenate releases the GIL.
        data=np.concatenate([np.frombuffer(part, np.uint8) for part in (memoryview(index), *ranges)]).data,
        index_size=index_size,
        index_digest=blake3(index).digest(),
        shard_indexes=encoded_shard_indexes,
        shard_ranges={shard_index: ByteRange(offset, size, digest) for shard_index, offset, size, digest in entries},
        accepted_count=len(accepted_rows),
        user_prefixes=user_hashes[accepted_rows, 0].astype("<u4").tobytes(),
        suppressed_rows=matches.rows,
    )


def find_shard_range(index: bytes, shard_index: int) -> ByteRange | None:
    """Return the range that holds the shard's records, given the first `index_size` bytes of a batch."""
    if index[: len(_HEADER)] != _HEADER:
        raise InvariantError(f"a batch does not have format version {BATCH_FORMAT.version}")
    entries = np.frombuffer(index, _INDEX_ENTRY, offset=len(_HEADER))
    for _, offset, size, digest in entries[entries["shard_index"] == shard_index].tolist():
        return ByteRange(offset, size, digest)
    return None


def verify_batch(data: bytes | memoryview, key: str, ensemble: EnsembleConfig) -> BatchObject:
    """Check a whole batch against its own index and return its description, or raise InvariantError."""
    if data[: len(_HEADER)] != _HEADER or len(data) < len(_HEADER) + _INDEX_ENTRY.itemsize:
        raise InvariantError(f"{key} is not a batch of format version {BATCH_FORMAT.version}")
    # The first range starts where the index ends.
    index_size = int(np.frombuffer(data, _INDEX_ENTRY, 1, len(_HEADER))["offset"][0])
    index = memoryview(data)[:index_size]
    entry_count = max(len(index) - len(_HEADER), 0) // _INDEX_ENTRY.itemsize
    entries = np.frombuffer(data, _INDEX_ENTRY, entry_count, len(_HEADER))
    expected_offset = len(_HEADER) + entries.nbytes
    for shard_index, offset, size, digest in entries.tolist():
        if offset != expected_offset or blake3(data[offset : offset + size]).digest() != digest:
            raise InvariantError(f"the range of {key} at {expected_offset=} does not match the index")
        # No digest covers the shard index of a range.
        first_user_id = decode_shard_range(data[offset : offset + size], ensemble)["user_id"][:1]
        if int(compute_shard_indexes(first_user_id, ensemble)[0]) != shard_index:
            raise InvariantError(f"the range of {key} at {offset=} belongs to another shard than {shard_index=}")
        expected_offset += size
    if expected_offset != len(data):
        raise InvariantError(f"{key} has {len(data)} bytes, and its index covers {expected_offset}")
    return BatchObject(ObjectReference(key, len(data), blake3(data).digest()), index_size, blake3(index).digest())


def decode_shard_range(data: bytes | memoryview, ensemble: EnsembleConfig) -> pa.RecordBatch:
    """Return the records of one range without copying them."""
    return pa.ipc.read_record_batch(pa.py_buffer(data), get_batch_schema(ensemble))
