"""The grammar of a list of users: one id on each line, or optional titles, a header and rows of equal length.

An erasure cannot be undone, and one that misses leaves no trace. So a file outside the grammar, or with an id that a
spreadsheet may have changed, is refused whole. `ambiguity.py` judges the rest. No error quotes an id.
"""

import csv
import io
import re
import sys
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, compress, count, islice
from operator import methodcaller
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
from msgspec import Struct

from expunge.data.records.id_columns import normalize_id_column
from expunge.data.records.ids import trim_id
from expunge.errors import InvalidInputError
from expunge.files.lists.ambiguity import (
    IdForm,
    Requests,
    find_embedded_ids,
    find_id_form,
    is_word,
    list_ambiguities,
    list_fragments,
)
from expunge.files.lists.listed_ids import check_listed_ids, select_indexes
from expunge.files.lists.record_columns import check_record_columns
from expunge.files.lists.user_id_mapping import UserIdMapping
from expunge.files.readers.columns import match_name, match_selector, normalize_name, resolve_numeric_selectors
from expunge.files.readers.formats import get_format_suffix
from expunge.files.readers.text_files import ENCODING_ADVICE, decode_file, open_text_file

_DELIMITERS = ",;\t|"
_TABLE_SUFFIXES = (".csv", ".tsv", ".tab")
_JSON_SUFFIXES = (".json", ".jsonl", ".ndjson")
_MAX_TITLE_ROWS = 50
_MAX_TITLE_CHARACTERS = 4000
# With this many repeated users, and a quarter of all rows, a table may hold records.
_MIN_REPEAT_COUNT = 20
_READ_BYTES = 1024**2
_JOINED_HEADING = re.compile(r'\S"?user[ _-]?id"?\Z', re.IGNORECASE)
_LINE_BREAK = re.compile(r"\r\n|\r|\n")


class Row(Struct):
    cells: list[str]
    line_number: int


class Table(NamedTuple):
    # The rows above the requests that may name a user: the titles, and a header that no flag names.
    skipped_rows: list[Row]
    headings: list[str]
    # The cells of the requests, and the first line of each request.
    columns: list[list[str]]
    line_numbers: list[int]
    id_index: int
    delimiter: str | None
    description: str


class UserIdFile(NamedTuple):
    user_ids: list[str]
    line_numbers: list[int]
    # Which lines and which column were read, for the person who runs the command.
    description: str
    # The first line that has a second reading, and that reading.
    ambiguity: str | None
    # The line number of each text above the requests that could be an id.
    skipped_texts: Mapping[str, int]
    # See `find_embedded_ids`.
    embedded_ids: Mapping[str, set[str]]


def read_user_ids(path: Path, mapping: UserIdMapping) -> UserIdFile:
    """Return the ids of `path`, or of standard input for "-", in file order."""
    try:
        if path.is_dir():
            raise InvalidInputError("this is a directory; give each list as a --file of its own")
        text = _read_text(path, mapping.encoding)
        suffix = get_format_suffix(path)
        if suffix in _JSON_SUFFIXES and text.lstrip().startswith(("{", "[", '"')):
            raise InvalidInputError("this is JSON; write one id on each line, as `jq -r .user_id` does")
        is_table = suffix in _TABLE_SUFFIXES or mapping.user_id_column is not None or mapping.delimiter is not None
        return _read_requests(_parse_table(text, mapping, is_table) or _parse_lines(text), mapping)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None


def _read_text(path: Path, encoding: str) -> str:
    try:
        if str(path) == "-":
            stream = decode_file(io.BufferedReader(io.BytesIO(sys.stdin.buffer.read())), encoding)
        else:
            stream = open_text_file(path, encoding)
        with stream:
            # A pipe or a bzip2 stream cannot tell its size, which a plain `read` needs.
            text = b"".join(iter(partial(stream.read, _READ_BYTES), b"")).decode()
    except UnicodeError as error:
        if isinstance(error, UnicodeDecodeError) and error.object.startswith(b"PK"):
            raise InvalidInputError("this is a workbook or an archive; save the sheet as CSV UTF-8") from None
        if isinstance(error, UnicodeDecodeError) and error.object.startswith(b"\x1f\x8b"):
            raise InvalidInputError("this is gzip; decompress it, or give a file whose name ends in .gz") from None
        if isinstance(error, UnicodeDecodeError) and error.object.startswith(b"PAR1"):
            raise InvalidInputError("this is Parquet; save the ids as CSV UTF-8, or one on each line") from None
        raise InvalidInputError(ENCODING_ADVICE) from None
    if "\0" in text:
        raise InvalidInputError("expected text, found a NUL character; save the ids as CSV UTF-8, or give --encoding")
    return text.removeprefix("\ufeff")


