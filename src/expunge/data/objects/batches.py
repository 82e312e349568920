"""The batch object, in which ingested records wait until trainers compact them into segments.

Layout: the format version (uint64), one index entry for each shard present, then each shard's range. A range is one
Arrow IPC record batch message, so a trainer fetches and verifies its own shard's records only.

A batch holds each of its records once for each ensemble that it was written for, under cluster-wide shard indexes.

Format 2 adds the column `revision`, and is written only for records that need it. It also has marker batches, whose
one range holds markers (`revisions.py`) for every shard that the batch is committed to. Format 3 also adds all
extra fields (`extra_fields.py`), again only for records that need them.
"""

import functools
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from blake3 import blake3

from expunge.catalog import MAX_SHARD_COUNT, Layouts, Routes, get_ensemble_id, get_local_index
from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import HASH_TYPE, create_hash_column, get_contiguous_array, get_hashes
from expunge.data.objects.revisions import encode_markers
from expunge.data.records.extra_fields import add_extra_columns, has_extra_values, list_extra_columns, list_extra_fields
from expunge.data.records.placement import compute_record_hashes, compute_shard_indexes, create_expired_mask, group_rows
from expunge.data.records.schema import REVISION_FIELD, get_record_schema, get_revisions
from expunge.data.tombstones.index import TombstoneIndex, compute_user_hashes
from expunge.errors import InvariantError
from expunge.format_versions import BATCH_FORMAT
from expunge.formats import BatchObject, ByteRange, ObjectReference

# The `shard_index` of the range of a marker batch.
MARKER_RANGE_INDEX = 2**64 - 1
PLAIN_VERSION, REVISION_VERSION, EXTRA_FIELDS_VERSION = 1, 2, 3
_HEADER_BYTES = 8
_INDEX_ENTRY = np.dtype([("shard_index", "<u8"), ("offset", "<u8"), ("size", "<u8"), ("digest", "V32")])


@dataclass(frozen=True)
class EncodedBatch:
    data: memoryview
    index_size: int
    index_digest: bytes
    # The shards that have records in the batch, ascending.
    routes: Routes
    shard_ranges: dict[int, ByteRange]
    # The records in the batch. These include expired ones with a revision, which still supersede others.
    accepted_count: int
    # The first four bytes of each accepted record's user hash.
    user_prefixes: bytes
    # The indexes of the suppressed rows in the input table, ascending.
    suppressed_rows: np.ndarray
    # The same for the other rows that are dated before the cutoff.
    expired_rows: np.ndarray


@functools.cache
def get_batch_schema(ensemble: EnsembleConfig, format_version: int = PLAIN_VERSION) -> pa.Schema:
    """Return the record schema, followed by the keyed hash of the user and the hash of the record."""
    fields = [*get_record_schema(ensemble), ("user_hash", HASH_TYPE), ("record_hash", HASH_TYPE)]
    if format_version >= REVISION_VERSION:
        fields.append(REVISION_FIELD)
    if format_version >= EXTRA_FIELDS_VERSION:
        fields += list_extra_fields(has_text=not ensemble.feature_count)
    return pa.schema(fields)


