"""Recognizes the tables and rows that have a user id column but request no erasure: records, and totals.

A total's label can be in any language, so a row is recognized by its structure too
(journal/decisions/erasure-list-checks.md).
"""

import math
import re
from collections.abc import Callable, Sequence

from expunge.data.records.id_lists import SUBJECT_PATTERN
from expunge.errors import InvalidInputError
from expunge.files.lists.id_forms import MAX_LENGTH_DIFFERENCE, STRUCTURED_TEXT, compute_form
from expunge.files.lists.list_ambiguities import REQUEST_ADVICE, Row
from expunge.files.lists.subtotals import MIN_DISTINCTIVE_SUM, find_subtotal
from expunge.files.readers.columns import SIMILAR_NAMES, normalize_name

TOTAL_LABEL = re.compile(
    r"\W*(?:(?:grand |sub-?|sous-)?tota(?:l|ls|le|al|lt|ux)|count|sum|(?:gesamt|zwischen)?summe|(?:ins)?gesamt"
    r"|(?:gesamt)?ergebnis|anzahl|somme|somma|soma|summ?a|eindtotaal|aantal|i alt|yhteensä|razem|celkem|spolu|összesen"
    r"|ukupno|(?:genel )?toplam|jumlah|tổng|σύνολο|итого?|всего|разом|общий итог|المجموع|الإجمالي|סה\"כ|कुल|รวม"
    r"|[合总總総小][计計]|합계|총계)(?:[ :].*)?\W*",
    re.IGNORECASE,
)
_NUMBER = re.compile(r"[0-9]{1,30}")
_HEX_NUMBER = re.compile(r"[0-9a-fA-F]+")
_BINARY_LABELS = ({"0", "1"}, {"false", "true"}, {"f", "t"}, {"ham", "spam"})
# A property is usual for a column if this share of the other rows has it. Below 1, so that subtotals cannot hide it.
_USUAL_SHARE = 0.75
# One of four signs also occurs in an ordinary request, such as one without a date.
_MIN_SIGN_COUNT = 2
# Among fewer ids, such as 1, 2 and 3, one is the sum of the others by chance.
_MIN_SUMMED_ID_COUNT = 4
_MAX_SUBTOTAL_CANDIDATES = 8
_MIN_REPEAT_COUNT = 20
_MAX_FOOTER_ROWS = 5
# Other words of TOTAL_LABEL, such as `Suma`, are names too.
_SUBTOTAL_LABEL = re.compile(r"(?:.+ )?(?:Sub-?t|T)otal:?|(?:SUB)?TOTAL:?")
# Fewer distinct capitalized cells may be notes, unless their heading says that they are names.
_MIN_NAME_COUNT = 4
_NAME_HEADING = re.compile(rf".*name|{SUBJECT_PATTERN}")
# A column has a form if at most this share of its cells lacks it.
_MAX_IRREGULAR_SHARE = 0.01


def check_not_records(names: Sequence[str], rows: Sequence[Row], id_index: int) -> None:
    """Refuse a table of records, whose erasure would remove nearly all users. `names` are its headings, if any."""
    if reason := _find_record_evidence([normalize_name(name) for name in names], rows, id_index):
        raise InvalidInputError(
            f"this looks like a file of records, not a list of users to erase: {reason}. To erase every user in it,"
            " permanently and with all of their records, save the user id column as a file of its own"
        )


