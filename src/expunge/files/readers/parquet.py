"""Parquet files. Threads decode small row groups in parallel, and a large row group streams page by page."""

from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from expunge.api import MAX_TEXT_BYTES
from expunge.data.kernels.columns import get_contiguous_array
from expunge.data.records.column_types import decode_dictionary
from expunge.data.records.pandas_indexes import list_range_index_names
from expunge.data.records.schema import ID_FIELDS
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import BLOCK_BYTES, BlockParser, ParsedBlock
from expunge.files.readers.columns import ColumnFinder, list_ignored_columns
from expunge.files.readers.datasets import TABLE_REASON

_MAX_BLOCK_BYTES = 2 * BLOCK_BYTES
# The limit on a batch if every row has the longest value of each dictionary.
_MAX_EXPANDED_BYTES = 4 * BLOCK_BYTES
_MAX_BLOCK_ROWS = 131_072
_TABLE_FOOTER_KEYS = {b"iceberg.schema", b"hoodie_min_record_key", b"org.apache.hudi.bloomfilter"}
# Spark's INT96 timestamps overflow silently in nanoseconds, which cover only the years 1677 to 2262.
_open_file = partial(
    pq.ParquetFile, pre_buffer=False, coerce_int96_timestamp_unit="us", page_checksum_verification=True
)


class _Layout(NamedTuple):
    # Record field -> the names of its columns.
    columns: dict[str, list[str]]
    ignored_columns: list[str]

    def list_names(self) -> list[str]:
        return list({name for names in self.columns.values() for name in names})


def split_parquet_file(path: Path, finder: ColumnFinder) -> Iterator[BlockParser]:
    with _open_file(path, buffer_size=1024**2) as file:
        # These data files show their table even if they were copied without its log.
        if (
            _TABLE_FOOTER_KEYS.intersection(file.metadata.metadata or ())
            or (file.metadata.created_by or "").startswith("delta-rs ")
            or path.name.startswith("ducklake-")
        ):
            raise InvalidInputError(f"the file is {TABLE_REASON}")
        names = file.schema_arrow.names
        _check_range_index(file.schema_arrow, finder)
        column_indexes = finder.find_columns(names)
        columns = {field: [names[index] for index in indexes] for field, indexes in column_indexes.items()}
        layout = _Layout(columns, list_ignored_columns(names, column_indexes))
        if repeated_names := [name for name in layout.list_names() if names.count(name) > 1]:
            raise InvalidInputError(f"several columns are named {repeated_names[0]}; rename all but one")
        position = 1
        for group_index in range(file.num_row_groups):
            group = file.metadata.row_group(group_index)
            block_rows = min(_MAX_BLOCK_ROWS, 1 + group.num_rows * _MAX_BLOCK_BYTES // max(group.total_byte_size, 1))
            row_bytes = _compute_max_row_bytes(path, file.metadata, group_index, layout)
            batch_rows = min(block_rows, 1 + _MAX_EXPANDED_BYTES // row_bytes)
            if group.num_rows <= batch_rows:
                yield partial(_read_row_group, path, file.metadata, group_index, layout, position)
                position += group.num_rows
                continue
            batches = file.iter_batches(batch_rows, [group_index], layout.list_names())
            for table in _group_batches(batches, block_rows):
                yield partial(_create_block, table, layout, position)
                position += len(table)


def _compute_max_row_bytes(path: Path, metadata: pq.FileMetaData, group_index: int, layout: _Layout) -> int:
    """Return the bytes by which a row can expand. `total_byte_size` counts a repeated value only once."""
    group, row_bytes, names = metadata.row_group(group_index), 1, layout.list_names()
    prefixes = tuple(f"{name}." for name in names)
    for column_index in range(group.num_columns if group.num_rows else 0):
        column = group.column(column_index)
        name = column.path_in_schema
        if not f"{name}.".startswith(prefixes):
            continue
        if column.physical_type != "BYTE_ARRAY":
            value_bytes = max(8, metadata.schema.column(column_index).length)
        elif "DELTA_BYTE_ARRAY" in column.encodings or name not in names:
            value_bytes = MAX_TEXT_BYTES
        elif {"PLAIN_DICTIONARY", "RLE_DICTIONARY"}.intersection(column.encodings):
            with _open_file(path, metadata=metadata, read_dictionary=[name], buffer_size=1024**2) as file:
                # The first row comes with the whole dictionary page.
                first_row = next(file.iter_batches(1, [group_index], [name], use_threads=False))
            value_bytes = _get_max_value_bytes(first_row.column(0))
        else:
            continue
        row_bytes += value_bytes * column.num_values // group.num_rows
    return row_bytes


def _get_max_value_bytes(column: pa.Array) -> int:
    if not pa.types.is_dictionary(column.type):
        return MAX_TEXT_BYTES  # Arrow reads no dictionary of decimals or of an extension type.
    return pc.max(pc.binary_length(column.dictionary.cast(pa.large_binary()))).as_py() or 0


def _group_batches(batches: Iterable[pa.RecordBatch], block_rows: int) -> Iterator[pa.Table]:
    """Decode the dictionaries of `batches`, and join small ones up to BLOCK_BYTES or about `block_rows`."""
    group: list[pa.RecordBatch] = []
    byte_count = row_count = 0
    for batch in batches:
        group.append(pa.record_batch(list(map(decode_dictionary, batch.columns)), batch.schema.names))
        byte_count += group[-1].nbytes
        row_count += len(batch)
        if byte_count >= BLOCK_BYTES or row_count + len(batch) > block_rows:
            yield pa.Table.from_batches(group)
            group, byte_count, row_count = [], 0, 0
    if group:
        yield pa.Table.from_batches(group)


def _check_range_index(schema: pa.Schema, finder: ColumnFinder) -> None:
    for name in list_range_index_names(schema):
        index_fields = finder.find_columns([name], is_partial=True).keys() & {*ID_FIELDS, "created_at", "revision"}
        if fields := index_fields - finder.find_columns(schema.names, is_partial=True).keys():
            raise InvalidInputError(
                f"{fields.pop()} is the pandas index, which this file does not store as a column; write it with"
                " to_parquet(index=True), or call reset_index() first"
            )


def _read_row_group(
    path: Path, metadata: pq.FileMetaData, group_index: int, layout: _Layout, position: int
) -> ParsedBlock:
    # A ParquetFile is not thread-safe.
    with _open_file(path, metadata=metadata) as file:
        return _create_block(file.read_row_group(group_index, layout.list_names(), use_threads=False), layout, position)


def _create_block(table: pa.Table, layout: _Layout, position: int) -> ParsedBlock:
    arrays = {field: [get_contiguous_array(table[name]) for name in names] for field, names in layout.columns.items()}
    return ParsedBlock(arrays, np.arange(position, position + len(table)), [], layout.ignored_columns, "row")
