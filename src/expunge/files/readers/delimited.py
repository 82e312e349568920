"""CSV and TSV files. Every cell is read as a string, so no id is ever reinterpreted as a number or a null."""

import codecs
import csv
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from expunge.api import MAX_TEXT_BYTES
from expunge.data.records.spreadsheet_cells import APOSTROPHE_ESCAPE
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import BLOCK_BYTES, MARKER_PREFIX, BlockParser, ParsedBlock, RejectedRow
from expunge.files.readers.columns import (
    ESCAPE_MARKER,
    ColumnFinder,
    count_known_names,
    list_ignored_columns,
    list_known_names,
    normalize_name,
)
from expunge.files.readers.delimited_rows import END_OFFSET, FIELD_COUNT, NEXT_LINE_INDEX, scan_rows
from expunge.files.readers.escapes import ESCAPED_FIELDS, has_export_columns
from expunge.files.readers.second_headers import (
    MIN_COLUMN_COUNT,
    match_column_numbers,
    match_headers,
    may_be_other_header,
)
from expunge.files.readers.text_dumps import DUMP_ADVICE, convert_escapes, match_escapes, match_needless_quotes
from expunge.files.readers.text_files import ENCODING_ADVICE, MAX_ROW_BYTES, open_text_file
from expunge.files.readers.titles import check_skipped_rows
from expunge.files.readers.values import LabelConverter
from expunge.files.record_mapping import RecordMapping

if TYPE_CHECKING:
    from _csv import Reader

_DELIMITERS = ",\t;|"
_TSV_DELIMITERS = "\t,;|"
_HEADER_SEARCH_BYTES = 1024**2
_MAX_TITLE_LINES = 50
_QUOTING_ADVICE = 'write a quote inside a quoted field as "", or give --no-quoting if quotes are ordinary text'
_ESCAPE_ADVICE = 'the file has the backslash escape \\", as Spark writes it; give --backslash-escapes'
# Programs often write these formats without any quoting, unlike CSV.
_UNQUOTED_DELIMITERS = "\t|"


class _Header(NamedTuple):
    names: list[str]
    delimiter: str
    # The lines before the first record.
    line_count: int
    # Of the header's first line.
    line_index: int = 0


@dataclass(frozen=True)
class _Layout:
    header: _Header
    columns: dict[str, list[int]]
    mapping: RecordMapping
    labels: LabelConverter
    # The file has a separator and an unquoted header as a text dump has, and no flag says whether it is one.
    may_be_dump: bool
    title_line_count: int


def split_delimited_file(
    path: Path, finder: ColumnFinder, mapping: RecordMapping, is_tsv: bool
) -> Iterator[BlockParser]:
    if mapping.no_quoting and (mapping.backslash_escapes or mapping.multiline_quotes):
        raise InvalidInputError("--no-quoting excludes --backslash-escapes and --multiline-quotes")
    if mapping.escapes == "dump":
        if mapping.backslash_escapes or mapping.multiline_quotes:
            raise InvalidInputError("--escapes dump excludes --backslash-escapes and --multiline-quotes")
        mapping = replace(mapping, no_quoting=True, backslash_escapes=True)
    with open_text_file(path, mapping.encoding) as stream:
        data = stream.read(_HEADER_SEARCH_BYTES).removeprefix(codecs.BOM_UTF8)
        lines = data.splitlines(keepends=True)
        header = _find_header(lines, finder, mapping, is_tsv)
        may_be_dump = (
            header.delimiter in _UNQUOTED_DELIMITERS
            and not (mapping.escapes or mapping.backslash_escapes)
            and not (header.line_count and b'"' in lines[header.line_count - 1])
        )
        columns = finder.find_columns(header.names, may_be_record=True)
        labels = LabelConverter(mapping)
        title_rows = _parse_lines(lines[: header.line_count], header, mapping)[: header.line_index]
        if header.line_count:
            first_rows = _parse_lines(lines[header.line_count :][:_MAX_TITLE_LINES], header, mapping)
            check_skipped_rows([*title_rows, header.names], first_rows, columns, finder, mapping)
        title_line_count = sum(bool("".join(cells).strip()) for cells in title_rows)
        layout = _Layout(header, columns, mapping, labels, may_be_dump, title_line_count)
        data = data[sum(map(len, lines[: header.line_count])) :]
        line_number = header.line_count + 1
        is_last_block = False
        while not is_last_block:
            new_data = stream.read(BLOCK_BYTES)
            is_last_block = not new_data
            data += new_data or b"\n"
            rows, is_malformed = scan_rows(
                np.frombuffer(data, np.uint8), ord(header.delimiter), not mapping.no_quoting, mapping.backslash_escapes
            )
            if len(rows):
                yield partial(_parse_block, layout, data, rows, line_number)
                data = data[rows[-1, END_OFFSET] :]
                line_number += int(rows[-1, NEXT_LINE_INDEX])
            if is_malformed or (is_last_block and data):
                has_escape = not mapping.backslash_escapes and b'\\"' in data[:MAX_TEXT_BYTES]
                advice = _ESCAPE_ADVICE if has_escape else _QUOTING_ADVICE
                raise InvalidInputError(f"row at line {line_number}: a quoted field is not closed; {advice}")
            if len(data) > MAX_ROW_BYTES:
                raise InvalidInputError(
                    f"row at line {line_number}: longer than {MAX_ROW_BYTES} bytes; check its quotes"
                )


