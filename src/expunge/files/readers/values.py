"""Converts labels and feature vectors from their spellings in a file to the types of a record."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.kernels.columns import is_string_column
from expunge.data.records.dates import NULL_SPELLINGS
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import LABEL_PREFIX
from expunge.files.record_mapping import RecordMapping

_DEFAULT_POSITIVE_LABELS = "1,true,t,yes,y"
_DEFAULT_NEGATIVE_LABELS = "0,false,f,no,n"
_NUMBER_PATTERN = r"^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$"


class LabelConverter:
    def __init__(self, mapping: RecordMapping) -> None:
        if (mapping.positive_labels is None) != (mapping.negative_labels is None):
            raise InvalidInputError("give both --positive-labels and --negative-labels, so that a typo is an error")
        negative, positive = (
            {_normalize_label(spelling) for spelling in (default if spellings is None else spellings).split(",")}
            for spellings, default in (
                (mapping.negative_labels, _DEFAULT_NEGATIVE_LABELS),
                (mapping.positive_labels, _DEFAULT_POSITIVE_LABELS),
            )
        )
        if negative & positive:
            raise InvalidInputError(f"--positive-labels and --negative-labels share {sorted(negative & positive)}")
        self._labels = dict.fromkeys(negative, 0) | dict.fromkeys(positive, 1)
        self._reason = (
            "is not 0 or 1; map other values with --positive-labels A,B --negative-labels C"
            if mapping.positive_labels is None
            else "is in neither --positive-labels nor --negative-labels"
        )

    def is_valid_label(self, spelling: str) -> bool:
        return _normalize_label(spelling) in self._labels

    def is_label_cell(self, field: str, text: str) -> bool:
        """Return whether a record may have `text` in the column of the label field `field`."""
        if field != "label" and is_null_spelling(text):
            return True
        return text.lstrip().startswith("{") if field == "labels" else self.is_valid_label(text)

    def map_labels(self, column: pa.Array) -> pa.Array:
        """Return the labels, with null for each invalid one."""
        encoded = column.dictionary_encode(null_encoding="encode")
        spellings = (_normalize_label("" if value is None else str(value)) for value in encoded.dictionary.to_pylist())
        return pa.array(map(self._labels.get, spellings), pa.int8()).take(encoded.indices)

    def convert_labels(self, column: pa.Array, *, is_required: bool = True) -> tuple[pa.Array, dict[int, str]]:
        """Return the labels, and the reason for each row index that has an invalid label."""
        labels = self.map_labels(column)
        may_be_missing = pa.scalar(False) if is_required else replace_null_spellings(column).is_null(nan_is_null=True)
        row_indexes = pc.indices_nonzero(pc.and_not(labels.is_null(), may_be_missing))
        return labels, {
            index: "is missing" if str(value).strip().lower() in NULL_SPELLINGS else self._reason
            for index, value in zip(row_indexes.to_pylist(), column.take(row_indexes).to_pylist(), strict=True)
        }


def is_label_field(field: str) -> bool:
    return field in ("label", "labels") or field.startswith(LABEL_PREFIX)


def is_null_spelling(text: str) -> bool:
    return text.strip().lower() in NULL_SPELLINGS


def replace_null_spellings(column: pa.Array) -> pa.Array:
    if not is_string_column(column):
        return column
    column = column.cast(pa.large_string())
    is_null = pc.is_in(pc.ascii_lower(pc.ascii_trim_whitespace(column)), pa.array(NULL_SPELLINGS))
    return pc.if_else(is_null, None, column) if is_null.true_count else column


def _normalize_label(spelling: str) -> str:
    """Ignore case, padding, and the notation of a number, as in 1.0 and 1e+00."""
    spelling = spelling.strip().casefold()
    return f"{float(spelling):.17g}" if re.match(_NUMBER_PATTERN, spelling) else spelling


def convert_features(columns: list[pa.Array]) -> pa.Array:
    """Return one list of floats a row. A cell that is no number becomes NaN, which record validation refuses."""
    if len(columns) > 1:
        matrix = np.column_stack([convert_numbers(column).to_numpy(zero_copy_only=False) for column in columns])
        return pa.FixedSizeListArray.from_arrays(matrix.ravel(), len(columns))
    (column,) = columns
    if pa.types.is_nested(column.type):
        return column
    texts = pc.utf8_trim(column.cast(pa.large_string()).fill_null(""), "[]{}() \t\r\n")
    cells = pc.split_pattern_regex(texts, r"\s*[,;]\s*|\s+")
    return pa.ListArray.from_arrays(cells.offsets, convert_numbers(cells.values))


def convert_numbers(column: pa.Array) -> pa.Array:
    if is_string_column(column):
        texts = pc.utf8_trim_whitespace(column.cast(pa.large_string()))
        column = pc.if_else(pc.match_substring_regex(texts, _NUMBER_PATTERN), texts, None)
    # Going through float64 rounds as JSON ingestion does, so both give the same record.
    return column.cast(pa.float64(), safe=False).fill_null(np.nan).cast(pa.float32())
