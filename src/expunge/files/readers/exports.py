"""Recognizes the files of `expunge export`, whose records a cluster has accepted in other groups of rows."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from expunge.data.kernels.columns import is_string_column
from expunge.data.records.dates import KEEP_UNDATED_METADATA
from expunge.data.records.schema import DATE_SPELLING_COLUMN
from expunge.files.readers.blocks import ParsedBlock


def is_user_export(block: ParsedBlock, table: pa.Table) -> bool:
    """Return whether `block`, converted to `table`, has one user, every record field and no other column."""
    return (
        {"revision", *table.column_names} - {DATE_SPELLING_COLUMN} == block.columns.keys()
        and not (block.ignored_columns or block.has_partition_fields)
        and table["revision"].null_count == 0
        and is_string_column(table["user_id"])
        and len(table["user_id"].cast(pa.large_binary()).unique()) == 1
    )


def is_parquet_export(path: Path) -> bool:
    try:
        return KEEP_UNDATED_METADATA.items() <= (pq.read_schema(path).metadata or {}).items()
    except (pa.ArrowException, OSError, UnicodeError):
        return False