def _find_header(lines: list[bytes], finder: ColumnFinder, mapping: RecordMapping, is_tsv: bool) -> _Header:
    """Return the first row that has all columns under some delimiter, or else the row that is most like a header."""
    # Every delimiter fits a header of one column, which then has the first.
    default_delimiters = _TSV_DELIMITERS if is_tsv else _DELIMITERS
    delimiters = default_delimiters if mapping.delimiter is None else mapping.delimiter.replace(r"\t", "\t")
    if mapping.delimiter is not None and (len(delimiters.encode()) != 1 or delimiters in '"\r\n'):
        raise InvalidInputError("--delimiter must be one ASCII character other than a quote or a line break")
    candidates = []
    for line_index in range(min(len(lines), _MAX_TITLE_LINES)):
        line_candidates = []
        for delimiter in delimiters:
            reader = _create_reader(islice(lines, line_index, None), delimiter, mapping)
            try:
                names = next(reader)
            except UnicodeDecodeError:
                raise InvalidInputError(f"line {line_index + reader.line_num + 1}: {ENCODING_ADVICE}") from None
            except csv.Error:
                continue  # A field beyond the module's size limit is no column name.
            if not "".join(names).strip():
                break
            if not mapping.no_header:
                line_candidates.append(_Header(names, delimiter, line_index + reader.line_num, line_index))
            else:
                line_candidates.append(_Header([""] * len(names), delimiter, 0))
        matches = [header for header in line_candidates if not finder.find_missing_fields(header.names)]
        if any(header.names != matches[0].names for header in matches):
            raise InvalidInputError(f"line {line_index + 1} fits several field separators; give --delimiter")
        if matches:
            return matches[0]
        candidates += line_candidates
    if not candidates:
        raise InvalidInputError("the file is empty")
    return max(candidates, key=lambda header: count_known_names(header.names))


def _create_reader(lines: Iterable[bytes], delimiter: str, mapping: RecordMapping) -> "Reader":
    text_lines = (line.decode() for line in lines)
    return csv.reader(
        text_lines, delimiter=delimiter, quoting=csv.QUOTE_NONE if mapping.no_quoting else csv.QUOTE_MINIMAL
    )


def _parse_lines(lines: list[bytes], header: _Header, mapping: RecordMapping) -> list[list[str]]:
    """Return the cells of the row that would start at each of `lines`. An unreadable one has none."""
    rows: list[list[str]] = [[] for _ in lines]
    for line_index in range(len(lines)):
        with suppress(csv.Error, UnicodeDecodeError):
            rows[line_index] = next(_create_reader(islice(lines, line_index, None), header.delimiter, mapping))
    return rows


