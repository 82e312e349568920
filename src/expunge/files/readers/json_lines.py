"""JSON Lines files, and files of one JSON array.

Arrow parses a block of uniform rows, without the GIL. msgspec parses any other block, because Arrow refuses a column of
both integer and string ids, and does not say which rows are invalid.
"""

import codecs
import json
import re
import threading
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json

from expunge.data.kernels.columns import get_contiguous_array
from expunge.data.records.json_strings import REPEATED_KEY_REASON, decode_replacing_surrogates
from expunge.data.records.named_labels import LABELS_REASON
from expunge.data.records.rounded_ids import MIN_UNSAFE_INTEGER, find_rounded_integers
from expunge.data.records.schema import ID_FIELDS
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import (
    BLOCK_BYTES,
    LABEL_PREFIX,
    MARKER_PREFIX,
    BlockParser,
    ParsedBlock,
    RejectedRow,
    RowErrors,
)
from expunge.files.readers.columns import ColumnFinder, list_ignored_columns
from expunge.files.readers.text_files import ENCODING_ADVICE, MAX_ROW_BYTES, open_text_file
from expunge.files.record_mapping import RecordMapping

_DECODER = msgspec.json.Decoder(dict[str, Any])
_ARRAY_DECODER = msgspec.json.Decoder(list[msgspec.Raw])
_JSON_BLOCK_BYTES = BLOCK_BYTES // 2
# An array cannot be split before it is parsed, so all of it is in memory.
MAX_ARRAY_BYTES = 256 * 1024**2
_ARRAY_BLOCK_ROWS = 16_384
# Python objects take about ten times the size of their JSON, and msgspec holds the GIL, so it parses one block at once.
_MSGSPEC_LOCK = threading.Lock()
# The JSON types that a field accepts besides strings and null, and the reason that any other type is refused.
_FIELD_TYPES: dict[str, tuple[tuple[type, ...], str]] = {
    "user_id": ((int,), "must be a string or an integer; a float is refused"),
    "record_id": ((int,), "must be a string or an integer; a float is refused"),
    "text": ((), "must be a string"),
    "label": ((int, float, bool), "must be a number, a boolean or a string"),
    "created_at": ((int, float), "must be a string or a Unix time"),
    "revision": ((int, float), "must be an integer"),
    "features": ((int, float, list), "must hold numbers"),
    "labels": ((dict,), LABELS_REASON),
    "weight": ((int, float), "must be a number"),
}
_MARKER_TYPES = (int, float, bool, list, dict), ""
# The type wrappers of MongoDB, DynamoDB and Avro. Any other key may be user data, which an error must not show.
_WRAPPER_KEY = re.compile(r"\$[a-zA-Z]{3,16}|S|N|BOOL|string|long|int")
_KEY_END = re.compile(rb'"\s*:')
_ARROW_TYPES = {str: pa.large_string(), type(None): pa.large_string(), int: pa.int64(), bool: pa.bool_()}


def _get_field_types(field: str) -> tuple[tuple[type, ...], str]:
    return _FIELD_TYPES.get("label" if field.startswith(LABEL_PREFIX) else field, _MARKER_TYPES)


def split_json_lines_file(path: Path, finder: ColumnFinder, mapping: RecordMapping) -> Iterator[BlockParser]:
    with open_text_file(path, mapping.encoding) as stream:
        data = stream.read(_JSON_BLOCK_BYTES).removeprefix(codecs.BOM_UTF8)
        if data.lstrip().startswith(b"["):
            yield from _split_array(data + stream.read(MAX_ARRAY_BYTES), finder)
            return
        line_number = 1
        while data:
            new_data = stream.read(_JSON_BLOCK_BYTES)
            size = data.rfind(b"\n") + 1 if new_data else len(data)
            if size:
                yield partial(_parse_block, finder, data[:size], line_number)
                line_number += data.count(b"\n")
            if len(data) - size > MAX_ROW_BYTES:
                raise InvalidInputError(f"row at line {line_number}: longer than {MAX_ROW_BYTES} bytes")
            data = data[size:] + new_data


