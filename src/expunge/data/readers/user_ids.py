"""Lists of users to erase: one id on each line, or one column of a CSV or TSV file.

An erasure cannot be undone, and one that misses leaves no trace. So a line that may be a heading, and an id that a
spreadsheet may have changed, stop the whole file. No error quotes an id.
"""

import codecs
import csv
import io
import re
import sys
from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from expunge.data.readers.columns import match_selector
from expunge.data.readers.formats import get_format_suffix
from expunge.data.readers.text_files import ENCODING_ADVICE, open_text_file
from expunge.data.user_id_mapping import UserIdMapping
from expunge.errors import InvalidInputError

_DELIMITERS = ",\t;|"
_TABLE_SUFFIXES = (".csv", ".tsv", ".tab")
_MAX_TITLE_ROWS = 50
_SUBJECTS = "user|account|author|customer|member|sender|subject|person|client"
# Refused on any line.
_HEADING = re.compile(rf"\W*(?:(?:(?:{_SUBJECTS})[ _-]?)?ids?|(?:grand |sub)?total(?:[ :].*)?)\W*", re.IGNORECASE)
# Refused on the first line only, because these are also plausible user names.
_FIRST_LINE_HEADING = re.compile(
    rf"\W*(?:(?:{_SUBJECTS})[ _-]?(?:name|number)?|[a-z_ ]+[ _-]id|(?:u|uu|gu)id|identifier|e-?mail(?: address)?|name"
    r"|column ?1)s?\W*",
    re.IGNORECASE,
)
# A first line that lacks a shape that all other lines have is probably a heading.
_ID_SHAPES = [re.compile(pattern) for pattern in (r"\A-?\d+\Z", r"\d", r"@", r"\A\S+\Z", r"\A[^A-Z]+\Z")]
_PADDING = re.compile(r"\A[\s\u200b\ufeff]+|[\s\u200b\ufeff]+\Z")
_DAMAGE_PATTERNS = {
    "is in scientific notation, so its last digits are lost": r"-?\d(?:[.,]\d+[eE]\+?|[eE]\+)\d+",
    "is a number with decimal places": r"-?\d+[.,]0+",
    "is a number with thousands separators": r"-?\d{1,3}([,.' \xa0\u202f])\d{3}(?:\1\d{3})*+(?:[.,]\d+)?",
    "is a date": r"\d{1,2}-[A-Z][a-z]{2}(?:-\d\d)?|[A-Z][a-z]{2}-\d\d|\d{1,2}/\d{1,2}/\d{2,4}",
    "is a spreadsheet's error value": r"##+|#(?:N/A|REF!|VALUE!|NAME\?|NUM!|DIV/0!|NULL!)",
    "starts with a formula sign or a quote": r"""[='"].*""",
    "holds a tab or a line break": r".*[\t\r\n].*",
}
_DAMAGE = re.compile("|".join(f"(?:{pattern})" for pattern in _DAMAGE_PATTERNS.values()), re.DOTALL)
# Spreadsheets keep 15 digits of a number, and write zeros for the rest.
_SPREADSHEET_DIGIT_COUNT = 15
# So many zeros occur by chance in one of 1,000 files.
_MIN_SUSPECT_ZERO_COUNT = 3
_TEXT_ADVICE = "export the ids again as text, or give --verbatim-ids if they are exactly as stored"


class UserIdEntry(NamedTuple):
    user_id: str
    line_number: int


class UserIdFile(NamedTuple):
    entries: list[UserIdEntry]
    # Which lines and which column were read, for the person who runs the command.
    description: str


class _Row(NamedTuple):
    cells: list[str]
    line_number: int


def read_user_ids(path: Path, mapping: UserIdMapping) -> UserIdFile:
    """Return the ids of `path`, or of standard input for "-", in file order."""
    try:
        text = _read_text(path, mapping.encoding)
        suffix = get_format_suffix(path)
        is_table = suffix in _TABLE_SUFFIXES or mapping.user_id_column is not None or mapping.delimiter is not None
        file = _read_table(text, mapping, is_table) or _read_lines(text, mapping)
        if not file.entries:
            raise InvalidInputError("the file holds no user id")
        if not mapping.verbatim_ids:
            _check_spelling(file.entries)
        return file
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None


def _read_text(path: Path, encoding: str) -> str:
    try:
        if str(path) == "-":
            text = sys.stdin.buffer.read().decode(encoding)
        else:
            with open_text_file(path, encoding) as stream:
                text = stream.read().decode()
    except UnicodeError as error:
        if isinstance(error, UnicodeDecodeError) and error.object.startswith(b"PK"):
            raise InvalidInputError("this is a workbook or an archive; save the sheet as CSV UTF-8") from None
        raise InvalidInputError(ENCODING_ADVICE) from None
    except LookupError:
        raise InvalidInputError(f"unknown --encoding: {encoding}") from None
    if "\0" in text:
        raise InvalidInputError("expected text, found a NUL character; save the ids as CSV UTF-8, or give --encoding")
    return text.removeprefix(codecs.BOM_UTF8.decode())


def _iterate_rows(text: str, delimiter: str, is_strict: bool) -> Iterator[_Row]:
    """Yield the rows that have content."""
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, strict=is_strict)
    line_number = 1
    try:
        for cells in reader:
            if "".join(cells).strip():
                yield _Row(cells, line_number)
            line_number = reader.line_num + 1
    except csv.Error as error:
        if is_strict:
            raise InvalidInputError(f"row at line {line_number}: check its quotes ({error})") from None


