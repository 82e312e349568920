"""Lists of users to erase: one id on each line, or one column of a CSV or TSV file.

An erasure cannot be undone, and one that misses leaves no trace. So a line that may be a heading, and an id that a
spreadsheet may have changed, stop the whole file. No error quotes an id.
"""

import codecs
import csv
import functools
import io
import re
import sys
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from expunge.data.records.id_lists import HEADING, SUBJECT_PATTERN, UserIdEntry, check_listed_ids
from expunge.data.records.ids import trim_id
from expunge.errors import InvalidInputError
from expunge.files.lists.id_forms import STRUCTURED_TEXT, compute_coarse_form, sample_by_form
from expunge.files.lists.list_ambiguities import (
    DELIMITERS,
    REQUEST_ADVICE,
    Ambiguity,
    Row,
    find_column_changes,
    find_headings_among_numbers,
    find_joined_ids,
)
from expunge.files.lists.request_tables import (
    check_no_labeled_rows,
    check_no_subtotals,
    check_no_total,
    check_not_records,
)
from expunge.files.lists.skipped_lines import check_skipped_rows
from expunge.files.lists.user_id_mapping import UserIdMapping
from expunge.files.readers.columns import match_selector, normalize_name, resolve_numeric_selectors
from expunge.files.readers.formats import get_format_suffix
from expunge.files.readers.text_files import ENCODING_ADVICE, open_text_file

_TABLE_SUFFIXES = (".csv", ".tsv", ".tab")
_JSON_SUFFIXES = (".json", ".jsonl", ".ndjson")
_MAX_TITLE_ROWS = 50
_READ_BYTES = 1024**2
_LINE_BREAK = re.compile(r"\r\n|\r|\n")
# Refused on the first line only, because these are also plausible user names.
_FIRST_LINE_HEADING = re.compile(
    rf"\W*(?:(?:{SUBJECT_PATTERN})[ _-]?(?:name|number)?|[a-z_ ]+[ _-]id|(?:u|uu|gu)id|identifier"
    r"|e-?mail(?: address)?|name|column ?1)s?\W*",
    re.IGNORECASE,
)
_JOINED_HEADING_PATTERN = rf"""(?i:[^\s"]"?(?:user[ _-]?|(?:{SUBJECT_PATTERN})[ _])id)"?"""
# A first line that lacks a shape that all other lines have is probably a heading.
_ID_SHAPES = [re.compile(pattern) for pattern in (r"\A-?\d+\Z", r"\d", r"@", r"\A\S+\Z", r"\A[^A-Z]+\Z")]


class UserIdFile(NamedTuple):
    entries: list[UserIdEntry]
    # Which lines and which column were read, for the person who runs the command.
    description: str
    ambiguities: Sequence[Ambiguity] = ()


def read_user_ids(path: Path, mapping: UserIdMapping) -> UserIdFile:
    """Return the ids of `path`, or of standard input for "-", in file order."""
    try:
        text = _read_text(path, mapping.encoding)
        suffix = get_format_suffix(path)
        if suffix in _JSON_SUFFIXES and text.lstrip().startswith(("{", "[", '"')):
            raise InvalidInputError("this is JSON; write one id on each line, as `jq -r .user_id` does")
        is_table = suffix in _TABLE_SUFFIXES or mapping.user_id_column is not None or mapping.delimiter is not None
        file = _read_table(text, mapping, is_table) or _read_lines(text, mapping)
        if not file.entries:
            raise InvalidInputError("the file holds no user id")
        if mapping.verbatim_ids:
            return file
        ambiguities = [*file.ambiguities, *find_headings_among_numbers(file.entries), *find_joined_ids(file.entries)]
        return file._replace(ambiguities=ambiguities)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None


def _read_text(path: Path, encoding: str) -> str:
    try:
        if str(path) == "-":
            text = sys.stdin.buffer.read().decode(encoding)
        else:
            with open_text_file(path, encoding) as stream:
                # A bzip2 stream cannot tell its size, which a plain `read` needs.
                text = b"".join(iter(partial(stream.read, _READ_BYTES), b"")).decode()
    except UnicodeError as error:
        if isinstance(error, UnicodeDecodeError) and error.object.startswith(b"PK"):
            raise InvalidInputError("this is a workbook or an archive; save the sheet as CSV UTF-8") from None
        if isinstance(error, UnicodeDecodeError) and error.object.startswith(b"\x1f\x8b"):
            raise InvalidInputError("this is gzip; decompress it, or give a file whose name ends in .gz") from None
        raise InvalidInputError(ENCODING_ADVICE) from None
    except LookupError:
        raise InvalidInputError(f"unknown --encoding: {encoding}") from None
    if "\0" in text:
        raise InvalidInputError("expected text, found a NUL character; save the ids as CSV UTF-8, or give --encoding")
    return text.removeprefix(codecs.BOM_UTF8.decode())