def _parse_lines(text: str) -> Table:
    lines = text.replace("\r\n", "\n").replace("\r", "\n").split("\n")
    contents = list(map(str.strip, lines))
    user_ids, line_numbers = list(compress(lines, contents)), list(compress(count(1), contents))
    return Table([], [], [user_ids], line_numbers, 0, None, "one on each line, no header")


def _iterate_rows(text: str, delimiter: str, is_strict: bool, skips_spaces: bool = False) -> Iterator[Row]:
    """Yield the rows that have content."""
    reader = csv.reader(
        io.StringIO(text, newline=""), delimiter=delimiter, strict=is_strict, skipinitialspace=skips_spaces
    )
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
    delimiters = _DELIMITERS if mapping.delimiter is None else mapping.delimiter.replace(r"\t", "\t")
    if mapping.delimiter is not None and (len(delimiters) != 1 or delimiters in '"\r\n'):
        raise InvalidInputError("--delimiter must be one character other than a quote or a line break")
    candidates = []
    for delimiter in delimiters:
        first_rows = enumerate(islice(_iterate_rows(text, delimiter, is_strict=False), _MAX_TITLE_ROWS))
        # An empty row has content under every other delimiter.
        rows = [(index, row) for index, row in first_rows if "".join(row.cells).strip(_DELIMITERS)]
        for row_index, row in rows[:1] if mapping.no_header else rows:
            if mapping.no_header:
                indexes = match_selector([""] * len(row.cells), mapping.user_id_column or "1")
            elif mapping.user_id_column:
                indexes = match_selector(row.cells, mapping.user_id_column)
            else:
                indexes = match_name(row.cells, "user_id")
            if indexes:
                candidates.append((row.line_number, -len(row.cells), delimiter, row_index, indexes))
                break
    return min(candidates, key=lambda candidate: candidate[:2])[2:] if candidates else None


def _parse_table(text: str, mapping: UserIdMapping, is_required: bool) -> Table | None:
    """Unless `is_required`, return None for a file without a header that names the id column."""
    header = _find_header(text, mapping) if is_required or not mapping.no_header else None
    if header is None:
        if not is_required or not text.strip():
            return None
        raise InvalidInputError(
            f"no column matches {mapping.user_id_column or 'user_id'}. Give --user-id-column (its heading, or its"
            " position from 1). If the first line is already an id, add --no-header"
        )
    delimiter, header_index, (id_index, *other_indexes) = header
    # In `name, user_id`, the header shows that a space belongs to the separator.
    other_cells = next(islice(_iterate_rows(text, delimiter, is_strict=False), header_index, None)).cells[1:]
    skips_spaces = id_index > 0 and not mapping.no_header and all(cell.startswith(" ") for cell in other_cells)
    rows = list(_iterate_rows(text, delimiter, is_strict=True, skips_spaces=skips_spaces))
    first_row, selector = rows[header_index], mapping.user_id_column or ""
    column_count = len(first_row.cells)
    if other_indexes or (mapping.no_header and column_count > 1 and not selector):
        raise InvalidInputError("several columns may hold the user ids; give --user-id-column with a position from 1")
    headings = [] if mapping.no_header else first_row.cells
    request_rows = rows[header_index + bool(headings) :]
    if mapping.no_header and mapping.delimiter is None and column_count > 1:
        _check_single_delimiter(text, delimiter, first_row)
    for row in request_rows:
        if len(row.cells) != column_count:
            raise InvalidInputError(
                f"row at line {row.line_number}: has {len(row.cells)} fields, expected {column_count}"
            )
        if not row.cells[id_index].strip():
            raise InvalidInputError(
                f"row at line {row.line_number}: the user id is empty; fill it in, or delete the row"
            )
    skipped_rows = rows[:header_index]
    if headings and selector.isdecimal():
        resolve_numeric_selectors(headings, [selector])
        if selector not in headings:
            _check_unnamed_header(first_row, request_rows, id_index)
            skipped_rows.append(Row([headings[id_index]], first_row.line_number))
    header_text = f"below the header at line {first_row.line_number}" if headings else "no header"
    title_text = f"; {header_index} line(s) above it skipped as a title" if header_index else ""
    description = f"column {id_index + 1}, {header_text}{title_text}"
    cells = list(chain.from_iterable(row.cells for row in request_rows))
    columns = [cells[index::column_count] for index in range(column_count)]
    line_numbers = [row.line_number for row in request_rows]
    return Table(skipped_rows, headings, columns, line_numbers, id_index, delimiter, description)