def encode_batch(
    table: pa.Table,
    layouts: Layouts,
    key: bytes,
    tombstones: TombstoneIndex,
    erasure_sequence: int,
    cutoff_day: int = 0,
) -> EncodedBatch:
    """Encode the validated records of `table`, less those that a tombstone through `erasure_sequence` matches."""
    table = table.combine_chunks()
    user_hashes = compute_user_hashes(table["user_id"], key)
    matches = tombstones.match_records(user_hashes, table["record_id"], erasure_sequence)
    is_remaining, revisions = matches.create_remaining_mask(table.num_rows), get_revisions(table)
    is_expired = is_remaining & create_expired_mask(table, cutoff_day)
    accepted_rows = np.flatnonzero(is_remaining & (~is_expired | (revisions > 0)))
    format_version, optional_columns = (REVISION_VERSION, [revisions]) if revisions.any() else (PLAIN_VERSION, [])
    if has_extra_values(table):
        table = add_extra_columns(table)
        format_version = EXTRA_FIELDS_VERSION
        optional_columns = [revisions, *(get_contiguous_array(table[name]) for name in list_extra_columns(table))]
    record_columns = table.select(get_record_schema(next(iter(layouts.values()))).names).columns
    columns = [*map(get_contiguous_array, record_columns), create_hash_column(user_hashes)]
    ranges: dict[int, memoryview] = {}
    routes: Routes = {}
    for ensemble_id, layout in layouts.items():
        groups = list(group_rows(compute_shard_indexes(table["user_id"], layout)[accepted_rows]))
        order = accepted_rows[np.concatenate([rows for _, rows in groups])] if groups else accepted_rows
        record_hashes = create_hash_column(compute_record_hashes(table, layout))
        arrays = [*columns, record_hashes, *optional_columns]
        records = pa.RecordBatch.from_arrays(arrays, schema=get_batch_schema(layout, format_version)).take(order)
        first_row = 0
        for local_index, rows in groups:
            message = records.slice(first_row, len(rows)).serialize()
            ranges[ensemble_id * MAX_SHARD_COUNT + local_index] = memoryview(message).cast("B")
            first_row += len(rows)
        routes[ensemble_id] = np.array([local_index for local_index, _ in groups], "<u2").tobytes()
        del records

    entries = []
    offset = index_size = _HEADER_BYTES + len(ranges) * _INDEX_ENTRY.itemsize
    for shard_index, data in ranges.items():
        entries.append((shard_index, offset, len(data), blake3(data).digest()))
        offset += len(data)
    index = format_version.to_bytes(_HEADER_BYTES, "little") + np.array(entries, _INDEX_ENTRY).tobytes()
    return EncodedBatch(
        # Unlike bytes.join on buffers, np.concatenate releases the GIL.
        data=np.concatenate([np.frombuffer(part, np.uint8) for part in (memoryview(index), *ranges.values())]).data,
        index_size=index_size,
        index_digest=blake3(index).digest(),
        routes=routes,
        shard_ranges={shard_index: ByteRange(offset, size, digest) for shard_index, offset, size, digest in entries},
        accepted_count=len(accepted_rows),
        user_prefixes=user_hashes[accepted_rows, 0].astype("<u4").tobytes(),
        suppressed_rows=matches.rows,
        expired_rows=np.flatnonzero(is_expired),
    )


def encode_marker_batch(markers: np.ndarray, layouts: Layouts) -> EncodedBatch:
    """Encode `markers` for all shards of `layouts`."""
    data, index_size = encode_markers(markers), _HEADER_BYTES + _INDEX_ENTRY.itemsize
    entry = (MARKER_RANGE_INDEX, index_size, len(data), blake3(data).digest())
    index = REVISION_VERSION.to_bytes(_HEADER_BYTES, "little") + np.array([entry], _INDEX_ENTRY).tobytes()
    routes = {key: np.arange(layout.shard_count, dtype="<u2").tobytes() for key, layout in layouts.items()}
    return EncodedBatch(
        data=memoryview(index + data),
        index_size=index_size,
        index_digest=blake3(index).digest(),
        routes=routes,
        shard_ranges={},
        accepted_count=0,
        user_prefixes=b"",
        suppressed_rows=np.empty(0, np.int64),
        expired_rows=np.empty(0, np.int64),
    )


def read_batch_version(index: bytes | memoryview) -> int:
    """Return the format of the batch that starts with `index`. Raises InvariantError for an unknown one."""
    format_version = int.from_bytes(index[:_HEADER_BYTES], "little")
    BATCH_FORMAT.check_version(format_version, "a batch")
    return format_version


def find_shard_range(index: bytes, shard_index: int) -> ByteRange | None:
    """Return the range that holds the shard's records, given the first `index_size` bytes of a batch."""
    read_batch_version(index)
    entries = np.frombuffer(index, _INDEX_ENTRY, offset=_HEADER_BYTES)
    for _, offset, size, digest in entries[entries["shard_index"] == shard_index].tolist():
        return ByteRange(offset, size, digest)
    return None


