"""The other readings of a table of users: a skipped line that is a request, another separator, or another column.

The form of the ids decides where it can, because a listed user need not be stored yet. Each remaining reading is an
`Ambiguity`, which the cluster's users decide. This module imports no Arrow.
"""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from expunge.data.records.id_lists import UserIdEntry
from expunge.files.lists.id_forms import MAX_LENGTH_DIFFERENCE, STRUCTURED_TEXT, compute_coarse_form

DELIMITERS = ",\t;|"
REQUEST_ADVICE = "If it is a request, delete it and pass its id as an argument"
_MAX_COMPARED_ROWS = 5
_MAX_COMPARED_CELLS = 20
# A column with more distinct values, such as one of display names, names some users by chance.
_MAX_NOTE_COUNT = 20
# A list with more words mixes user names and numbers.
_MAX_HEADING_COUNT = 6
# Shorter user names and numbers have twice the length of another by chance.
_MIN_FIXED_LENGTH = 16
_TWO_ADDRESSES = re.compile(r"@[^@.]+\.[^@]+@")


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
    # The list is also accepted if at least as many of these are known as of `other_ids`.
    competing_ids: Sequence[str] = ()
    # Unless all of these are erased, a confirming id needs records: an earlier misreading may have erased it.
    dependent_ids: Sequence[str] = ()