def _parse_block(layout: _Layout, data: bytes, rows: NDArray[np.int64], first_line_number: int) -> ParsedBlock:
    column_count = len(layout.header.names)
    line_numbers = first_line_number + np.concatenate(([0], rows[:-1, NEXT_LINE_INDEX]))
    offsets = np.concatenate(([0], rows[:, END_OFFSET]))
    row_texts = pa.LargeStringArray.from_buffers(len(rows), pa.py_buffer(offsets), pa.py_buffer(data))
    _check_encoding(row_texts, data, first_line_number)
    if layout.header.delimiter in _UNQUOTED_DELIMITERS and not layout.mapping.multiline_quotes:
        is_multiline = np.diff(rows[:, NEXT_LINE_INDEX], prepend=0) > 1
        _check_multiline_rows(row_texts.filter(is_multiline), line_numbers[is_multiline], layout.header)
    field_counts = rows[:, FIELD_COUNT]
    is_complete = field_counts == column_count
    malformed_rows = [
        RejectedRow(
            int(line_numbers[index]),
            "",
            f"has {field_counts[index]} fields, expected {column_count}",
            row_texts[index].as_py().rstrip("\r\n"),
        )
        for index in np.flatnonzero(~is_complete & (field_counts > 0))
    ]
    header_positions = (
        [] if layout.mapping.single_table else list(islice(_find_malformed_headers(malformed_rows, layout), 1))
    )
    last_position = int(line_numbers[field_counts >= min(column_count, MIN_COLUMN_COUNT)].max(initial=0))
    if not is_complete.any():
        return ParsedBlock(
            {},
            line_numbers[:0],
            malformed_rows,
            header_position=min(header_positions, default=None),
            last_position=last_position,
        )
    if not is_complete.all():
        row_texts = row_texts.filter(is_complete)
    used_names = list({f"f{index}" for indexes in layout.columns.values() for index in indexes})
    content = row_texts.buffers()[2][: np.diff(offsets)[is_complete].sum()]
    if content[:3].to_pybytes() == codecs.BOM_UTF8:
        # Arrow would remove it, unlike `scan_rows`, and take a following quote for the start of a quoted field.
        content = pa.py_buffer(b"\n" + content.to_pybytes())
    has_escapes = layout.mapping.backslash_escapes
    if layout.mapping.escapes == "dump":
        content = pa.py_buffer(convert_escapes(content.to_pybytes()))
    elif has_escapes:
        content = _escape_unquoted_backslashes(content, layout.header.delimiter)
    table = pyarrow.csv.read_csv(
        content,
        pyarrow.csv.ReadOptions(use_threads=False, block_size=len(content) + 1, autogenerate_column_names=True),
        pyarrow.csv.ParseOptions(
            delimiter=layout.header.delimiter,
            quote_char=False if layout.mapping.no_quoting else '"',
            escape_char="\\" if has_escapes else False,
            newlines_in_values=True,
        ),
        pyarrow.csv.ConvertOptions(
            check_utf8=False, include_columns=used_names, column_types=dict.fromkeys(used_names, pa.large_string())
        ),
    )
    columns = {
        field: [table[f"f{index}"].combine_chunks() for index in indexes] for field, indexes in layout.columns.items()
    }
    line_numbers = line_numbers[is_complete]
    if layout.may_be_dump and (b"\\" in data or b'"' in data):
        _check_not_dump(row_texts, columns, line_numbers, layout)
    if not layout.mapping.single_table:
        header_positions += line_numbers[_match_headers(columns, layout)][:1].tolist()
    return ParsedBlock(
        columns,
        line_numbers,
        malformed_rows,
        list_ignored_columns(layout.header.names, layout.columns),
        has_export_columns=has_export_columns(layout.header.names),
        title_line_count=layout.title_line_count,
        header_position=min(header_positions, default=None),
        last_position=last_position,
    )


def _check_encoding(row_texts: pa.Array, data: bytes, first_line_number: int) -> None:
    try:
        row_texts.validate(full=True)
    except pa.ArrowInvalid:
        try:
            data.decode()
        except UnicodeDecodeError as error:
            line_number = first_line_number + len(data[: error.start + 1].splitlines()) - 1
            raise InvalidInputError(f"line {line_number}: {ENCODING_ADVICE}") from None
        raise


