"""Removes the apostrophes that `expunge export` adds to the cells of a CSV file.

An export declares them in ESCAPE_COLUMN. For one without that column, `--escapes` does
(journal/decisions/export-round-trip.md).
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.kernels.columns import is_string_column
from expunge.data.records.spreadsheet_cells import APOSTROPHE_ESCAPE, unescape_cell
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import ParsedBlock
from expunge.files.record_mapping import Escapes

ESCAPED_FIELDS = ("user_id", "record_id", "text")
_NO_ESCAPE = "none"


def has_export_columns(names: list[str]) -> bool:
    return names[:2] + names[3:5] == ["user_id", "record_id", "label", "created_at"]


def remove_escapes(block: ParsedBlock, declared_escapes: pa.Array | None, escapes: Escapes | None) -> None:
    """Unescape the columns of `block` in place, or raise InvalidInputError if an apostrophe is ambiguous.

    `declared_escapes` is the file's ESCAPE_COLUMN, if it has one. It overrides `escapes`.
    """
    if declared_escapes is not None:
        # A row that was added to an export has an empty cell here, and is escaped like the others.
        names = pc.ascii_lower(pc.utf8_trim_whitespace(declared_escapes.fill_null("")))
        has_escapes = np.asarray(pc.not_equal(names, _NO_ESCAPE))
    elif escapes == APOSTROPHE_ESCAPE or (escapes is None and _may_be_export(block)):
        has_escapes = np.ones(len(block.positions), np.bool_)
    else:
        return
    for field in ESCAPED_FIELDS:
        if field not in block.columns or not is_string_column(block.columns[field][0]):
            continue
        column = block.columns[field][0].cast(pa.large_string())
        if not (mask := _match_escaped_cells(column) & has_escapes).any():
            continue
        if declared_escapes is None and escapes is None:
            raise InvalidInputError(
                f"line {block.positions[mask.argmax()]}, field {field}: starts with an apostrophe that `expunge export`"
                f" may have added; give --escapes {APOSTROPHE_ESCAPE} if it did, or else --escapes {_NO_ESCAPE}"
            )
        block.columns[field] = [pc.if_else(mask, pc.utf8_slice_codeunits(column, 1), column)]


def _may_be_export(block: ParsedBlock) -> bool:
    """A CSV export has these columns, and one user."""
    if not (block.has_export_columns and "user_id" in block.columns):
        return False
    user_ids = block.columns["user_id"][0]
    return bool(user_ids[0] == user_ids[-1] and len(user_ids.unique()) == 1)


def _match_escaped_cells(column: pa.Array) -> np.ndarray:
    mask = np.array(pc.starts_with(column, "'").fill_null(False))
    mask[mask.copy()] = [unescape_cell(cell) != cell for cell in column.filter(mask).to_pylist()]
    return mask
