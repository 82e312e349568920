"""Removes a few rows from a table. It copies the runs between them, several times faster than Arrow's filter."""

import numba
import numpy as np
import pyarrow as pa
from numba import int64, types, uint64

from expunge.data.kernels.columns import get_contiguous_array, get_packed_values
from expunge.data.kernels.siphash import READONLY_BYTES, READONLY_OFFSETS


@numba.njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _copy_bytes(source: np.ndarray, target: np.ndarray) -> None:
    # This loop is vectorized, and a slice assignment is not.
    for index in range(uint64(len(source))):
        target[index] = source[index]


@numba.njit(  # type: ignore[untyped-decorator]
    types.uint8[::1](READONLY_BYTES, int64, READONLY_OFFSETS), cache=True, nogil=True
)
def _remove_fixed_rows(data: np.ndarray, row_bytes: int, rows: np.ndarray) -> np.ndarray:
    new_data = np.empty(len(data) - row_bytes * len(rows), np.uint8)
    for run in range(len(rows) + 1):
        start = (rows[run - 1] + 1) * row_bytes if run else 0
        end = rows[run] * row_bytes if run < len(rows) else len(data)
        _copy_bytes(data[start:end], new_data[start - run * row_bytes :])
    return new_data


@numba.njit(  # type: ignore[untyped-decorator]
    (READONLY_BYTES, READONLY_OFFSETS, READONLY_OFFSETS), cache=True, nogil=True
)
def _remove_strings(data: np.ndarray, offsets: np.ndarray, rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    new_data, new_offsets = np.empty(offsets[-1] - offsets[0], np.uint8), np.empty(len(offsets) - len(rows), np.int64)
    size = 0
    for run in range(len(rows) + 1):
        start = rows[run - 1] + 1 if run else 0
        end = rows[run] if run < len(rows) else len(offsets) - 1
        _copy_bytes(data[offsets[start] : offsets[end]], new_data[size:])
        run_offsets, new_run_offsets = offsets[start : end + 1], new_offsets[start - run :]
        shift = offsets[start] - size
        for index in range(uint64(len(run_offsets))):
            new_run_offsets[index] = run_offsets[index] - shift
        size += offsets[end] - offsets[start]
    return new_offsets, new_data[:size]


@numba.njit((READONLY_OFFSETS, READONLY_OFFSETS), cache=True)  # type: ignore[untyped-decorator]
def list_remaining_ranges(bounds: np.ndarray, rows: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Split each group of rows [`bounds[i]`, `bounds[i + 1]`) at the ascending `rows`, which are left out.

    Return the non-empty ranges (int64[n, 2]), the bounds of each group's ranges among them, and its number of rows.
    """
    ranges, range_bounds = np.empty((len(bounds) + len(rows), 2), np.int64), np.zeros(len(bounds), np.int64)
    row_counts = np.zeros(len(bounds) - 1, np.int64)
    range_count = position = 0
    for group in range(len(row_counts)):
        start = bounds[group]
        while start < bounds[group + 1]:
            end = bounds[group + 1]
            if position < len(rows) and rows[position] < end:
                end = rows[position]
                position += 1
            if start < end:
                ranges[range_count, 0], ranges[range_count, 1] = start, end
                range_count += 1
                row_counts[group] += end - start
            start = end + 1
        range_bounds[group + 1] = range_count
    return ranges[:range_count], range_bounds, row_counts


def remove_hash_rows(hashes: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """Return the bytes (uint8[n, 16]) of `hashes` (uint64[m, 2]) without the ascending `rows`."""
    data = hashes.ravel().view(np.uint8)
    remaining_data: np.ndarray = _remove_fixed_rows(data, 16, rows) if len(rows) else data
    return remaining_data.reshape(-1, 16)


def _remove_array_rows(array: pa.Array, rows: np.ndarray) -> pa.Array:
    data_type = array.type
    if array.null_count or pa.types.is_nested(data_type):
        return array.take(np.delete(np.arange(len(array)), rows))
    if pa.types.is_large_string(data_type):
        buffers = _remove_strings(*get_packed_values(array), rows)
    else:
        row_bytes = data_type.byte_width
        data = np.frombuffer(array.buffers()[1], np.uint8, len(array) * row_bytes, array.offset * row_bytes)
        buffers = [_remove_fixed_rows(data, row_bytes, rows)]
    return pa.Array.from_buffers(data_type, len(array) - len(rows), [None, *map(pa.py_buffer, buffers)])


def remove_rows(table: pa.Table, rows: np.ndarray) -> pa.Table:
    """Return `table`, which has columns of the segment schema, without `rows` (int64, distinct and ascending)."""
    if len(rows) == 0:
        return table
    arrays = [_remove_array_rows(get_contiguous_array(column), rows) for column in table.columns]
    return pa.Table.from_arrays(arrays, schema=table.schema)
