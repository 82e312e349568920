"""Revisions: of the records with one user id and record id, only those of the highest revision remain (I1).

A marker holds that revision under the keyed hashes of a tombstone, and outlives the record. Revision 0 needs none.
"""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa
from blake3 import blake3

from expunge.data.kernels.columns import get_hashes
from expunge.data.records.schema import get_revisions
from expunge.data.tombstones.index import compute_record_id_hashes, compute_user_hashes
from expunge.errors import InvariantError

# An inherited marker came from another ensemble without its record. Every shard of this ensemble has it.
MARKER_TYPE = np.dtype([("key", "S16"), ("user_hash", "<u8", 2), ("revision", "<i8"), ("is_inherited", "?")])
NO_MARKERS = np.empty(0, MARKER_TYPE)
# For markers that never leave the process.
LOCAL_KEY = b""
_DIGEST_BYTES = 32


def _compute_keys(table: pa.Table, key: bytes) -> tuple[np.ndarray, np.ndarray]:
    """Return the marker key and the user hash of each row."""
    has_hashes = "user_hash" in table.column_names
    user_hashes = get_hashes(table["user_hash"]) if has_hashes else compute_user_hashes(table["user_id"], key)
    return compute_record_id_hashes(user_hashes, table["record_id"], key).view("S16").ravel(), user_hashes


def create_markers(table: pa.Table, key: bytes) -> np.ndarray:
    """Return a marker for each row with a revision above 0. `merge_markers` turns them into a run."""
    revisions = get_revisions(table)
    if not revisions.any():
        return NO_MARKERS
    markers = np.zeros(table.num_rows, MARKER_TYPE)
    markers["key"], markers["user_hash"] = _compute_keys(table, key)
    markers["revision"] = revisions
    return markers.compress(revisions > 0)


def merge_markers(arrays: Iterable[np.ndarray]) -> np.ndarray:
    """Return a run: the marker with the highest revision for each key, sorted by key."""
    markers = np.concatenate([NO_MARKERS, *arrays])
    markers = markers[np.lexsort((-markers["revision"], markers["key"]))]
    is_first = np.ones(len(markers), np.bool_)
    is_first[1:] = markers["key"][1:] != markers["key"][:-1]
    return markers.compress(is_first)


def find_highest_revisions(keys: np.ndarray, runs: Sequence[np.ndarray]) -> np.ndarray:
    """Return the highest revision of each of `keys` in `runs`, or 0."""
    revisions = np.zeros(len(keys), np.int64)
    for run in filter(len, runs):
        markers = run.take(run["key"].searchsorted(keys), mode="clip")
        revisions = np.maximum(revisions, markers["revision"] * (markers["key"] == keys))
    return revisions


def create_superseded_mask(table: pa.Table, runs: Sequence[np.ndarray], key: bytes) -> np.ndarray:
    """Return whether `runs` have a higher revision of each row."""
    if table.num_rows == 0 or not any(map(len, runs)):
        return np.zeros(table.num_rows, np.bool_)
    keys, _ = _compute_keys(table, key)
    return get_revisions(table) < find_highest_revisions(keys, runs)


def collect_markers(tables: Iterable[pa.Table]) -> np.ndarray:
    """Return the run of validated `tables` under LOCAL_KEY."""
    return merge_markers(create_markers(table, LOCAL_KEY) for table in tables)


def remove_superseded_records(table: pa.Table, run: np.ndarray) -> pa.Table:
    """Return the rows of a validated `table` that `run`, which is under LOCAL_KEY, does not supersede."""
    is_superseded = create_superseded_mask(table, [run], LOCAL_KEY)
    return table.filter(~is_superseded) if is_superseded.any() else table


def encode_markers(markers: np.ndarray) -> bytes:
    """The encoding ends with its digest, because a restore from the disks has no reference to verify it with."""
    data = markers.tobytes()
    return data + blake3(data).digest()


def decode_markers(data: bytes | memoryview) -> np.ndarray:
    return np.frombuffer(memoryview(data)[:-_DIGEST_BYTES], MARKER_TYPE)


def decode_unverified_markers(data: bytes | memoryview, object_key: str) -> np.ndarray:
    if blake3(data[:-_DIGEST_BYTES]).digest() != bytes(data[-_DIGEST_BYTES:]):
        raise InvariantError(f"the markers of {object_key} do not match their digest")
    return decode_markers(data)