def _find_record_evidence(names: list[str], rows: Sequence[Row], id_index: int) -> str | None:
    other_names = {name for index, name in enumerate(names) if index != id_index}
    if "recordid" in other_names:
        return "it has a record_id column"
    columns = list(zip(*(row.cells for row in rows), strict=True))
    if len(columns) < 2:
        return None
    repeat_count = len(rows) - len(set(columns.pop(id_index)))
    has_label_values = any({cell.strip().lower() for cell in set(column)} in _BINARY_LABELS for column in columns)
    input_names = other_names & {"text", "features", *SIMILAR_NAMES["text"], *SIMILAR_NAMES["features"]}
    label_names = other_names & {"label", *SIMILAR_NAMES["label"]}
    # A list of requests can have a comment and a category too.
    if input_names and (label_names - {"category"} or (has_label_values and (label_names or "text" in input_names))):
        return "it has columns of texts or features, and of labels"
    has_texts = any(2 * len({cell for cell in column if " " in cell}) > len(rows) for column in columns)
    if repeat_count >= max(_MIN_REPEAT_COUNT, len(rows) / 4) and (input_names or (has_texts and has_label_values)):
        return f"it has a column of texts, and {repeat_count:,} of its {len(rows):,} rows repeat a user"
    return None


def check_no_total(rows: Sequence[Row], id_index: int) -> None:
    """Refuse a row that counts or sums the others. Its number would be erased as a user."""
    # A subtotal counts the rows above it.
    subtotal_indexes = [index for index, row in enumerate(rows) if row.cells[id_index].strip() == str(index)]
    for index in (len(rows) - 1, len(rows) - 2, 0, *subtotal_indexes[:_MAX_SUBTOTAL_CANDIDATES]):
        if len(rows) > 1 and _is_total(rows, index, id_index):
            raise InvalidInputError(
                f"line {rows[index].line_number} looks like a total, not a request; delete it."
                " If it is a request, also pass its id as an argument"
            )


def check_no_labeled_rows(names: Sequence[str], rows: Sequence[Row], id_index: int) -> None:
    """Refuse a first row or last rows that label a number, whatever its value. `names` are the headings, if any.

    Such a row lacks the name, address, ticket or date that every request has, and has other text in its place.
    """
    splits = [(rows[-count:], rows[:-count]) for count in range(1, _MAX_FOOTER_ROWS + 1)] + [(rows[:1], rows[1:])]
    for edge_rows, requests in splits:
        numbered_rows = [row for row in edge_rows if _NUMBER.fullmatch(row.cells[id_index].strip())]
        if len(requests) < max(2, len(edge_rows)) or not numbered_rows:
            continue
        forms, label_indexes = {}, []
        for index in set(range(len(rows[0].cells))) - {id_index}:
            has_name_heading = bool(names and _NAME_HEADING.fullmatch(normalize_name(names[index])))
            if has_form := _find_column_form([row.cells[index].strip() for row in requests], has_name_heading):
                forms[index] = has_form
                # After the id, a word such as `pending` usually replaces a missing value.
                label_indexes += [index] * (index < id_index or has_name_heading)
        if not any(has_form(row.cells[index].strip()) for row in edge_rows for index, has_form in forms.items()):
            for cells, line_number in numbered_rows:
                if any(character.isalpha() for index in label_indexes for character in cells[index]):
                    raise InvalidInputError(
                        f"line {line_number} looks like a total: its other cells lack the form that they have in the"
                        f" other rows; delete it. {REQUEST_ADVICE}"
                    )


def check_no_subtotals(rows: Sequence[Row], id_index: int) -> None:
    """Refuse a row, at any position, that sums or counts a group of requests, or whose label ends one."""
    numbers = [int(text) if _NUMBER.fullmatch(text := row.cells[id_index].strip()) else None for row in rows]
    if row := _find_labeled_subtotal(rows, id_index) or find_subtotal(rows, numbers, id_index):
        raise InvalidInputError(
            f"line {row.line_number} looks like a total of a group; delete every such line. {REQUEST_ADVICE}"
        )


