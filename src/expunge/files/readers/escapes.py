"""Removes the apostrophes that `expunge export` adds to the cells of a CSV file.

See journal/decisions/export-round-trip.md.

An export declares them in ESCAPE_COLUMN. One of release 0.2.0 does not, and is recognized by its structure.
"""

import codecs

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.kernels.columns import is_string_column
from expunge.data.records.spreadsheet_cells import APOSTROPHE_ESCAPE, ESCAPE_COLUMN, escape_cell, unescape_cell
from expunge.files.readers.blocks import ParsedBlock, RowErrors

_ESCAPED_FIELDS = ("user_id", "record_id", "text")
_NO_ESCAPE = "none"
_AMBIGUOUS_REASON = (
    f"starts with an apostrophe that `expunge export` may have added; add a column {ESCAPE_COLUMN} with the value"
    f" {APOSTROPHE_ESCAPE} if it did, or {_NO_ESCAPE} if the apostrophe is part of the value"
)


def has_export_columns(names: list[str]) -> bool:
    return names[:2] + names[3:5] == ["user_id", "record_id", "label", "created_at"]


def has_export_dialect(data: bytes) -> bool:
    """Return whether the file that starts with `data` has a byte order mark and a quoted header, as an export has."""
    return data.startswith(codecs.BOM_UTF8 + b'"user_id","record_id","')


def remove_escapes(block: ParsedBlock, declared_escapes: pa.Array | None) -> RowErrors:
    """Unescape the columns of `block` in place, and return the rows whose apostrophe is ambiguous.

    `declared_escapes` is the file's ESCAPE_COLUMN, if it has one.
    """
    # An export of 0.2.0 has its dialect, one user, and no cell that lacks an escape.
    property_count = block.has_export_columns and block.has_export_dialect + _has_one_value(block.columns["user_id"][0])
    if declared_escapes is None and not property_count:
        return {}
    columns = {
        field: arrays[0].cast(pa.large_string())
        for field, arrays in block.columns.items()
        if field in _ESCAPED_FIELDS and is_string_column(arrays[0])
    }
    masks = {field: _create_escaped_mask(column) for field, column in columns.items()}
    if declared_escapes is not None:
        # A row that was added to an export has an empty cell here, and is escaped like the others.
        is_plain = pc.equal(pc.ascii_lower(pc.utf8_trim_whitespace(declared_escapes.fill_null(""))), _NO_ESCAPE)
        masks = {field: mask & ~np.asarray(is_plain) for field, mask in masks.items()}
    elif not any(map(np.any, masks.values())) or (property_count := property_count + _is_fully_escaped(columns)) == 1:
        return {}
    elif property_count == 2:  # It may be an export that another program has saved again.
        return {row: (field, _AMBIGUOUS_REASON) for field in masks for row in np.flatnonzero(masks[field]).tolist()}
    for field, mask in masks.items():
        if mask.any():
            block.columns[field] = [pc.if_else(mask, pc.utf8_slice_codeunits(columns[field], 1), columns[field])]
    return {}


def _has_one_value(column: pa.Array) -> bool:
    return bool(column[0] == column[-1] and len(column.unique()) == 1)


def _create_escaped_mask(column: pa.Array) -> np.ndarray:
    mask = np.array(pc.starts_with(column, "'").fill_null(False))
    mask[mask.copy()] = [unescape_cell(cell) != cell for cell in column.filter(mask).to_pylist()]
    return mask


def _is_fully_escaped(columns: dict[str, pa.Array]) -> bool:
    cells = (cell.as_py() for column in columns.values() for cell in column)
    return all(escape_cell(unescape_cell(cell)) == cell for cell in cells)
