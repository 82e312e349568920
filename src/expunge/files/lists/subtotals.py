"""Recognizes a row of a list of users whose number is the sum or the count of the adjacent requests.

The arithmetic needs no vocabulary. Where it can hold by chance, the row must also differ from the requests.
"""

from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

from expunge.files.lists.id_forms import compute_form
from expunge.files.lists.list_ambiguities import Row

# From this value on, a sum of the first or the last ids is no coincidence.
MIN_DISTINCTIVE_SUM = 100
# A sum at any other position is no coincidence from this multiple of the row count on.
_MIN_SUM_PER_ROW = 1000


class _Match(NamedTuple):
    row_index: int
    # The index of the first row that it sums or counts.
    start_index: int


def find_subtotal(rows: Sequence[Row], numbers: Sequence[int | None], id_index: int) -> Row | None:
    """Return a row that sums or counts the rows above or below it. `numbers` are the numeric ids of `rows`."""
    columns = [[cell.strip() for cell in column] for column in zip(*(row.cells for row in rows), strict=True)]
    del columns[id_index]
    for step in (1, -1):
        index = next(_iterate_subtotals(numbers[::step], [column[::step] for column in columns]), None)
        if index is not None:
            return rows[::step][index]
    return None


def _iterate_subtotals(numbers: Sequence[int | None], columns: list[list[str]]) -> Iterator[int]:
    sums = list(_iterate_sums(numbers))
    for column in columns:
        yield from _iterate_labeled_matches(column, [*sums, *_iterate_counts(numbers, column)])
    for index, start_index in sums:
        group = [number or 0 for number in numbers[start_index:index]]
        is_progression = len(group) == 2 and max(group) == 2 * min(group)  # 100, 200, 300.
        min_sum = _MIN_SUM_PER_ROW * len(numbers) if start_index else MIN_DISTINCTIVE_SUM
        if columns and len(group) > 1 and sum(group) >= min_sum and not is_progression:
            yield index


def _iterate_sums(numbers: Sequence[int | None]) -> Iterator[_Match]:
    """Yield each row whose number is the sum of two or more rows directly above it."""
    total, start_indexes = 0, {0: 0}
    for index, number in enumerate(numbers):
        if number and (start_index := start_indexes.get(total - number, index)) < index - 1:
            yield _Match(index, start_index)
        total += number or 0
        start_indexes[total] = index + 1


def _iterate_counts(numbers: Sequence[int | None], column: list[str]) -> Iterator[_Match]:
    """Yield each row whose number is the length of the run of equal cells that ends above it in `column`."""
    index = 0
    for _, run in groupby(column):
        index += (row_count := len(list(run)))
        if index < len(column) and numbers[index] == row_count:
            yield _Match(index, index - row_count)


def _iterate_labeled_matches(column: list[str], matches: list[_Match]) -> Iterator[int]:
    """Yield the row of each of `matches` whose cell in `column` is a label or empty, unlike those of the requests."""
    if not matches:
        return
    matched_indexes = {match.row_index for match in matches}
    values = {cell for index, cell in enumerate(column) if index not in matched_indexes}
    forms = set(map(compute_form, values))
    for index, start_index in matches:
        label, key = column[index], column[start_index]
        if label in values or (label and not any(map(str.isalpha, label))):
            continue
        extends_key = bool(key) and set(key.split()) < set(label.split())
        ends_group = bool(key) and len(set(column[start_index:index])) == 1
        if extends_key or (start_index < index - 1 and (ends_group or compute_form(label) not in forms)):
            yield index
