"""Refuses a record among the lines of a delimited file that would be skipped as its titles or its header."""

from collections.abc import Sequence

from expunge.errors import InvalidInputError
from expunge.files.readers.columns import ColumnFinder, count_known_names
from expunge.files.readers.values import LabelConverter, is_label_field, is_null_spelling
from expunge.files.record_mapping import RecordMapping


def check_skipped_rows(
    rows: Sequence[list[str]],
    later_rows: Sequence[list[str]],
    columns: dict[str, list[int]],
    finder: ColumnFinder,
    mapping: RecordMapping,
) -> None:
    """`rows` has the cells of each line through the header, and `later_rows` those of the first lines below it."""
    *title_rows, names = rows
    labels = LabelConverter(mapping)
    label_indexes = {field: indexes[0] for field, indexes in columns.items() if is_label_field(field)}
    # Beside named labels, a record needs no `label`.
    optional_fields = label_indexes.keys() - ({"label"} if "label" in finder.required_fields else set())

    def is_label_cell(cells: list[str], field: str) -> bool:
        text = cells[label_indexes[field]]
        return field in optional_fields if is_null_spelling(text) else labels.is_label_cell(field, text)

    # Positions match any row. pandas numbers unnamed columns from 0.
    if not (count_known_names(names) or names == list(map(str, range(len(names))))):
        has_named_column = finder.has_named_column(columns)
        has_label = any(is_label_cell(names, field) for field in label_indexes)
        if has_label and ((mapping.user_id_column or "").isdecimal() or not has_named_column):
            raise InvalidInputError(
                f"line {len(rows)} has a valid label, but would be skipped as the header; add --no-header if it is a"
                " record, or else give --user-id-column by name"
            )
        if not (label_indexes or has_named_column):
            raise InvalidInputError(
                f"line {len(rows)} has no known column name, but would be skipped as the header; add --no-header if it"
                " is a record, or else give one column by name"
            )
    id_indexes = columns.get("user_id", [])
    later_ids = [cells[index] for cells in later_rows if len(cells) == len(names) for index in id_indexes]
    for line_index, cells in enumerate(title_rows):
        if len(cells) != len(names) or not all(is_label_cell(cells, field) for field in label_indexes):
            continue
        has_label = not all(is_null_spelling(cells[index]) for index in label_indexes.values())
        # A spreadsheet pads a title with empty cells, which would pass for unknown labels.
        required_indexes = (index for field in finder.required_fields for index in columns.get(field, []))
        has_required_cells = all(cells[index].strip() for index in required_indexes)
        has_phrase_as_id = any(" " in cells[index].strip() for index in id_indexes) and " " not in "".join(later_ids)
        if has_label or (has_required_cells and not has_phrase_as_id):
            raise InvalidInputError(
                f"line {line_index + 1} is a record, but the header is at line {len(rows)}; put it first, or delete"
                " that line if it is a title"
            )