def _find_labeled_subtotal(rows: Sequence[Row], id_index: int) -> Row | None:
    numbered_rows = [(index, row) for index, row in enumerate(rows) if _NUMBER.fullmatch(row.cells[id_index].strip())]
    for column_index in set(range(len(rows[0].cells))) - {id_index}:
        # A column with fewer other values may be a scope of `Total` or `Partial`.
        has_labels = len({row.cells[column_index] for row in rows}) > _MIN_NAME_COUNT
        # For each cell, the index of its last row, and whether that row counts its group.
        groups: dict[str, tuple[int, bool]] = {}
        for index, (cells, _) in numbered_rows:
            label, number = cells[column_index].strip(), int(cells[id_index].strip())
            previous_index, was_count = groups.get(label, (-1, False))
            is_count = number == index - previous_index - 1 > 0
            groups[label] = index, is_count
            if (is_count and was_count and label) or ((is_count or has_labels) and _SUBTOTAL_LABEL.fullmatch(label)):
                return rows[index]
    return None


def _find_column_form(cells: list[str], has_name_heading: bool) -> Callable[[str], bool] | None:
    """Return a predicate that the `cells` of a column satisfy and a label does not, or None for free text."""

    def is_usual(has_property: Callable[[str], object]) -> bool:
        return sum(not has_property(cell) for cell in cells) <= _MAX_IRREGULAR_SHARE * len(cells)

    def is_word(cell: str) -> bool:
        return bool(cell) and " " not in cell and not cell.endswith(":")

    def is_name(cell: str) -> bool:
        return bool(cell) and cell.split()[-1][0].isupper() and not cell.endswith(":")

    if is_usual(STRUCTURED_TEXT.search):
        allows_spaces = not is_usual(is_word)
        return lambda cell: bool(STRUCTURED_TEXT.search(cell)) and (allows_spaces or is_word(cell))
    if not (has_name_heading or len(set(cells)) == len(cells) >= _MIN_NAME_COUNT):
        return None
    if len(cells) >= _MIN_NAME_COUNT and is_usual(lambda cell: is_name(cell) and not is_word(cell)):
        return lambda cell: is_name(cell) and not is_word(cell)
    if is_usual(is_name) or (has_name_heading and is_usual(lambda cell: is_name(cell) or is_word(cell))):
        return lambda cell: is_name(cell) or is_word(cell)
    return None


def _is_total(rows: Sequence[Row], row_index: int, id_index: int) -> bool:
    cells = [cell.strip() for cell in rows[row_index].cells]
    other_rows = [row.cells for index, row in enumerate(rows) if index != row_index]

    def is_usual(column_index: int, has_property: Callable[[str], object]) -> bool:
        match_count = sum(bool(has_property(row[column_index].strip())) for row in other_rows)
        return match_count >= _USUAL_SHARE * len(other_rows)

    user_id, is_last = cells[id_index], row_index == len(other_rows)
    if len(cells) == 1 and not is_last:
        return False  # Without a label, only its position at the end marks a total.
    if not _NUMBER.fullmatch(user_id):
        # "Summe: 5", or the "(5 rows)" of psql.
        is_footer = TOTAL_LABEL.fullmatch(user_id) or re.fullmatch(r"\(\d+ \D+\)|\D+: +\d+", user_id)
        return is_last and bool(is_footer) and is_usual(id_index, re.compile(r"\A\S*[\d@]\S*\Z").match)
    other_cells = {index: cell for index, cell in enumerate(cells) if index != id_index}
    # The word is no label in a column that has it in other rows too, such as a scope of "total" or "partial".
    has_total_label = any(
        TOTAL_LABEL.fullmatch(cell) and all(row[index].strip() != cell for row in other_rows)
        for index, cell in other_cells.items()
    )
    other_ids = [row[id_index].strip() for row in other_rows]
    number, numbers = int(user_id), [int(other_id) for other_id in other_ids if _NUMBER.fullmatch(other_id)]
    min_summed_count = 3 if is_last and number >= MIN_DISTINCTIVE_SUM else _MIN_SUMMED_ID_COUNT
    if (has_total_label and is_last) or (len(numbers) >= min_summed_count and number == sum(numbers)):
        return True
    has_empty_cell = any(not cell and is_usual(index, bool) for index, cell in other_cells.items())
    structured_cells = [cell for index, cell in other_cells.items() if is_usual(index, STRUCTURED_TEXT.search)]
    has_label = has_total_label or any(cell and not STRUCTURED_TEXT.search(cell) for cell in structured_cells)
    adjacent_ids = other_ids[max(row_index - 1, 0) : row_index + 1]
    continues_sequence = str(number - 1) in adjacent_ids or str(number + 1) in adjacent_ids
    is_count = number in (len(other_ids), len(set(other_ids)), row_index) and number > 1 and not continues_sequence
    # Some hexadecimal ids have only digits.
    is_hex_id = not numbers and len(user_id) in map(len, other_ids) and all(map(_HEX_NUMBER.fullmatch, other_ids))
    if (is_count or not is_hex_id) and _is_labeled_count(rows, row_index, id_index, numbers, is_count=is_count):
        return True
    if structured_cells and not (has_empty_cell or has_label):
        return False  # The row has a ticket number or a date wherever the others do.
    # Two ids often differ in length, and the total of one request is a small number.
    may_be_total = len(other_ids) > 1 or number <= rows[-1].line_number
    has_unique_length = may_be_total and all(len(other_id) != len(user_id) for other_id in other_ids)
    sign_count = is_count + has_unique_length + has_empty_cell + has_label
    # Totals are rare above the last row, so those rows need a sign that is specific to a total.
    return sign_count >= _MIN_SIGN_COUNT and (is_last or is_count or has_total_label)