def _check_unnamed_header(header: Row, rows: Sequence[Row], id_index: int) -> None:
    """A position matches any row. So its heading must be a word or its column's number, and no id may be a word."""
    heading = header.cells[id_index].strip()
    is_column_number = heading == str(id_index - (not header.cells[0]))
    has_word_id = any(is_word(row.cells[id_index]) for row in rows)
    if not (is_word(heading) or is_column_number) or has_word_id:
        raise InvalidInputError(
            f"line {header.line_number} could be a request or a title, not the header. If it is a request, add"
            " --no-header. Otherwise give --user-id-column with the heading's text, or rename the column to user_id"
        )


def _check_single_delimiter(text: str, delimiter: str, first_row: Row) -> None:
    """Refuse a `delimiter` that neither a header nor a flag confirms, if the rows fit another. Ids often have a `|`."""
    for other_delimiter in _DELIMITERS.replace(delimiter, ""):
        column_counts = {len(row.cells) for row in _iterate_rows(text, other_delimiter, is_strict=False)}
        if delimiter == "|" or (len(column_counts) == 1 and column_counts != {1}):
            raise InvalidInputError(
                f"line {first_row.line_number} fits several field separators, or {delimiter!r} may be part of its id."
                " Give --delimiter with the separator or, if each whole line is an id, with a character that no line"
                " has"
            )


def _read_requests(table: Table, mapping: UserIdMapping) -> UserIdFile:
    if not table.line_numbers:
        raise InvalidInputError("the file holds no user id")
    other_indexes = [index for index in range(len(table.headings)) if index != table.id_index]
    record_readings = check_record_columns([(table.headings[index], table.columns[index]) for index in other_indexes])
    _check_headings(table)
    user_ids, line_numbers = table.columns[table.id_index], table.line_numbers
    user_ids = list(map(trim_id, user_ids)) if mapping.trim_ids else user_ids
    other_columns = [
        list(map(str.strip, cells)) for index, cells in enumerate(table.columns) if index != table.id_index
    ]
    requests = Requests(user_ids, other_columns, line_numbers)
    if not mapping.verbatim_ids:
        check_listed_ids(
            user_ids,
            line_numbers,
            "line",
            is_table=table.delimiter is not None,
            starts_with_id=mapping.no_header,
            suspect_indexes=_find_refused_ids(user_ids),
        )
    id_form = find_id_form(user_ids)
    skipped_texts = _list_skipped_texts(table.skipped_rows)
    ambiguities = chain(
        _find_skipped_requests(table.skipped_rows, skipped_texts, id_form),
        _find_joined_lines(table, user_ids, id_form),
        _find_repeated_users(requests),
        record_readings,
        list_ambiguities(requests, id_form),
    )
    heading = table.headings[table.id_index].strip() if table.headings else ""
    embedded_ids = find_embedded_ids(user_ids, id_form, heading)
    return UserIdFile(user_ids, line_numbers, table.description, next(ambiguities, None), skipped_texts, embedded_ids)


def _find_refused_ids(user_ids: Sequence[str]) -> list[int] | None:
    """Return the indexes of those that `normalize_id` refuses, or None if one is no valid Unicode."""
    try:
        _, refused_rows = normalize_id_column(pa.array(user_ids, pa.large_string()), "string")
    except UnicodeError:
        return None
    return [index for indexes in refused_rows.values() for index in indexes.tolist()]