def _iterate_rows(text: str, delimiter: str, is_strict: bool) -> Iterator[Row]:
    """Yield the rows that have content."""
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, strict=is_strict)
    line_number = 1
    try:
        for cells in reader:
            if "".join(cells).strip():
                yield Row(cells, line_number)
            line_number = reader.line_num + 1
    except csv.Error as error:
        if is_strict:
            raise InvalidInputError(f"row at line {line_number}: check its quotes ({error})") from None


def _find_header(text: str, mapping: UserIdMapping) -> tuple[str, int, list[int]] | None:
    """Return the delimiter, the index of the first row that has the id column, and the columns that match."""
    delimiters = DELIMITERS if mapping.delimiter is None else mapping.delimiter.replace(r"\t", "\t")
    if mapping.delimiter is not None and (len(delimiters) != 1 or delimiters in '"\r\n'):
        raise InvalidInputError("--delimiter must be one character other than a quote or a line break")
    candidates = []
    for delimiter in delimiters:
        first_rows = enumerate(islice(_iterate_rows(text, delimiter, is_strict=False), _MAX_TITLE_ROWS))
        # An empty row has content under every other delimiter.
        rows = [(index, row) for index, row in first_rows if "".join(row.cells).strip(DELIMITERS)]
        for row_index, row in rows[:1] if mapping.no_header else rows:
            if mapping.no_header:
                indexes = match_selector([""] * len(row.cells), mapping.user_id_column or "1")
            else:
                indexes = match_selector(row.cells, mapping.user_id_column or "user_id")
            if indexes:
                candidates.append((row.line_number, -len(row.cells), delimiter, row_index, indexes))
                break
    return min(candidates, key=lambda candidate: candidate[:2])[2:] if candidates else None


def _read_table(text: str, mapping: UserIdMapping, is_required: bool) -> UserIdFile | None:
    """Return the id column. Unless `is_required`, return None for a file without a header that names the column."""
    header = _find_header(text, mapping) if is_required or not mapping.no_header else None
    if header is None:
        if not is_required or not text.strip():
            return None
        raise InvalidInputError(
            f"no column matches {mapping.user_id_column or 'user_id'}. Give --user-id-column (its heading, or its"
            " position from 1). If the first line is already an id, add --no-header"
        )
    delimiter, header_index, (column_index, *other_indexes) = header
    rows = list(_iterate_rows(text, delimiter, is_strict=True))
    column_count = len(rows[header_index].cells)
    if not mapping.multiline_quotes:
        _check_no_joined_rows(text, rows, header_index + (not mapping.no_header), column_index, delimiter)
    if other_indexes or (mapping.no_header and column_count > 1 and mapping.user_id_column is None):
        raise InvalidInputError("several columns may hold the user ids; give --user-id-column with a position from 1")
    for row in rows[:header_index]:
        _check_title(row, column_index, column_count)
    names = [] if mapping.no_header else rows[header_index].cells
    entries, request_rows = [], rows[header_index + bool(names) :]
    for cells, line_number in request_rows:
        if len(cells) != column_count:
            raise InvalidInputError(f"row at line {line_number}: has {len(cells)} fields, expected {column_count}")
        if not cells[column_index].strip():
            raise InvalidInputError(f"row at line {line_number}: the user id is empty; fill it in, or delete the row")
        entries.append(_create_entry(cells[column_index], line_number, mapping))
    if not entries:
        return UserIdFile([], "")
    ambiguities = check_skipped_rows(rows[:header_index], request_rows, column_index)
    if (mapping.user_id_column or "").isdecimal():
        if names:
            ambiguities += _check_unnamed_header(rows[header_index], request_rows, column_index, mapping)
        if mapping.delimiter is None and column_count > 1:
            ambiguities += _compare_delimiters(text, delimiter, request_rows, column_index, mapping)
    # A joined header of several columns changes the number of fields, which is refused above.
    ambiguities += _check_no_joined_heading(entries, names[0].strip() if len(names) == 1 else "")
    ambiguities += _check_no_second_header(names, request_rows, column_index)
    if column_count > 1:
        _check_no_column_numbers(request_rows, column_index)
        ambiguities += find_column_changes(request_rows, column_index)
    check_not_records(names, request_rows, column_index)
    _check_requests(entries, request_rows, column_index, mapping, is_table=True)
    check_no_labeled_rows(names, request_rows, column_index)
    check_no_subtotals(request_rows, column_index)
    header_text = "no header" if mapping.no_header else f"below the header at line {rows[header_index].line_number}"
    title_text = f"; {header_index} line(s) above it skipped as a title" if header_index else ""
    return UserIdFile(entries, f"column {column_index + 1}, {header_text}{title_text}", ambiguities)