def find_headings_among_numbers(entries: Sequence[UserIdEntry]) -> Iterator[Ambiguity]:
    """Yield an item for each of a few words between numeric ids. It may be the heading of a table of counts."""
    indexes = [index for index, entry in enumerate(entries) if not entry.user_id.isdecimal()]
    if len(indexes) > min(_MAX_HEADING_COUNT, len(entries) // 2):
        return
    for index in indexes:
        user_id, line_number = entries[index]
        if 0 < index < len(entries) - 1 and index + 1 not in indexes and not STRUCTURED_TEXT.search(user_id):
            message = f"line {line_number} may be the heading of a second table; delete that table. {REQUEST_ADVICE}"
            last_ids = [entry.user_id for entry in entries[index + 1 :][-_MAX_COMPARED_CELLS:]]
            yield Ambiguity(message, None, [user_id], dependent_ids=last_ids)


def find_joined_ids(entries: Sequence[UserIdEntry]) -> Iterator[Ambiguity]:
    """Yield an item for each id that has two addresses, or twice the fixed length of the other ids."""
    min_length, *other_lengths = sorted({len(entry.user_id) for entry in entries})
    has_fixed_length = min_length >= _MIN_FIXED_LENGTH and other_lengths == [2 * min_length]
    for user_id, line_number in entries:
        if (has_fixed_length and len(user_id) > min_length) or _TWO_ADDRESSES.search(user_id):
            message = f"line {line_number} may hold two ids without a line break; separate them. {REQUEST_ADVICE}"
            yield Ambiguity(message, None, [user_id])


def find_column_changes(requests: Sequence[Row], id_index: int) -> Iterator[Ambiguity]:
    """Yield an item for each row at which the ids may move to another column, as in two joined tables."""
    columns = [[cell.strip() for cell in column] for column in zip(*(row.cells for row in requests), strict=True)]
    ids = columns.pop(id_index)
    id_forms = list(map(compute_coarse_form, ids))
    for cells in columns:
        for index, other_ids, confirming_ids, competing_ids in _compare_columns(requests, ids, id_forms, cells):
            message = _describe_column_change(requests[index])
            yield Ambiguity(message, other_ids, [ids[index], *confirming_ids], competing_ids)
        if (swapped_index := _find_swapped_numbers(ids, cells)) is not None:
            yield Ambiguity(_describe_column_change(requests[swapped_index]), None)


def _describe_column_change(row: Row) -> str:
    return (
        f"line {row.line_number} may start a table with another column order; give each table as a file of its own."
        f" {REQUEST_ADVICE}"
    )


def _find_swapped_numbers(ids: list[str], cells: list[str]) -> int | None:
    """Return the first row at which two columns of numbers, one long and one short, exchange their lengths.

    Among sequential ids both numbers are users, so a lookup cannot show this.
    """
    if not all(map(str.isdecimal, (*ids, *cells))):
        return None
    length_pairs = [(len(user_id), len(cell)) for user_id, cell in zip(ids, cells, strict=True)]
    if max(map(min, length_pairs)) + MAX_LENGTH_DIFFERENCE > min(map(max, length_pairs)):
        return None
    has_swapped_pair = not set(length_pairs).isdisjoint(pair[::-1] for pair in length_pairs)
    is_id_longer = [id_length > cell_length for id_length, cell_length in length_pairs]
    return is_id_longer.index(not is_id_longer[0]) if has_swapped_pair else None


def _compare_columns(
    requests: Sequence[Row], ids: list[str], id_forms: list[str], cells: list[str]
) -> Iterator[tuple[int, list[str] | None, list[str], list[str]]]:
    """Yield each row index at which `cells` may become the id column, with the id lists of its `Ambiguity`."""
    cell_forms = list(map(compute_coarse_form, cells))
    form_pairs = Counter(zip(id_forms, cell_forms, strict=True))
    id_form_counts, cell_form_counts = Counter(id_forms), Counter(cell_forms)
    # A single swapped row, the first one too, has a form that no other row has in that column.
    for index, (id_form, form) in enumerate(zip(id_forms, cell_forms, strict=True)):
        if form != id_form and form in id_form_counts and 1 in (id_form_counts[id_form], cell_form_counts[form]):
            other_cells = [cell for cell in cells[:_MAX_COMPARED_CELLS] if cell != cells[index]]
            yield index, [cells[index]], [], other_cells
    earlier_cells, earlier_cell_forms, has_user_names = {""}, set(), False
    for index in range(1, len(ids)):
        earlier_cells.add(cells[index - 1])
        earlier_cell_forms.add(cell_forms[index - 1])
        # User names vary in form, and share their forms with notes, so the values must decide.
        has_user_names = has_user_names or not STRUCTURED_TEXT.search(ids[index - 1])
        user_id, cell = ids[index], cells[index]
        if not cell or (has_user_names and cell in earlier_cells and user_id not in earlier_cells):
            continue
        next_rows = slice(index + 1, index + 1 + _MAX_COMPARED_ROWS)
        next_cells = cells[next_rows]
        has_moved_value = not earlier_cells.isdisjoint(ids[next_rows])
        keeps_order = bool(next_cells) and next_cells[0] in earlier_cells and not has_moved_value
        may_be_header = bool(next_cells) and all(
            item == "#" or ("@" not in item and any(map(str.isalpha, item)))
            for item in requests[index].cells
            if item.strip()
        )
        are_similar_words = not STRUCTURED_TEXT.search(user_id + cell) and user_id[0].isupper() == cell[0].isupper()
        # The second table's title may separate its header from the previous id.
        previous_forms = {id_forms[0], id_forms[index - 1]} - {id_forms[index]}
        if not (previous_forms or may_be_header):
            continue
        form, column_form = cell_forms[index], cell_forms[index - 1]
        competing_ids = [*ids[next_rows], *cells[: min(index, _MAX_COMPARED_CELLS)]]
        has_notes = len(earlier_cells) <= _MAX_NOTE_COUNT
        is_user_name = has_user_names and " " not in user_id and user_id[0].isalpha() and user_id not in earlier_cells
        if form in previous_forms and form != column_form:
            # A form shows no change in columns that mix their forms in other rows too.
            is_mixed = form in earlier_cell_forms or form_pairs[form, form] + form_pairs[column_form, column_form] > 0
            has_swapped_forms = id_forms[index] == column_form and not (is_user_name and keeps_order) and not is_mixed
            yield index, None if has_swapped_forms else [cell], [], competing_ids if is_mixed and not has_notes else []
        if not may_be_header:
            continue
        has_new_form = bool(previous_forms) or form != column_form
        next_form = cell_forms[index + 1]
        has_moved_form = next_form in previous_forms - {form}
        # Below a single word among generated ids, a third column with such ids may have become the id column.
        is_single_word = not has_user_names and id_form_counts[id_forms[index]] == 1
        is_mixed = (
            next_form in earlier_cell_forms or (form_pairs[next_form, next_form] > 0 and not is_single_word)
        ) and (form in earlier_cell_forms or id_form_counts[id_forms[index]] > 1)
        may_move = not (has_user_names and keeps_order)
        if may_move and (
            (has_moved_form and not is_mixed and (are_similar_words or not has_user_names))
            or (has_moved_value and are_similar_words and has_new_form and has_notes)
        ):
            yield index, None, [], []
        elif may_move and has_new_form and (has_moved_form or earlier_cells.isdisjoint(next_cells)):
            # Users below the row are no evidence in a column that has users elsewhere too, such as one of agents.
            first_index = index if are_similar_words else max(index - _MAX_COMPARED_ROWS, 0)
            yield index, next_cells, cells[first_index : index + 1], [] if has_notes else competing_ids
        elif are_similar_words and (new_cells := [item for item in next_cells if item not in earlier_cells]):
            # Headings, notes and user names can all have one form, so that only the stored users show a change.
            yield index, new_cells, [cell], competing_ids