def _split_array(data: bytes, finder: ColumnFinder) -> Iterator[BlockParser]:
    """Parse the items of the array `data` as lines."""
    if len(data) > MAX_ARRAY_BYTES:
        raise InvalidInputError(
            f"the JSON array is longer than {MAX_ARRAY_BYTES} bytes; write one object a line, as `jq -c '.[]'` does"
        )
    try:
        items = decode_replacing_surrogates(_ARRAY_DECODER.decode, data)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InvalidInputError(f"the file starts with [, but is not one JSON array: {error}") from None

    def parse_items(start: int) -> ParsedBlock:
        lines = (msgspec.json.format(item, indent=-1) for item in items[start : start + _ARRAY_BLOCK_ROWS])
        return replace(_parse_block(finder, b"\n".join(lines), start + 1), position_unit="row")

    for start in range(0, len(items), _ARRAY_BLOCK_ROWS):
        yield partial(parse_items, start)


def _parse_block(finder: ColumnFinder, data: bytes, first_line_number: int) -> ParsedBlock:
    if block := _parse_uniform_rows(finder, data, first_line_number):
        return block
    with _MSGSPEC_LOCK:
        return _parse_rows(finder, data, first_line_number)


def _parse_uniform_rows(finder: ColumnFinder, data: bytes, first_line_number: int) -> ParsedBlock | None:
    """Return what `_parse_rows` would, or None unless each line is one flat object with the first one's key types."""
    characters = np.frombuffer(data, np.uint8)
    line_starts = np.r_[0, np.flatnonzero(characters[:-1] == ord("\n")) + 1]
    if not (characters[line_starts] == ord("{")).all() or b"\0" in data:
        return None
    try:
        first_row = _DECODER.decode(data[: line_starts[1]] if len(line_starts) > 1 else data)
        schema = pa.schema([(name, _ARROW_TYPES[type(value)]) for name, value in first_row.items()])
        table = pyarrow.json.read_json(
            pa.BufferReader(data),
            pyarrow.json.ReadOptions(use_threads=False, block_size=len(data) + 1),
            pyarrow.json.ParseOptions(explicit_schema=schema, unexpected_field_behavior="error"),
        )
        table.validate(full=True)  # The parser accepts invalid UTF-8.
    except (KeyError, UnicodeDecodeError, msgspec.DecodeError, RecursionError, pa.ArrowException):
        return None
    if table.num_rows != len(line_starts):
        return None
    columns, rounded_rows, values = {}, {}, list(first_row.values())
    column_indexes = finder.find_columns(schema.names, is_partial=first_line_number > 1)
    for field, indexes in column_indexes.items():
        if field in ID_FIELDS:
            rounded_rows[field] = _find_rounded_rows(table.column(indexes[0]))
        if any(type(values[index]) not in (str, type(None), *_get_field_types(field)[0]) for index in indexes):
            return None
        columns[field] = [get_contiguous_array(table.column(index)).cast(pa.large_string()) for index in indexes]
    positions = first_line_number + np.arange(table.num_rows)
    return ParsedBlock(
        columns, positions, [], list_ignored_columns(schema.names, column_indexes), rounded_rows=rounded_rows
    )


def _find_rounded_rows(ids: pa.ChunkedArray) -> list[int] | None:
    """Apply `find_rounded_integers` to `ids`."""
    if not pa.types.is_integer(ids.type):
        return []
    is_large = pc.or_(pc.greater_equal(ids, MIN_UNSAFE_INTEGER), pc.less_equal(ids, -MIN_UNSAFE_INTEGER))
    if find_rounded_integers(value.as_py() for value in ids.filter(is_large)) is None:
        return None
    return list(pc.indices_nonzero(is_large).to_pylist())


