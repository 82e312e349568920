"""Bounds the number of values in a JSON body before it is decoded, and finds where a long list can be split.

A decoder creates every value before it checks a list's length, and a value of three bytes can take 64 bytes of memory.
"""

import numba
import numpy as np
from numba import int64, types

import expunge.data.kernels.verified_cache  # noqa: F401
from expunge.errors import InvalidInputError

# A body that is only slightly over a limit is decoded, so that its error can name the field and the count.
_EXTRA_VALUE_COUNT = 64 * 1024
_QUOTE, _BACKSLASH, _COMMA, _OPEN_LIST, _OPEN_OBJECT, _CLOSE_LIST, _CLOSE_OBJECT = b'"\\,[{]}'
_BYTES = types.Array(types.uint8, 1, "C", readonly=True)


@numba.njit(int64(_BYTES, int64), cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _count_separators(data: np.ndarray, max_count: int) -> int:
    """Count the commas outside strings, up to `max_count`."""
    count, index, is_in_string = 0, 0, False
    while index < len(data) and count < max_count:
        byte = data[index]
        if byte == _QUOTE:
            is_in_string = not is_in_string
        elif byte == _COMMA and not is_in_string:
            count += 1
        elif byte == _BACKSLASH:
            index += 1
        index += 1
    return count


@numba.njit(int64(_BYTES, int64, int64), cache=True)  # type: ignore[untyped-decorator]
def find_item_separator(data: np.ndarray, start: int, min_size: int) -> int:
    """Return the index of the first comma, at least `min_size` after `start`, between items of the list at `start`.

    An item begins at `start`. If the list ends first, return the index of its closing bracket, or else `len(data)`.
    """
    depth, index, is_in_string = 0, start, False
    while index < len(data):
        byte = data[index]
        if byte == _QUOTE:
            is_in_string = not is_in_string
        elif byte == _BACKSLASH:
            index += 1
        elif not is_in_string:
            depth += (byte in (_OPEN_LIST, _OPEN_OBJECT)) - (byte in (_CLOSE_LIST, _CLOSE_OBJECT))
            if depth < 0 or (byte == _COMMA and depth == 0 and index >= start + min_size):
                return index
        index += 1
    return len(data)


def check_value_count(body: bytes | bytearray, max_value_count: int) -> None:
    """Raise InvalidInputError if `body` has far more scalar values than `max_value_count`."""
    limit = max_value_count + _EXTRA_VALUE_COUNT
    if len(body) > limit and _count_separators(np.frombuffer(body, np.uint8), limit) == limit:
        raise InvalidInputError(f"the request body has more than {max_value_count} JSON values; send fewer items")