def _match_headers(columns: dict[str, list[pa.Array]], layout: _Layout) -> np.ndarray:
    cells = {field: arrays[0] for field, arrays in columns.items() if not field.startswith(MARKER_PREFIX)}
    names = {normalize_name(name) for name in layout.header.names if any(map(str.isalpha, name))}
    is_numbered = match_column_numbers(cells, {field: layout.columns[field][0] for field in cells})
    is_header: np.ndarray = is_numbered | match_headers(cells, layout.labels, names | list_known_names())
    for escapes in columns.get(ESCAPE_MARKER, []):  # No header has the value that an export writes in each row.
        is_header &= np.asarray(pc.not_equal(escapes, APOSTROPHE_ESCAPE))
    return is_header


def _find_malformed_headers(rows: list[RejectedRow], layout: _Layout) -> Iterator[int]:
    """Yield the positions of the `rows` with a wrong field count that may be a header."""
    column_count = len(layout.header.names)
    for row in rows:
        lines = row.content.encode().removeprefix(codecs.BOM_UTF8).splitlines(keepends=True)
        with suppress(csv.Error):  # A field beyond the module's size limit is no column name.
            cells = next(_create_reader(lines, layout.header.delimiter, layout.mapping), [])
            # If the first file lacks its final line break, the header continues its last row.
            if len(cells) >= 2 * column_count - 1:
                cells = cells[column_count - 1 :]
                cells[0] = "heading"
            if len(cells) == column_count:
                columns = {
                    field: [pa.array([cells[indexes[0]]], pa.large_string())]
                    for field, indexes in layout.columns.items()
                }
                if _match_headers(columns, layout)[0]:
                    yield row.position
            if may_be_other_header(cells, layout.labels):
                yield row.position


def _check_not_dump(
    row_texts: pa.Array, columns: dict[str, list[pa.Array]], line_numbers: NDArray[np.int64], layout: _Layout
) -> None:
    """Refuse a cell that has another value if the file is a text dump."""
    for field in ESCAPED_FIELDS:
        if field in columns and (has_escape := match_escapes(columns[field][0])).any():
            location = f"line {line_numbers[has_escape.argmax()]}, field {field}"
            raise InvalidInputError(f"{location}: has a backslash that may be an escape; {DUMP_ADVICE}")
    if "text" in columns and not (layout.mapping.no_quoting or layout.mapping.multiline_quotes):
        is_quoted = match_needless_quotes(row_texts, layout.columns["text"][0], layout.header.delimiter)
        if is_quoted.any():
            raise InvalidInputError(
                f"line {line_numbers[is_quoted.argmax()]}, field text: has quotes that may be part of the text;"
                f" {DUMP_ADVICE}. --no-quoting keeps the quotes of any file"
            )


def _check_multiline_rows(row_texts: pa.Array, line_numbers: NDArray[np.int64], header: _Header) -> None:
    """Refuse a row of several lines that are also complete rows if quotes are ordinary text.

    One user's opening quote and another's closing quote would store the rows between them as the first user's text.
    """
    for text, line_number in zip(row_texts.to_pylist(), line_numbers, strict=True):
        lines = re.split(r"[\r\n]+", text.rstrip("\r\n"))
        if all(line.count(header.delimiter) >= len(header.names) - 1 for line in lines):
            raise InvalidInputError(
                f"row at line {line_number}: a quoted field spans {len(lines)} lines that each look like a row; give"
                " --no-quoting if quotes are ordinary text, or --multiline-quotes if these lines are one text"
            )


def _escape_unquoted_backslashes(data: pa.Buffer, delimiter: str) -> pa.Buffer:
    """Arrow removes an escape character from unquoted fields too, where Spark writes a backslash as it is."""
    quoted_field = rb'(?<![^\r\n%b])"(?:[^"\\]++|\\.|"")*+"' % re.escape(delimiter.encode())
    return pa.py_buffer(re.sub(rb"(?s)(%b)|(\\)" % quoted_field, rb"\1\2\2", data.to_pybytes()))
