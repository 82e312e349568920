"""The text dumps of PostgreSQL and MySQL, which have backslash escapes and no quoting.

Such a file is also a valid TSV file with other texts, so `--escapes` must say which it is.
"""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

_ESCAPE = re.compile(rb"\\(.)", re.DOTALL)
# Arrow takes the byte after a backslash literally. NULL becomes an empty cell, as in CSV.
_ARROW_ESCAPES = {
    bytes([name]): b"\\" + bytes([value]) for name, value in zip(b"bfnrtv0Z", b"\b\f\n\r\t\v\0\x1a", strict=True)
} | {b"N": b""}
# MySQL escapes a line break or a tab by a backslash before it, which then ends a cell.
_ESCAPE_PATTERN = r"\\[\\nrt]|\\$|^\\N$"
DUMP_ADVICE = "give --escapes dump if it is a text dump of PostgreSQL or MySQL, or else --escapes none"


def convert_escapes(data: bytes) -> bytes:
    """Return the rows `data` in the syntax that Arrow reads with a backslash as `escape_char`."""
    return _ESCAPE.sub(lambda match: _ARROW_ESCAPES.get(match[1], match[0]), data)


def match_escapes(cells: pa.Array) -> np.ndarray:
    """Return whether a dump's escapes would change each of `cells`."""
    return np.asarray(pc.match_substring_regex(cells, _ESCAPE_PATTERN))


def match_needless_quotes(rows: pa.Array, column_index: int, delimiter: str) -> np.ndarray:
    """Return whether each of the unparsed `rows` has quotes around a cell that needs none. A dump would keep them.

    Spreadsheets, which end a row with CRLF, also quote a cell with a comma or a semicolon.
    """
    separator = re.escape(delimiter).replace("\\\t", "\t")
    start, plain_text = f'^(?:[^{separator}]*{separator}){{{column_index}}}"', f'[^"{separator}\r\n]+'
    is_quoted = pc.match_substring_regex(rows, f'{start}{plain_text}"[{separator}\r\n]')
    is_spreadsheet = pc.and_(pc.match_substring_regex(rows, f'{start}[^"]*[,;]'), pc.ends_with(rows, "\r\n"))
    return np.asarray(pc.and_not(is_quoted, is_spreadsheet))
