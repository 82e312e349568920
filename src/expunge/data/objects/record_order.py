"""The training order of a shard's records: by slice index, then by record hash."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from expunge.data.kernels.columns import get_contiguous_array, get_hashes
from expunge.data.records.placement import order_distinct_records


class RecordKey(NamedTuple):
    """A position in the training order. Records whose hashes share their first word have the same key."""

    slice_index: int
    hash_word: int


MIN_KEY = RecordKey(-(2**31), 0)
MAX_KEY = RecordKey(2**31, 0)


class RecordKeys(NamedTuple):
    """The slice index (int64[n]) and the hash (uint64[n, 2]) of each row of a table."""

    slice_indexes: np.ndarray
    hashes: np.ndarray

    def get_key(self, row: int) -> RecordKey:
        return RecordKey(int(self.slice_indexes[row]), int(self.hashes[row, 0]))

    def take_rows(self, rows: np.ndarray) -> "RecordKeys":
        return RecordKeys(self.slice_indexes[rows], self.hashes.take(rows, axis=0))

    def is_strictly_ascending(self) -> bool:
        index_steps = np.diff(self.slice_indexes)
        return bool(((index_steps > 0) | (index_steps == 0) & (self.hashes[1:, 0] > self.hashes[:-1, 0])).all())

    def order_distinct_rows(self, *, has_sorted_runs: bool = False) -> np.ndarray:
        """Return the rows in training order, keeping the first of equal records."""
        order = order_distinct_records(self.hashes, has_sorted_runs=has_sorted_runs)
        if len(order) == 0 or (first_index := self.slice_indexes.min()) == (last_index := self.slice_indexes.max()):
            return order
        # NumPy sorts integers of up to 16 bits in linear time.
        offsets = (self.slice_indexes - first_index).astype(np.min_scalar_type(last_index - first_index))
        return order[np.argsort(offsets[order], kind="stable")]

    def create_range_mask(self, start: RecordKey, end: RecordKey) -> np.ndarray:
        """Return whether the key of each row lies in [`start`, `end`)."""
        mask: np.ndarray = self._create_lower_mask(end) & ~self._create_lower_mask(start)
        return mask

    def find_row(self, key: RecordKey) -> int:
        """Return the number of rows below `key`. The rows must be in training order."""
        row = int(self.slice_indexes.searchsorted(key.slice_index))
        if key.hash_word == 0:
            return row
        end_row = self.slice_indexes.searchsorted(key.slice_index, "right")
        return row + int(self.hashes[row:end_row, 0].searchsorted(np.uint64(key.hash_word)))

    def list_slices(self) -> tuple[list[int], list[int]]:
        """Return the index and the first row of each slice. The rows must be in training order."""
        indexes = self.slice_indexes
        first_rows = [0, *(np.flatnonzero(indexes[1:] != indexes[:-1]) + 1).tolist()] if len(indexes) else []
        return indexes[first_rows].tolist(), first_rows

    def _create_lower_mask(self, key: RecordKey) -> np.ndarray:
        mask: np.ndarray = self.slice_indexes < key.slice_index
        if key.hash_word:
            mask |= (self.slice_indexes == key.slice_index) & (self.hashes[:, 0] < np.uint64(key.hash_word))
        return mask


def append_slice_indexes(table: pa.Table, slice_indexes: np.ndarray) -> pa.Table:
    return table.append_column("slice_index", pa.array(slice_indexes.astype(np.int64, copy=False)))


def get_record_keys(table: pa.Table) -> RecordKeys:
    """`table` needs the columns `slice_index` and `record_hash`."""
    return RecordKeys(get_contiguous_array(table["slice_index"]).to_numpy(), get_hashes(table["record_hash"]))