def _list_repeated_keys(line: bytes, row: dict[str, Any]) -> list[str]:
    """Return the keys of `row` that occur more than once in `line`, its source, or whose object repeats a key."""
    if len(_KEY_END.findall(line)) <= len(row) + sum(len(value) for value in row.values() if type(value) is dict):
        return []
    members = json.loads(line, parse_int=str, object_pairs_hook=tuple)
    keys = Counter(key for key, _ in members)
    keys.update(key for key, value in members if type(value) is tuple and len(dict(value)) < len(value))
    return [key for key, count in keys.items() if count > 1]


def _parse_rows(finder: ColumnFinder, data: bytes, first_line_number: int) -> ParsedBlock:
    rows: list[dict[str, Any]] = []
    line_numbers, malformed_rows, repeating_rows = [], [], []
    for line_number, line in enumerate(data.split(b"\n"), first_line_number):
        try:
            row = decode_replacing_surrogates(_DECODER.decode, line)
            repeating_rows += [(len(rows), key, line) for key in _list_repeated_keys(line, row)]
            rows.append(row)
            line_numbers.append(line_number)
        except UnicodeDecodeError:
            raise InvalidInputError(f"line {line_number}: {ENCODING_ADVICE}") from None
        except (msgspec.DecodeError, RecursionError) as error:
            if b"\0" in line:
                raise InvalidInputError(f"line {line_number}: {ENCODING_ADVICE}") from None
            if line.strip():
                malformed_rows.append(
                    RejectedRow(line_number, "", f"is not one JSON object: {error}", line.decode(errors="replace"))
                )
    names = list(dict.fromkeys(chain.from_iterable(rows)))
    columns: dict[str, list[pa.Array]] = {}
    errors: RowErrors = {}
    # The decoded row lacks the values of a repeated key.
    contents: dict[int, bytes] = {}
    column_indexes = finder.find_columns(names, is_partial=first_line_number > 1 or not rows)
    for field, indexes in column_indexes.items():
        for row_index, key, line in repeating_rows:
            if any(names[index] == key for index in indexes):
                errors[row_index] = (field.removeprefix(MARKER_PREFIX), REPEATED_KEY_REASON)
                contents[row_index] = line
        columns[field] = [_create_column(field, [row.get(names[index]) for row in rows], errors) for index in indexes]
    positions = np.array(line_numbers, np.int64)
    if errors:
        malformed_rows += [
            RejectedRow(line_numbers[index], *error, (contents.get(index) or msgspec.json.encode(rows[index])).decode())
            for index, error in errors.items()
        ]
        kept_indexes = np.delete(np.arange(len(rows)), list(errors))
        columns = {field: [array.take(kept_indexes) for array in arrays] for field, arrays in columns.items()}
        positions = positions[kept_indexes]
    rounded_rows = {
        field: find_rounded_integers(
            row.get(names[indexes[0]]) for index, row in enumerate(rows) if index not in errors
        )
        for field, indexes in column_indexes.items()
        if field in ID_FIELDS
    }
    return ParsedBlock(
        columns, positions, malformed_rows, list_ignored_columns(names, column_indexes), rounded_rows=rounded_rows
    )


def _describe_wrapper(value: dict[str, Any]) -> str:
    key = next(filter(_WRAPPER_KEY.fullmatch, value), None)
    kind = f"is wrapped in {key}" if key else "is an object"
    return f"""{kind}; write the plain value, as `jq -c '.FIELD |= .["{key or "KEY"}"]'` does"""


def _create_column(field: str, values: list[Any], errors: RowErrors) -> pa.Array:
    """Return `values` as a CSV file would spell them, and add the rows of a wrong JSON type to `errors`."""
    accepted_types, reason = _get_field_types(field)
    if set(map(type, values)) <= {str, type(None)}:
        return pa.array(values, pa.large_string())
    for index, value in enumerate(values):
        if field == "labels" and type(value) is dict:
            values[index] = msgspec.json.encode(value).decode()
        elif type(value) in accepted_types:
            values[index] = str(value).lower() if type(value) is bool else str(value)
        elif type(value) is not str and value is not None:
            errors.setdefault(index, (field, _describe_wrapper(value) if type(value) is dict else reason))
            values[index] = None
    return pa.array(values, pa.large_string())