def _check_unnamed_header(header: Row, requests: list[Row], id_index: int, mapping: UserIdMapping) -> list[Ambiguity]:
    """Refuse a `header` that may be a request or a title. A number as --user-id-column matches any row."""
    selector, heading = mapping.user_id_column or "", trim_id(header.cells[id_index])
    resolve_numeric_selectors(header.cells, [selector])
    if _is_numbering(header.cells) and (selector != str(id_index + 1) or not header.cells[0]):
        return []
    message = (
        f"line {header.line_number} may be a request, not a header. If it is a request, add --no-header. If it is the"
        " header, give --user-id-column with its text, or rename the column to user_id"
    )
    entries = [UserIdEntry(trim_id(cells[id_index]), line_number) for cells, line_number in requests]
    # The only row below a request may be its count.
    may_be_request = STRUCTURED_TEXT.search(heading) or [entry.user_id for entry in entries] == ["1"]
    if not _is_heading(heading, entries) or (may_be_request and not _is_heading(heading, [])):
        raise InvalidInputError(message)
    is_only_header = (
        all(header.cells[1:])
        and len({compute_coarse_form(entry.user_id) for entry in entries}) == 1
        and not any(_is_numbering(row.cells) for row in requests)
    )
    # A title of one cell hides the separator, so the real header would be read as one id.
    fields = re.split(f"[{DELIMITERS}]", entries[0].user_id)
    may_hide_delimiter = len(header.cells) == 1 and mapping.delimiter is None
    is_sentence = may_hide_delimiter and " " in heading and not _is_heading(heading, [])
    precedes_header = len(fields) > 1 and (
        is_sentence
        or _is_numbering(fields)
        or _is_heading(entries[0].user_id, entries[1:])
        or any(map(HEADING.fullmatch, fields))
    )
    if precedes_header or not (is_only_header or _is_heading(heading, [])):
        raise InvalidInputError(
            f"line {header.line_number} may be a title above the header; give --user-id-column with the heading's text"
        )
    # The line is not erased, so no word of an unknown heading may be a user.
    words = [] if _is_heading(heading, []) else re.findall(r"\w+", re.sub(r"(?i)user[ _-]?id\Z", "", heading))
    return [Ambiguity(message, [heading, *words])]


def _is_numbering(cells: list[str]) -> bool:
    """Return whether `cells` are their own indexes, after an empty cell if the table has an index column."""
    return all(cell == str(index) for index, cell in enumerate(cells if cells[0] else cells[1:]))


def _check_no_column_numbers(requests: list[Row], id_index: int) -> None:
    """Refuse a first row `1,2,3`. With two columns, it is a request if the next id has another number beside it."""
    cells, line_number = requests[0]
    numbers = {index: cell.strip() for index, cell in enumerate(cells) if cell.strip()}
    if min(len(requests), len(numbers)) < 2 or list(numbers.values()) != list(map(str, range(1, len(numbers) + 1))):
        return
    other_index = min(numbers.keys() - {id_index})
    next_cell = requests[1].cells[other_index].strip()
    if len(numbers) > 2 or not next_cell.isdecimal() or next_cell == numbers[other_index]:
        raise InvalidInputError(
            f"line {line_number} looks like the numbers of the columns; delete it. {REQUEST_ADVICE}"
        )