def _find_header(text: str, mapping: UserIdMapping) -> tuple[str, int, list[int]] | None:
    """Return the delimiter, the index of the first row that has the id column, and the columns that match."""
    delimiters = _DELIMITERS if mapping.delimiter is None else mapping.delimiter.replace(r"\t", "\t")
    if mapping.delimiter is not None and (len(delimiters) != 1 or delimiters in '"\r\n'):
        raise InvalidInputError("--delimiter must be one character other than a quote or a line break")
    candidates = []
    for delimiter in delimiters:
        rows = list(islice(_iterate_rows(text, delimiter, is_strict=False), _MAX_TITLE_ROWS))
        for row_index, row in enumerate(rows[:1] if mapping.no_header else rows):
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
    if other_indexes or (mapping.no_header and column_count > 1 and mapping.user_id_column is None):
        raise InvalidInputError("several columns may hold the user ids; give --user-id-column with a position from 1")
    for row in rows[:header_index]:
        _check_title(row, column_index, column_count)
    entries = []
    for cells, line_number in rows[header_index + (not mapping.no_header) :]:
        if len(cells) != column_count:
            raise InvalidInputError(f"row at line {line_number}: has {len(cells)} fields, expected {column_count}")
        if not cells[column_index].strip():
            raise InvalidInputError(f"row at line {line_number}: the user id is empty; fill it in, or delete the row")
        entries.append(_create_entry(cells[column_index], line_number, mapping))
    _check_headings(entries[mapping.no_header :], mapping)
    header_text = "no header" if mapping.no_header else f"below the header at line {rows[header_index].line_number}"
    return UserIdFile(entries, f"column {column_index + 1}, {header_text}")


def _check_title(row: _Row, column_index: int, column_count: int) -> None:
    """Refuse to skip a row above the header that may be a request."""
    cell = row.cells[column_index].strip() if column_index < len(row.cells) else ""
    is_single_cell = column_count > 1 and sum(bool(item.strip()) for item in row.cells) == 1
    if cell and not (is_single_cell or " " in cell or cell.endswith(":") or cell.startswith("sep=")):
        raise InvalidInputError(f"line {row.line_number} is above the header and may be an id; move it or delete it")


def _read_lines(text: str, mapping: UserIdMapping) -> UserIdFile:
    lines = enumerate(re.split(r"\r\n|\r|\n", text), start=1)
    entries = [_create_entry(line, line_number, mapping) for line_number, line in lines if line.strip()]
    for user_id, line_number in () if mapping.verbatim_ids else entries:
        if re.search(r"[,;\t]", user_id) and not _DAMAGE.fullmatch(user_id.replace("\t", "")):
            raise InvalidInputError(
                f"line {line_number} has several fields. Put one id on each line, give --user-id-column for a table,"
                " or give --verbatim-ids if the separator is part of the id"
            )
    if entries and not mapping.no_header and _is_heading(entries[0].user_id, entries[1:]):
        raise InvalidInputError(
            f"line {entries[0].line_number} looks like a heading. If it is one, give --user-id-column with its text."
            " If it is an id, give --no-header"
        )
    _check_headings(entries[1:], mapping)
    return UserIdFile(entries, "one on each line, no header")


def _is_heading(line: str, other_entries: list[UserIdEntry]) -> bool:
    return bool(_HEADING.fullmatch(line) or _FIRST_LINE_HEADING.fullmatch(line)) or any(
        not shape.search(line) and all(shape.search(entry.user_id) for entry in other_entries)
        for shape in (_ID_SHAPES if other_entries else ())
    )


def _check_headings(entries: list[UserIdEntry], mapping: UserIdMapping) -> None:
    """Refuse a heading or a total among the ids, as in two joined files."""
    for user_id, line_number in () if mapping.verbatim_ids else entries:
        if (user_id == mapping.user_id_column and not user_id.isdecimal()) or _HEADING.fullmatch(user_id):
            raise InvalidInputError(
                f"line {line_number} looks like a heading or a total; delete it, or give --verbatim-ids if it is an id"
            )


def _create_entry(cell: str, line_number: int, mapping: UserIdMapping) -> UserIdEntry:
    return UserIdEntry(_PADDING.sub("", cell) if mapping.trim_ids else cell, line_number)


def _check_spelling(entries: list[UserIdEntry]) -> None:
    for user_id, line_number in entries:
        if _PADDING.search(user_id):
            raise InvalidInputError(
                f"line {line_number}: the id starts or ends with a space or an invisible character, and ids are"
                " compared exactly; give --trim-ids to remove these, or --verbatim-ids if they are part of the id"
            )
    if damaged := [entry for entry in entries if _DAMAGE.fullmatch(entry.user_id)]:
        user_id, line_number = damaged[0]
        reason = next(key for key, pattern in _DAMAGE_PATTERNS.items() if re.fullmatch(pattern, user_id, re.DOTALL))
        raise InvalidInputError(
            f"line {line_number}: the id {reason}. Its erasure would miss ({len(damaged):,} such line(s));"
            f" {_TEXT_ADVICE}"
        )
    long_entries = [item for item in entries if len(item.user_id) > _SPREADSHEET_DIGIT_COUNT and item.user_id.isdigit()]
    last_digits = "".join(entry.user_id[_SPREADSHEET_DIGIT_COUNT:] for entry in long_entries)
    if len(last_digits) >= _MIN_SUSPECT_ZERO_COUNT and not last_digits.strip("0"):
        raise InvalidInputError(
            f"line {long_entries[0].line_number}: every long id has only zeros after digit {_SPREADSHEET_DIGIT_COUNT},"
            f" as a spreadsheet rounds it; {_TEXT_ADVICE}"
        )
