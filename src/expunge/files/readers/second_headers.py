"""Finds the rows of a delimited file that may be the header of a second table, as after `cat`.

The rows below such a header may be valid in the first table's column order, and would be stored under another user's
id. Headings can be any words, so a row without a valid label counts as a header unless it is evidently a record
(journal/decisions/declared-schema.md).
"""

from collections.abc import Collection, Iterable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.records.dates import NULL_SPELLINGS
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import RecordBlock
from expunge.files.readers.columns import normalize_name
from expunge.files.readers.values import LabelConverter

# An address, a long number, a UUID or a date. No heading has that.
_VALUE_PATTERN = r"@|\d.*\d.*\d.*\d"
# A user id, a text and a label.
MIN_COLUMN_COUNT = 3


def match_headers(cells: dict[str, pa.Array], labels: LabelConverter, known_names: Collection[str]) -> np.ndarray:
    """Return whether each row of `cells`, the columns by record field, may be a header.

    `known_names` are normalized column names.
    """
    name_counts = np.zeros(len(next(iter(cells.values()), [])), np.int8)
    for field in cells.keys() - {"label", "text"}:
        # For speed, this skips the commonest ids and dates, which have a digit as their third character.
        has_digit = pc.ascii_is_decimal(pc.utf8_slice_codeunits(cells[field], 2, 3))
        _count_names(cells[field], np.flatnonzero(pc.invert(has_digit)), known_names, name_counts)
    if "text" in cells:
        _count_names(cells["text"], np.flatnonzero(name_counts), known_names, name_counts)
    # Such a row may have a heading that is a valid label, such as `y`.
    is_header: np.ndarray = name_counts >= 2
    if "label" not in cells or "user_id" not in cells:
        return is_header
    has_label = np.asarray(labels.map_labels(cells["label"]).is_valid())
    if has_label.all():
        return is_header
    is_record = has_label | np.asarray(pc.is_in(pc.ascii_lower(cells["label"]), pa.array(NULL_SPELLINGS)))
    for field in cells.keys() & {"user_id", "record_id", "created_at"}:
        is_record |= np.asarray(pc.match_substring_regex(cells[field], _VALUE_PATTERN))
    # `u7` is an id if `u12` is one. That says nothing about the headings 0, 1 and 2 that pandas writes.
    id_forms = pc.replace_substring_regex(cells["user_id"], "[0-9]+", "0")
    is_numbered = np.logical_and.reduce([np.asarray(pc.ascii_is_decimal(column)) for column in cells.values()])
    is_record |= np.asarray(pc.is_in(id_forms, id_forms.filter(has_label))) & ~is_numbered
    is_header |= ~is_record
    return is_header


def _count_names(column: pa.Array, rows: np.ndarray, names: Collection[str], counts: np.ndarray) -> None:
    """Increment `counts` for each of `rows` whose cell in `column` is one of the normalized `names`."""
    texts = pc.replace_substring_regex(pc.utf8_lower(column.take(rows)), "[\\s_\\-\ufeff]+", "")
    counts[rows] += np.asarray(pc.is_in(texts, pa.array(list(names), pa.large_string())))


def may_be_other_header(cells: list[str], labels: LabelConverter) -> bool:
    """Return whether `cells`, a row with another field count than the header, may head a table of that width."""
    has_value = pc.match_substring_regex(pa.array(cells), _VALUE_PATTERN).true_count
    return len(set(map(normalize_name, cells)) - {""}) >= MIN_COLUMN_COUNT and not (
        has_value or any(map(labels.is_valid_label, cells))
    )


def check_single_table(blocks: Iterable[RecordBlock]) -> Iterator[RecordBlock]:
    """Yield `blocks`, or raise InvalidInputError if a row follows a possible header in a file with a valid record."""
    header_position, location, has_records = None, "", False
    for block in blocks:
        if header_position is None and (header_position := block.header_position):
            rejections = (block.describe_rejection(row) for row in block.rejected_rows if row[0] == header_position)
            location = next(rejections, f"row at line {header_position}: holds column names")
        has_records |= len(block.records) > 0
        if header_position and block.last_position > header_position and has_records:
            raise InvalidInputError(
                f"{location}. That line may be the header of a second table, whose rows would be misread: import each"
                " table as a file of its own, or give --single-table if the line is a record"
            )
        yield block
