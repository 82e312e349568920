"""Converts the columns of named labels, weights and extra features. An empty cell is a missing value."""

import functools

import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.kernels.columns import is_string_column
from expunge.data.records.column_types import decode_column, decode_dictionary
from expunge.data.records.named_labels import join_label_columns
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import LABEL_PREFIX, ParsedBlock, RowErrors
from expunge.files.readers.values import LabelConverter, convert_features, convert_numbers, replace_null_spellings


def convert_extra_columns(
    block: ParsedBlock, labels: LabelConverter, has_text: bool, errors: RowErrors
) -> dict[str, pa.Array]:
    """Return the extra fields of `block`, not yet validated, and add the rows with an unknown label to `errors`."""
    arrays, named_labels = {}, {}
    for field, columns in block.columns.items():
        if not (field in ("labels", "weight") or field.startswith(LABEL_PREFIX) or (field == "features" and has_text)):
            continue
        try:
            columns = list(map(_decode_cells, columns))
            if field == "labels":
                arrays[field] = replace_null_spellings(columns[0])
            elif field.startswith(LABEL_PREFIX):
                named_labels[field.removeprefix(LABEL_PREFIX)], reasons = labels.convert_labels(
                    columns[0], is_required=False
                )
                errors |= {index: (field, reason) for index, reason in reasons.items() if index not in errors}
            else:
                values = convert_numbers(columns[0]) if field == "weight" else convert_features(columns)
                masks = (replace_null_spellings(column).is_null(nan_is_null=True) for column in columns)
                is_missing = functools.reduce(pc.and_, masks)
                arrays[field] = pc.if_else(is_missing, pa.scalar(None, values.type), values)
        except (pa.ArrowNotImplementedError, pa.ArrowInvalid):
            raise InvalidInputError(f"field {field}: cannot convert a column of type {columns[0].type}") from None
    if named_labels and "labels" in arrays:
        names = ",".join(named_labels)
        raise InvalidInputError(
            f"has both the column labels and a column for {names}; remove one kind, or give --label-columns {names} to"
            " ignore the column labels"
        )
    return arrays | ({"labels": join_label_columns(named_labels)} if named_labels else {})


def _decode_cells(column: pa.Array) -> pa.Array:
    """A decimal may have a fraction."""
    column = decode_dictionary(column)
    return column if pa.types.is_decimal(column.type) or is_string_column(column) else decode_column(column)