def _compare_delimiters(
    text: str, delimiter: str, requests: list[Row], id_index: int, mapping: UserIdMapping
) -> list[Ambiguity]:
    """Return the readings under the other delimiters of a table whose `delimiter` no heading or flag confirms."""
    message = (
        f"line {requests[0].line_number} fits several field separators, or {delimiter!r} may be part of its id."
        " Give --delimiter with the separator or, if each whole line is an id, with a character that no line has"
    )

    def sample_ids(rows: list[Row]) -> list[str]:
        return [item for sample in sample_by_form(trim_id(row.cells[id_index]) for row in rows) for item in sample]

    ambiguities, readings = [], [requests]
    for other_delimiter in DELIMITERS.replace(delimiter, ""):
        rows = list(_iterate_rows(text, other_delimiter, is_strict=False))
        column_counts = {len(row.cells) for row in rows}
        rows = [row for row in rows if row.line_number >= requests[0].line_number]
        is_one_column = column_counts == {1}
        if len(column_counts) != 1 or min(column_counts) <= id_index or rows in readings:
            continue
        if is_one_column and not mapping.no_header:
            continue  # The header has `delimiter` too.
        readings.append(rows)
        ambiguities.append(Ambiguity(message, sample_ids(rows)))
        # Only the vertical bar is common within ids.
        if delimiter == "|" or not is_one_column:
            ambiguities.append(Ambiguity(message, None, sample_ids(requests)))
    return ambiguities


def _check_no_second_header(names: list[str], requests: list[Row], id_index: int) -> list[Ambiguity]:
    """Refuse a row of `requests` that repeats one of the headings `names`, in any column order."""
    headings = [normalize_name(name) for name in names]
    id_headings = {"userid", *headings[id_index : id_index + 1]} - {""}
    sorted_names, ambiguities = sorted(names), []

    @functools.cache
    def is_column_value(column_index: int, cell: str) -> bool:
        """Return whether requests have `cell` in that column, as they have `user_id` in a column of id types."""
        user_ids = {row.cells[id_index] for row in requests if row.cells[column_index] == cell}
        return len(user_ids) > max(1, len(requests) / 2) or any(map(STRUCTURED_TEXT.search, user_ids))

    for index, (cells, line_number) in enumerate(requests):
        user_id = cells[id_index].strip()
        if STRUCTURED_TEXT.search(user_id) and user_id not in names:
            continue
        message = (
            f"line {line_number} looks like a heading or a total; delete it, or give each table as a file of its own if"
            f" their columns differ. {REQUEST_ADVICE}"
        )
        other_cells = {column_index: cell for column_index, cell in enumerate(cells) if column_index != id_index}
        if user_id.isdecimal():
            is_header = sorted(cells) == sorted_names
        else:
            # With --no-header, the first id is no heading.
            is_header = normalize_name(user_id) in (*headings, *(id_headings if names or index else ())) or any(
                normalize_name(cell) in id_headings and not is_column_value(column_index, cell)
                for column_index, cell in other_cells.items()
            )
        if is_header:
            raise InvalidInputError(message)
        next_ids = [
            row.cells[column_index].strip()
            for row in requests[index + 1 : index + 2]
            for column_index, cell in other_cells.items()
            if _is_heading(cell, [])
        ]
        if next_ids:
            ambiguities.append(Ambiguity(message, next_ids, [user_id]))
    return ambiguities


def _check_no_joined_heading(entries: list[UserIdEntry], heading: str) -> list[Ambiguity]:
    """Refuse an id that ends with a spelling of user_id, as after `cat` without a final line break.

    An id that ends with `heading`, such as `MREID` under `ID`, is accepted if it is a known user.
    """

    def find_matches(pattern: str) -> list[UserIdEntry]:
        suffix = re.compile(rf"{pattern}\Z")
        matches = [entry for entry in entries if suffix.search(entry.user_id)]
        # A suffix that all ids have is part of them.
        return [] if 1 < len(matches) == len(entries) else matches

    def describe_match(entry: UserIdEntry) -> str:
        return f"line {entry.line_number} ends with the heading; remove the heading from that line. {REQUEST_ADVICE}"

    if matches := find_matches(_JOINED_HEADING_PATTERN):
        raise InvalidInputError(describe_match(matches[0]))
    # A joined heading would make its line longer than the others.
    has_fixed_length = len(entries) > 1 and len({len(entry.user_id) for entry in entries}) == 1
    if has_fixed_length or not heading[:1].isalpha():
        return []
    ambiguities = []
    for entry in find_matches(f".(?i:{re.escape(heading)})"):
        prefix, suffix = entry.user_id[: -len(heading)], entry.user_id[-len(heading) :]
        # A heading in lower or another case, such as `id`, can end a user name, so `prefix` must be a known user.
        other_ids = [prefix] if suffix != heading or (heading.islower() and not prefix[-1:].isdecimal()) else None
        ambiguities.append(Ambiguity(describe_match(entry), other_ids, [entry.user_id]))
    return ambiguities


