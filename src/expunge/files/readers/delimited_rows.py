"""Finds the rows of a CSV or TSV block, and checks their quoting.

Arrow's parser accepts an unclosed quote and appends the following rows to that field. One user's messages would then
be stored under another user's id, where an erasure cannot find them. See journal/decisions/file-import.md.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

import expunge.data.kernels.verified_cache  # noqa: F401

# Columns of the result of `scan_rows`.
END_OFFSET, NEXT_LINE_INDEX, FIELD_COUNT = range(3)

_QUOTE, _LINE_FEED, _CARRIAGE_RETURN, _SPACE, _TAB, _BACKSLASH = b'"\n\r \t\\'
_FIELD_START, _UNQUOTED, _QUOTED, _AFTER_QUOTE, _AFTER_ESCAPE = range(5)


@njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def scan_rows(
    data: NDArray[np.uint8], delimiter: int, is_quoting: bool, has_escapes: bool
) -> tuple[NDArray[np.int64], bool]:
    """Return one entry for each complete row of `data`, and whether the next row has text after a closing quote.

    `data` starts at a row. A row ends with LF, CRLF or CR. The field count of a row without content is 0.
    With `has_escapes`, a backslash escapes a byte inside quotes, or anywhere if not `is_quoting`.
    """
    max_row_count = 0
    for index in range(len(data)):
        max_row_count += data[index] <= _CARRIAGE_RETURN
    rows = np.empty((max_row_count, 3), np.int64)
    row_count, line_index, field_count = 0, 0, 1
    state, has_content = _FIELD_START, False
    escaped_state = _QUOTED if is_quoting else _UNQUOTED
    for index in range(len(data)):
        byte = data[index]
        if has_escapes and (state == _AFTER_ESCAPE or (byte == _BACKSLASH and (state == _QUOTED or not is_quoting))):
            state, has_content = escaped_state if state == _AFTER_ESCAPE else _AFTER_ESCAPE, True
            line_index += byte == _LINE_FEED
        elif byte > _QUOTE and byte != delimiter and state != _AFTER_QUOTE:
            state, has_content = max(state, _UNQUOTED), True
        elif byte == _LINE_FEED or byte == _CARRIAGE_RETURN:  # noqa: SIM109
            if byte == _CARRIAGE_RETURN and (index + 1 == len(data) or data[index + 1] == _LINE_FEED):
                continue  # A final CR may be the first half of a CRLF.
            line_index += 1
            if state != _QUOTED:
                rows[row_count, END_OFFSET] = index + 1
                rows[row_count, NEXT_LINE_INDEX] = line_index
                rows[row_count, FIELD_COUNT] = field_count * has_content
                row_count += 1
                state, has_content, field_count = _FIELD_START, False, 1
        elif byte == _QUOTE and is_quoting and state != _UNQUOTED:
            has_content |= state == _AFTER_QUOTE  # A doubled quote is text.
            state = _AFTER_QUOTE if state == _QUOTED else _QUOTED
        elif byte == delimiter and state != _QUOTED:
            state = _FIELD_START
            field_count += 1
        elif state == _AFTER_QUOTE:
            return rows[:row_count], True
        else:
            state = max(state, _UNQUOTED)
            has_content |= (byte != _SPACE) & (byte != _TAB)
    return rows[:row_count], False
