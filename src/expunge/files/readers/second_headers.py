"""Finds the rows of a delimited file that may be the header of a second table, as after `cat`.

The rows below such a header may be valid in the first table's column order, and would be stored under another user's
id. Headings can be any words, so a row without a valid label counts as a header unless it is evidently a record
(journal/decisions/declared-schema.md).
"""

import functools
from collections.abc import Collection, Iterable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.records.dates import NULL_SPELLINGS
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import RecordBlock
from expunge.files.readers.columns import normalize_name
from expunge.files.readers.values import LabelConverter, is_label_field

# An address, a long number, a UUID or a date. No heading has that.
_VALUE_PATTERN = r"@|\d.*\d.*\d.*\d"
# Such as `sender 2026`, which may also be a heading.
_NUMBERED_WORD_PATTERN = r"^\pL[\pL _-]*\d+$"
# A user id, a text and a label.
MIN_COLUMN_COUNT = 3


def match_headers(cells: dict[str, pa.Array], labels: LabelConverter, known_names: Collection[str]) -> np.ndarray:
    """Return whether each row of `cells`, the columns by record field, may be a header.

    `known_names` are normalized column names.
    """
    lacks_label = np.zeros(len(next(iter(cells.values()), [])), np.bool_)
    label_fields = set(filter(is_label_field, cells))
    for field in label_fields:
        lacks_label |= _match_headings(field, cells[field], labels)
    # Two signs of these make a header: no label, and each cell that is a column name.
    sign_counts = lacks_label.astype(np.int8)
    for field in cells.keys() - {*label_fields, "text"}:
        # For speed, this skips the commonest ids and dates, which have a digit as their third character.
        has_digit = pc.ascii_is_decimal(pc.utf8_slice_codeunits(cells[field], 2, 3))
        _count_names(cells[field], np.flatnonzero(pc.invert(has_digit)), known_names, sign_counts)
    if "text" in cells:
        _count_names(cells["text"], np.flatnonzero(sign_counts), known_names, sign_counts)
    is_header: np.ndarray = sign_counts >= 2
    if lacks_label.any():
        is_header |= lacks_label & ~_match_records(cells, ~lacks_label)
    return is_header


def _match_headings(field: str, cells: pa.Array, labels: LabelConverter) -> np.ndarray:
    """Return whether each of the label column's `cells` may be a heading. Among 0 and 1, so may the label `y`."""
    spellings = cells.unique()
    has_numbers = pc.any(pc.ascii_is_decimal(spellings)).as_py()
    headings = [
        text
        for text in spellings.to_pylist()
        if text.strip().lower() not in NULL_SPELLINGS
        and (not labels.is_label_cell(field, text) or (has_numbers and _is_letter(text)))
    ]
    return np.asarray(pc.is_in(cells, pa.array(headings, cells.type)))


def _is_letter(text: str) -> bool:
    return len(text) == 1 and text.isalpha()


def _match_records(cells: dict[str, pa.Array], has_label: np.ndarray) -> np.ndarray:
    """Return whether each row has an id or a date that is no heading."""
    is_record = np.zeros(len(has_label), np.bool_)
    for field in cells.keys() & {"user_id", "record_id", "created_at"}:
        is_value = pc.match_substring_regex(cells[field], _VALUE_PATTERN)
        is_record |= np.asarray(pc.and_not(is_value, pc.match_substring_regex(cells[field], _NUMBERED_WORD_PATTERN)))
    if "user_id" in cells:
        # `u7` is an id if `u12` is one.
        id_forms = pc.replace_substring_regex(cells["user_id"], "[0-9]+", "0")
        is_record |= np.asarray(pc.is_in(id_forms, id_forms.filter(has_label)))
    return is_record


def match_column_numbers(cells: dict[str, pa.Array], column_indexes: dict[str, int]) -> np.ndarray:
    """Return whether each row of `cells` numbers its columns from 0, as pandas does, or from 1."""
    if not cells:  # Partitions hold every field.
        return np.zeros(0, np.bool_)
    masks = ([pc.equal(cells[field], str(column_indexes[field] + start)) for field in cells] for start in (0, 1))
    return np.asarray(pc.or_(*(functools.reduce(pc.and_, field_masks) for field_masks in masks)))


def _count_names(column: pa.Array, rows: np.ndarray, names: Collection[str], counts: np.ndarray) -> None:
    """Increment `counts` for each of `rows` whose cell in `column` is one of the normalized `names`."""
    texts = pc.replace_substring_regex(pc.utf8_lower(column.take(rows)), "[\\s_\\-\ufeff]+", "")
    counts[rows] += np.asarray(pc.is_in(texts, pa.array(list(names), pa.large_string())))


def may_be_other_header(cells: list[str], labels: LabelConverter) -> bool:
    """Return whether `cells`, a row with another field count than the header, may head a table of that width."""
    has_value = pc.match_substring_regex(pa.array(cells), _VALUE_PATTERN).true_count
    has_label = any(labels.is_valid_label(cell) and not _is_letter(cell) for cell in cells)
    return len(set(map(normalize_name, cells)) - {""}) >= MIN_COLUMN_COUNT and not (has_value or has_label)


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