def verify_batch(data: bytes | memoryview, key: str, layouts: Layouts, last_ensemble_id: int) -> BatchObject:
    """Check a whole batch against its own index and return its description, or raise InvariantError.

    An ensemble through `last_ensemble_id` that `layouts` lacks was deleted.
    """
    format_version = read_batch_version(data)
    if len(data) < _HEADER_BYTES + _INDEX_ENTRY.itemsize:
        raise InvariantError(f"{key} has {len(data)} bytes, which is less than the index of any batch")
    # The first range starts where the index ends.
    index_size = int(np.frombuffer(data, _INDEX_ENTRY, 1, _HEADER_BYTES)["offset"][0])
    index = memoryview(data)[:index_size]
    entry_count = max(len(index) - _HEADER_BYTES, 0) // _INDEX_ENTRY.itemsize
    entries = np.frombuffer(data, _INDEX_ENTRY, entry_count, _HEADER_BYTES)
    expected_offset = _HEADER_BYTES + entries.nbytes
    user_checksums: Counter[int] = Counter()
    for shard_index, offset, size, digest in entries.tolist():
        if offset != expected_offset or blake3(data[offset : offset + size]).digest() != digest:
            raise InvariantError(f"the range of {key} at {expected_offset=} does not match the index")
        expected_offset += size
        if shard_index == MARKER_RANGE_INDEX:
            continue
        # No digest covers the shard index of a range.
        ensemble_id = get_ensemble_id(shard_index)
        records = decode_shard_range(data[offset : offset + size], next(iter(layouts.values())), format_version)
        user_checksums[ensemble_id] += int(get_hashes(records["user_hash"]).astype(np.uint32).sum(dtype=np.uint64))
        layout = layouts.get(ensemble_id)
        if layout and compute_shard_indexes(records["user_id"][:1], layout)[0] != get_local_index(shard_index):
            raise InvariantError(f"the range of {key} at {offset=} belongs to another shard than {shard_index=}")
    # A damaged shard index may name an ensemble whose layout is unknown. That ensemble then has other records.
    if len(set(user_checksums.values())) > 1 or min(user_checksums, default=0) > last_ensemble_id:
        raise InvariantError(f"the ranges of {key} do not form the same records in ensembles {sorted(user_checksums)}")
    if expected_offset != len(data):
        raise InvariantError(f"{key} has {len(data)} bytes, and its index covers {expected_offset}")
    return BatchObject(ObjectReference(key, len(data), blake3(data).digest()), index_size, blake3(index).digest())


def list_ranges(index: bytes | memoryview) -> dict[int, ByteRange]:
    """Return the ranges of records by shard index, given the first `index_size` bytes of a batch."""
    entries = np.frombuffer(index, _INDEX_ENTRY, offset=_HEADER_BYTES).tolist()
    return {shard_index: ByteRange(*fields) for shard_index, *fields in entries if shard_index != MARKER_RANGE_INDEX}


def decode_listed_ranges(
    index: bytes | memoryview, ranges: Iterable[bytes | memoryview], ensemble: EnsembleConfig
) -> list[pa.RecordBatch]:
    """Return the records of the `ranges` whose digest is in the unverified `index`. Any `ensemble` gives the schema."""
    digests, format_version = {part.digest for part in list_ranges(index).values()}, read_batch_version(index)
    return [
        decode_shard_range(bytes(data), ensemble, format_version) for data in ranges if blake3(data).digest() in digests
    ]


def decode_shard_range(
    data: bytes | memoryview, ensemble: EnsembleConfig, format_version: int = PLAIN_VERSION
) -> pa.RecordBatch:
    """Return the records of one range without copying them."""
    return pa.ipc.read_record_batch(pa.py_buffer(data), get_batch_schema(ensemble, format_version))