def _list_skipped_texts(rows: Sequence[Row]) -> dict[str, int]:
    if sum(len(cell) for row in rows for cell in row.cells) > _MAX_TITLE_CHARACTERS:
        raise InvalidInputError(f"the lines above the header have over {_MAX_TITLE_CHARACTERS:,} characters")
    return {text: row.line_number for row in rows for cell in row.cells for text in list_fragments(cell)}


def _find_skipped_requests(rows: Sequence[Row], texts: Mapping[str, int], id_form: IdForm) -> Iterator[str]:
    """Describe the skipped `rows` that have a text of the ids' form, or only numbers."""
    line_numbers = {line_number for text, line_number in texts.items() if id_form.matches(text)}
    for row in rows:
        has_only_numbers = row.line_number in texts.values() and not any(map(str.isalpha, "".join(row.cells)))
        if row.line_number in line_numbers or has_only_numbers:
            yield f"line {row.line_number} was skipped, but could be a request"


def _check_headings(table: Table) -> None:
    """Refuse a table with a second header."""
    names = [normalize_name(heading) for heading in table.headings]
    user_ids, line_numbers = table.columns[table.id_index], table.line_numbers
    # `cat` joins a header to a last line without a line break, which leaves the number of requests as it is.
    indexes = select_indexes(methodcaller("endswith", ("d", "D", '"')), user_ids)
    joined_indexes = [index for index in indexes if _JOINED_HEADING.search(user_ids[index])]
    if joined_indexes and not 1 < len(joined_indexes) == len(user_ids):
        raise InvalidInputError(
            f"line {line_numbers[joined_indexes[0]]} ends with the heading user_id; remove it there"
        )
    for index in select_indexes(set(names).__contains__, normalized_ids := _normalize_names(user_ids) if names else []):
        row_names = sorted(normalize_name(column[index]) for column in table.columns)
        if not normalized_ids[index].isdecimal() or row_names == sorted(names):
            raise InvalidInputError(
                f"line {line_numbers[index]} looks like a heading; give each table as a --file of its own"
            )


def _normalize_names(texts: Sequence[str]) -> list[str]:
    """No text has a NUL."""
    return normalize_name("\0".join(texts)).split("\0")


def _find_joined_lines(table: Table, user_ids: Sequence[str], id_form: IdForm) -> Iterator[str]:
    """Describe the lines that `cat` may have joined to a header, and the rows that stray quotes may have joined."""
    heading = normalize_name(table.headings[table.id_index]) if table.headings else ""
    if heading[:1].isalpha():
        for index in select_indexes(methodcaller("endswith", heading), _normalize_names(user_ids)):
            yield f"line {table.line_numbers[index]} could end with the heading of a second file"
    if not any("\n" in text or "\r" in text for text in map("".join, (table.headings, *table.columns))):
        return
    distinct_ids, separators = set(user_ids), re.compile(f"[\r\n{re.escape(table.delimiter or '')}]")
    are_numbers = all(map(str.isdecimal, user_ids))
    rows = zip(zip(*table.columns, strict=True), table.line_numbers, strict=True)
    for cells, line_number in chain([(table.headings, table.line_numbers[0] - 1)], rows):
        for cell in filter(_LINE_BREAK.search, cells):
            fields = (field.strip(' "') for field in separators.split(cell))
            # Beside ticket numbers, numeric ids may have any length.
            row_ids = filter(str.isdecimal, _list_line_ids(cells, table) if are_numbers else ())
            if not distinct_ids.issuperset([field for field in fields if id_form.matches(field)] + list(row_ids)):
                yield f"line {line_number} has a quoted field of several lines, of which one could be another request"


def _list_line_ids(cells: Sequence[str], table: Table) -> list[str]:
    """Return the ids of those lines of the row `cells` that are complete rows if quotes are ordinary text."""
    delimiter = table.delimiter or ","
    rows = (line.split(delimiter) for line in _LINE_BREAK.split(delimiter.join(cells)))
    return [row[table.id_index].strip(' "') for row in rows if len(row) >= len(cells)]


def _find_repeated_users(requests: Requests) -> Iterator[str]:
    request_count = len(requests.user_ids)
    repeat_count = request_count - len(set(requests.user_ids)) if requests.other_columns else 0
    if repeat_count >= max(_MIN_REPEAT_COUNT, request_count / 4):
        yield f"this could be a file of records, since {repeat_count:,} rows repeat a user"
