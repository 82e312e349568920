"""Sorts a shard's records from the batches in bounded memory.

Only a store may create a file (P8), so nothing spills to disk. If the records exceed MAX_WINDOW_BYTES, each key range
that fits, a window, takes one pass over the batches.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig
from expunge.data.objects.record_order import (
    MAX_KEY,
    MIN_KEY,
    RecordKey,
    RecordKeys,
    append_slice_indexes,
    get_record_keys,
)
from expunge.data.records.extra_fields import concatenate_tables
from expunge.data.records.placement import compute_slice_indexes

MAX_WINDOW_BYTES = 256 * 1024**2


class BatchWindow(NamedTuple):
    """The distinct records below `end`, from some key on, in training order. `table` is None without batches."""

    table: pa.Table | None = None
    keys: RecordKeys = RecordKeys(np.empty(0, np.int64), np.empty((0, 2), np.uint64))
    end: RecordKey = MAX_KEY

    def select_records(self, start: RecordKey, end: RecordKey) -> pa.Table | None:
        """Return the records in [`start`, `end`), or None if there are none."""
        if self.table is None or not len(self.keys.hashes) or self.keys.slice_indexes.item(0) > end.slice_index:
            return None
        first_row, end_row = self.keys.find_row(start), self.keys.find_row(end)
        return self.table.slice(first_row, end_row - first_row) if first_row < end_row else None


def collect_window(tables: Iterable[pa.Table], start: RecordKey, ensemble: EnsembleConfig) -> BatchWindow:
    """Return the window from `start` on. Of equal records in the one or more `tables`, it keeps the first."""
    kept_tables, byte_count, end = [], 0, MAX_KEY
    for table in tables:
        table = append_slice_indexes(table, compute_slice_indexes(table, ensemble))
        if (start, end) != (MIN_KEY, MAX_KEY):
            table = table.filter(get_record_keys(table).create_range_mask(start, end))
        kept_tables.append(table)
        byte_count += table.get_total_buffer_size() if table.num_rows else 0
        while byte_count > MAX_WINDOW_BYTES:
            keys = get_record_keys(concatenate_tables(kept_tables))
            order = keys.order_distinct_rows()
            median_key = keys.get_key(order[len(order) // 2])
            if median_key == keys.get_key(order[0]):
                break
            end = median_key
            for index, table in enumerate(kept_tables):
                kept_tables[index] = table.filter(get_record_keys(table).create_range_mask(start, end))
            byte_count = sum(table.get_total_buffer_size() for table in kept_tables if table.num_rows)
    table = concatenate_tables(kept_tables).combine_chunks()
    kept_tables.clear()
    table = table.take(get_record_keys(table).order_distinct_rows())
    return BatchWindow(table, get_record_keys(table), end)
