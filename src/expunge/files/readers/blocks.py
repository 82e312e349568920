"""The blocks of rows that pass from a format's parser to validation, and from there to the caller."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

BLOCK_BYTES = 8 * 1024**2

# A marker column holds no record field, but says how to read its row: whether it is deleted or escaped.
MARKER_PREFIX = "marker:"
# Starts the field of a column that holds one name of `labels`.
LABEL_PREFIX = "labels."

# The index of a row in its block -> (field, reason).
RowErrors = dict[int, tuple[str, str]]
# Returns the rows of a table of validated records that its caller refuses. Several threads call it at once.
RowCheck = Callable[[pa.Table], RowErrors]


class RejectedRow(NamedTuple):
    """`position` counts from 1: lines or rows, see `RecordBlock`. `field` is "" for a malformed row."""

    position: int
    field: str
    reason: str
    # The row as the file has it. It holds user data, so only the opt-in rejects file may show it.
    content: str


@dataclass
class ParsedBlock:
    """Rows as the file spells them."""

    # Record field, or MARKER_PREFIX and a column's name -> its source columns. Only `features` can have several.
    columns: dict[str, list[pa.Array]]
    positions: NDArray[np.int64]
    # Rows that are not in `columns`.
    malformed_rows: list[RejectedRow] = field(default_factory=list)
    ignored_columns: Sequence[str] = ()
    position_unit: str = "line"
    has_partition_fields: bool = False
    # Of a JSON file: id field -> the result of `find_rounded_integers`.
    rounded_rows: dict[str, list[int] | None] = field(default_factory=dict)
    # Of a delimited file: see `escapes.py`.
    has_export_columns: bool = False
    # The first row that may be a header: see `second_headers.py`.
    header_position: int | None = None
    # The last row that has enough fields for a record of any table.
    last_position: int = 0
    # The lines with content above the file's header.
    title_line_count: int = 0


# A file is split sequentially into these, and threads run them.
BlockParser = Callable[[], ParsedBlock]


class RecordBlock(NamedTuple):
    """The valid records of a block, and its other rows in file order."""

    records: pa.Table
    rejected_rows: list[RejectedRow]
    # "row" for Parquet and a JSON array, and "line" for the other formats.
    position_unit: str
    # The file's columns that hold no record field.
    ignored_columns: Sequence[str] = ()
    # See `ParsedBlock`.
    header_position: int | None = None
    last_position: int = 0
    title_line_count: int = 0

    def describe_rejection(self, row: RejectedRow) -> str:
        location = f"row {row.position}" if self.position_unit == "row" else f"row at line {row.position}"
        return f"{location}, field {row.field}: {row.reason}" if row.field else f"{location}: {row.reason}"
