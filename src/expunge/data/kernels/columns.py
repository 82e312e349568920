"""Zero-copy conversions between Arrow columns and the NumPy arrays that kernels take."""

import numpy as np
import pyarrow as pa

HASH_TYPE = pa.binary(16)


def get_contiguous_array(column: pa.Array | pa.ChunkedArray) -> pa.Array:
    """Return `column` as one array, copying only if it has several chunks."""
    if isinstance(column, pa.Array):
        return column
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def is_string_column(column: pa.Array | pa.ChunkedArray) -> bool:
    return column.type in (pa.string(), pa.large_string(), pa.string_view())


def get_packed_values(column: pa.Array | pa.ChunkedArray) -> tuple[np.ndarray, np.ndarray]:
    """Return the bytes (uint8) and offsets (int64[n + 1]) of a column of strings or of float32 vectors."""
    array = get_contiguous_array(column)
    if len(array) == 0:
        return np.empty(0, np.uint8), np.zeros(1, np.int64)
    if pa.types.is_fixed_size_list(array.type):
        row_bytes = 4 * array.type.list_size
        return array.flatten().to_numpy().view(np.uint8), np.arange(len(array) + 1, dtype=np.int64) * row_bytes
    if array.type not in (pa.large_string(), pa.large_binary()):
        array = array.cast(pa.large_string())
    _, offsets, data = array.buffers()
    return np.frombuffer(data or b"", np.uint8), np.frombuffer(offsets, np.int64, len(array) + 1, 8 * array.offset)


def get_validity(column: pa.Array | pa.ChunkedArray) -> np.ndarray:
    """Return a boolean array that is False for the null values of `column`."""
    if column.null_count == 0:
        return np.ones(len(column), np.bool_)
    return np.asarray(column.is_valid())


def get_microseconds(column: pa.Array | pa.ChunkedArray) -> np.ndarray:
    """Return a timestamp column as int64, with 0 for null."""
    values = get_contiguous_array(column).view(pa.int64())
    return np.asarray(values.fill_null(0) if values.null_count else values)


def get_hashes(column: pa.Array | pa.ChunkedArray) -> np.ndarray:
    """Return a HASH_TYPE column as uint64[n, 2]."""
    array = get_contiguous_array(column)
    if len(array) == 0:
        return np.empty((0, 2), np.uint64)
    return np.frombuffer(array.buffers()[1], np.uint64, 2 * len(array), 16 * array.offset).reshape(-1, 2)


def create_hash_column(hashes: np.ndarray) -> pa.Array:
    """Return uint64[n, 2] as a HASH_TYPE column."""
    return pa.Array.from_buffers(HASH_TYPE, len(hashes), [None, pa.py_buffer(hashes)])
