"""Recognizes the files of `expunge export`, whose records a cluster has accepted in other groups of rows."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from expunge.data.kernels.columns import is_string_column
from expunge.data.records.dates import DATED_EXPORT_METADATA, KEEP_UNDATED_METADATA
from expunge.data.records.schema import DATE_SPELLING_COLUMN, RecordChecks
from expunge.files.readers.blocks import ParsedBlock
from expunge.files.readers.values import convert_features, replace_null_spellings


def is_user_export(block: ParsedBlock, table: pa.Table) -> bool:
    """Return whether `block`, converted to `table`, has one user, every record field and no other column."""
    return (
        {"revision", *table.column_names} - {DATE_SPELLING_COLUMN} == block.columns.keys()
        and not (block.ignored_columns or block.has_partition_fields)
        and table["revision"].null_count == 0
        and is_string_column(table["user_id"])
        and len(table["user_id"].cast(pa.large_binary()).unique()) == 1
    )


def has_stored_revisions(stored_revisions: pa.Array | None, table: pa.Table) -> bool:
    """Return whether each revision in `table` equals its STORED_REVISION_COLUMN, so that no correction is new."""
    if stored_revisions is not None and "revision" in table.column_names:
        with suppress(pa.ArrowException):
            return bool(
                table["revision"].cast(pa.int64()).equals(pa.chunked_array([stored_revisions.cast(pa.int64())]))
            )
    return False


def list_vector_lengths(vectors: pa.Array | pa.ChunkedArray) -> set[int]:
    with suppress(pa.ArrowNotImplementedError):  # Validation reports a column that holds no lists.
        return set(pc.list_value_length(vectors).drop_null().unique().to_pylist())
    return set()


def has_several_vector_lengths(blocks: Iterator[ParsedBlock], field: str) -> bool:
    lengths: set[int] = set()
    for column in (column for block in blocks for column in block.columns.get(field, [])):
        lengths |= list_vector_lengths(convert_features([replace_null_spellings(column).drop_null()]))
    return len(lengths) > 1


def read_export_checks(path: Path, checks: RecordChecks) -> RecordChecks:
    """Return `checks` with the exemptions of the Parquet file `path`, if it is an export."""
    try:
        schema = pq.read_schema(path)
    except (pa.ArrowException, OSError, UnicodeError):
        return checks
    items = (schema.metadata or {}).items()
    is_marked = KEEP_UNDATED_METADATA.items() <= items
    # The metadata survives a selection of columns, which may have dropped the dates.
    keeps_undated = is_marked and "created_at" in schema.names
    is_export = is_marked or DATED_EXPORT_METADATA.items() <= items
    return checks._replace(is_export=is_export, keeps_undated=keeps_undated)