def _has_structured_cell(row: Row, id_index: int) -> bool:
    return any(STRUCTURED_TEXT.search(cell) for index, cell in enumerate(row.cells) if index != id_index)


def _is_labeled_count(
    rows: Sequence[Row], row_index: int, id_index: int, other_numbers: list[int], *, is_count: bool
) -> bool:
    """Return whether the row's id may count the others, and another of its cells may be the label.

    The likelier it is that the id is a small number by coincidence, the more the label must differ from its column.
    """
    number, is_last = int(rows[row_index].cells[id_index].strip()), row_index == len(rows) - 1
    is_only_small_number = number <= rows[-1].line_number and min(other_numbers, default=math.inf) > len(rows)
    ends_sequence = [abs(item - number) for item in other_numbers[-2:]] in ([1], [2, 1])
    # A count may include the header.
    is_exact = is_count or number == row_index or (number == len(rows) and is_only_small_number)
    precedes_footer = is_count and number == row_index == len(rows) - 2
    is_final_count = precedes_footer or (is_last and is_exact and not ends_sequence)
    is_outlier = not other_numbers or is_only_small_number or (len(other_numbers) > 2 and number == sum(other_numbers))
    is_far_shorter = len(other_numbers) > 1 and len(str(min(other_numbers))) - len(str(number)) > MAX_LENGTH_DIFFERENCE
    if not (is_count or (is_last and (is_exact or is_outlier or is_far_shorter))):
        return False
    other_rows = [row.cells for index, row in enumerate(rows) if index != row_index]
    # The rows with a small number may be subtotals with the same label.
    small_numbers = set(map(str, range(len(rows))))
    requests = [cells for cells in other_rows if cells[id_index].strip() not in small_numbers] or other_rows
    for index, cell in enumerate(rows[row_index].cells):
        column = {cells[index] for cells in requests}
        if cell in column or not any(map(str.isalpha, cell)):
            continue
        has_short_tally = is_last and is_far_shorter and not _has_structured_cell(rows[row_index], id_index)
        # A label of one word before its number has the form of a first name.
        is_label = index < id_index and " " not in cell.strip()
        if (has_short_tally and is_label) or (is_final_count and not STRUCTURED_TEXT.search(cell)):
            return True
        if is_far_shorter and not (is_count or is_exact or is_outlier or has_short_tally):
            continue
        if (is_final_count or is_outlier or index < id_index) and compute_form(cell) not in map(compute_form, column):
            return True
    return False
