"""The other readings of a table of users: a skipped line that is a request, another separator, or another column.

The form of the ids decides where it can, because a listed user need not be stored yet. Each remaining reading is an
`Ambiguity`, which the cluster's users decide. This module imports no Arrow.
"""

import re
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from expunge.data.id_forms import NUMBER_FORM, STRUCTURED_TEXT, compute_coarse_form, compute_form
from expunge.data.ids import trim_id
from expunge.errors import InvalidInputError

DELIMITERS = ",\t;|"
REQUEST_ADVICE = "If it is a request, delete it and pass its id as an argument"
_DELIMITER = re.compile(f"[{DELIMITERS}]")
_WORD = re.compile(r"""[^\s,;:"'()]+""")


class Row(NamedTuple):
    cells: list[str]
    line_number: int


class Ambiguity(NamedTuple):
    """A reason to refuse a list. A user is known if the cluster has their records, or has erased them."""

    message: str
    # The ids of the other reading, one of which must be known for a refusal. None: no such evidence is needed.
    other_ids: Sequence[str] | None
    # The list is accepted if one of these is known.
    confirming_ids: Sequence[str] = ()


def check_skipped_rows(rows: Sequence[Row], requests: Sequence[Row], id_index: int) -> list[Ambiguity]:
    """Refuse to skip one of `rows`, which are above the header, if it has the form of one of `requests`."""
    if not rows or not requests:
        return []
    columns = list(zip(*(row.cells for row in requests), strict=True))
    id_forms, id_lengths = set(map(compute_form, columns[id_index])), set(map(len, columns[id_index]))
    other_forms = {compute_form(cell) for index, cell in enumerate(requests[0].cells) if index != id_index}
    ambiguities = []
    for cells, line_number in rows:
        message = f"line {line_number} is above the header and may be an id; move it or delete it"
        filled_cells = [cell for cell in cells if cell.strip()]
        id_cell = "".join(filled_cells if len(filled_cells) == 1 else cells[id_index : id_index + 1])
        candidates = [trim_id(id_cell)]
        # The value of a label, or the continuation of a sentence after a comma, is no field of a request.
        for cell in filled_cells[: 1 if filled_cells[0].endswith(":") else None]:
            if cell is filled_cells[0] or not cell.startswith(" "):
                candidates += _list_embedded_ids(cell, id_forms, id_lengths) - {str(len(requests))}
        is_reordered_request = len(filled_cells) > 1 and set(filled_cells).intersection(candidates[1:])
        id_form = compute_form(candidates[0])
        if id_form in id_forms or (is_reordered_request and id_form in other_forms):
            raise InvalidInputError(message)
        ambiguities.append(Ambiguity(message, candidates))
    return ambiguities


def _list_embedded_ids(cell: str, id_forms: set[str], id_lengths: set[int]) -> set[str]:
    """Return those of `cell`, its fields and its words that have one of `id_forms`."""
    parts = {cell.strip(), *(field for field in _DELIMITER.split(cell) if not field.startswith(" "))}
    words = _WORD.findall(cell)
    is_number = [compute_form(word) == NUMBER_FORM for word in words]
    for index, word in enumerate(words):
        # Titles are made of words and numbers, so those count only at the start of a cell.
        if is_number[index]:
            is_day = len(word) <= 2 and is_number[:3] == [True, False, True]
            is_candidate = all(is_number) or (
                index == 0 and not is_day and (len(word) in id_lengths or len(words) == 2)
            )
        else:
            is_candidate = index == 0 or bool(STRUCTURED_TEXT.search(word))
        if is_candidate:
            parts.add(word)
    return {part for part in parts if compute_form(part) in id_forms}


def find_column_changes(requests: Sequence[Row], id_index: int) -> Iterator[Ambiguity]:
    """Yield an item for each row at which the form of the ids moves to another column, as in two joined tables."""
    ids = [row.cells[id_index].strip() for row in requests]
    id_forms = list(map(compute_coarse_form, ids))
    # The second table's title may separate its header from the previous id.
    changes = (
        (index, form)
        for index in range(1, len(requests))
        for form in {id_forms[0], id_forms[index - 1]} - {id_forms[index]}
    )
    for index, previous_form in changes:
        message = (
            f"line {requests[index].line_number} may start a table with another column order; give each table as a"
            f" file of its own. {REQUEST_ADVICE}"
        )
        previous_cells, cells, *next_rows = (row.cells for row in requests[index - 1 : index + 2])
        may_be_header = all("@" not in cell and any(map(str.isalpha, cell)) for cell in cells if cell.strip())
        for column_index, cell in enumerate(cells):
            if column_index == id_index or not cell.strip():
                continue
            form, column_form = compute_coarse_form(cell), compute_coarse_form(previous_cells[column_index])
            if form == previous_form != column_form:
                other_ids = None if id_forms[index] == column_form else [cell.strip()]
                yield Ambiguity(message, other_ids, [ids[index]])
            elif (
                may_be_header and next_rows and form != previous_form == compute_coarse_form(next_rows[0][column_index])
            ):
                yield Ambiguity(message, None, [ids[index]])