def _check_no_joined_rows(text: str, rows: list[Row], first_request: int, id_index: int, delimiter: str) -> None:
    """Refuse a row of several lines if, with quotes as ordinary text, one of them has another id in the id column.

    Two stray quotes would otherwise hide the requests between them inside one cell. Each of them is in a request, so a
    row whose first and last lines name no other user may have prose between them, such as `12, High Street`.
    """
    ids = [row.cells[id_index].strip() for row in rows[first_request:] if id_index < len(row.cells)]
    shapes = [shape for shape in _ID_SHAPES if all(map(shape.search, ids))]
    # Without a digit or an @, only a complete row tells an id from the words of a comment.
    has_distinct_shape = any(shape in shapes for shape in _ID_SHAPES[:3])
    lines = _LINE_BREAK.split(text)
    for cells, line_number in rows:
        break_count = len(_LINE_BREAK.findall(delimiter.join(cells)))
        if not break_count or id_index >= len(cells):
            continue
        for line_index, line in enumerate(lines[line_number - 1 : line_number + break_count]):
            if 0 < line_index < break_count and line.count(delimiter) == line.count(f"{delimiter} "):
                continue
            fields = [field.strip() for field in line.split(delimiter)]
            # An unpaired quote opens or closes the text, so its field is no id.
            fields = ["" if field.count('"') % 2 else field.strip('"') for field in fields]
            is_complete = len(fields) >= len(cells)
            # An unquoted delimiter in another cell moves the id, unless it is counted from the other end.
            candidates = [*fields[id_index : id_index + 1], *([fields[id_index - len(cells)]] if is_complete else [])]
            if (is_complete or (has_distinct_shape and len(fields) > 1)) and any(
                candidate not in ("", cells[id_index].strip()) and all(shape.search(candidate) for shape in shapes)
                for candidate in candidates[: 2 if id_index else 1]
            ):
                raise InvalidInputError(
                    f"row at line {line_number}: a quoted field spans {break_count + 1} lines, of which one looks like"
                    " another request; delete the stray quotes, or give --multiline-quotes if these lines are one text"
                )


def _check_title(row: Row, column_index: int, column_count: int) -> None:
    """Refuse to skip a row above the header that may be a request."""
    cell = row.cells[column_index].strip() if column_index < len(row.cells) else ""
    is_single_cell = column_count > 1 and sum(bool(item.strip()) for item in row.cells) == 1
    if cell and not (is_single_cell or " " in cell or cell.endswith(":") or cell.startswith("sep=")):
        raise InvalidInputError(f"line {row.line_number} is above the header and may be an id; move it or delete it")


def _read_lines(text: str, mapping: UserIdMapping) -> UserIdFile:
    lines = enumerate(_LINE_BREAK.split(text), start=1)
    entries = [_create_entry(line, line_number, mapping) for line_number, line in lines if line.strip()]
    if entries and not mapping.no_header and _is_heading(entries[0].user_id, entries[1:]):
        raise InvalidInputError(
            f"line {entries[0].line_number} looks like a heading. If it is one, give --user-id-column with its text."
            " If it is an id, give --no-header"
        )
    _check_no_joined_heading(entries, "")
    _check_requests(entries, [Row([user_id], number) for user_id, number in entries], 0, mapping, is_table=False)
    return UserIdFile(entries, "one on each line, no header")


def _check_requests(
    entries: list[UserIdEntry], rows: list[Row], id_index: int, mapping: UserIdMapping, *, is_table: bool
) -> None:
    if not mapping.verbatim_ids:
        check_listed_ids(entries, "line", is_table=is_table, starts_with_id=mapping.no_header)
    # --verbatim-ids covers the spelling of ids, not the other cells of their rows.
    if rows and (len(rows[0].cells) > 1 or not mapping.verbatim_ids):
        check_no_total(rows, id_index)


def _is_heading(line: str, other_entries: list[UserIdEntry]) -> bool:
    return bool(HEADING.fullmatch(line) or _FIRST_LINE_HEADING.fullmatch(line)) or any(
        not shape.search(line) and all(shape.search(entry.user_id) for entry in other_entries)
        for shape in (_ID_SHAPES if other_entries else ())
    )


def _create_entry(cell: str, line_number: int, mapping: UserIdMapping) -> UserIdEntry:
    return UserIdEntry(trim_id(cell) if mapping.trim_ids else cell, line_number)
