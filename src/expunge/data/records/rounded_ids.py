"""Finds long numeric ids whose last digits a double or a spreadsheet has rounded. This module imports no Arrow.

A single rounded id is also a valid id, so these checks compare the ids of one input. `id_columns.py` has the checks of
an Arrow column.
"""

import math
from collections.abc import Iterable, Iterator
from decimal import Decimal

from expunge.data.records.ids import VERBATIM_ADVICE

# From this magnitude on, several integers round to one double.
MIN_UNSAFE_INTEGER = 2**53
ROUNDED_INTEGER_REASON = (
    "the id is a JSON number of at least 2^53 that is spelled like a double, so its last digits may be rounded;"
    f" send it as a string, or {VERBATIM_ADVICE}"
)
# Spreadsheets keep 15 digits of a number, and write zeros for the rest.
SPREADSHEET_DIGIT_COUNT = 15
# So many zeros occur by chance in one of 1,000 columns.
_MIN_SUSPECT_ZERO_COUNT = 3
ROUNDED_COLUMN_REASON = (
    f"every long id has only zeros after digit {SPREADSHEET_DIGIT_COUNT}, as a spreadsheet rounds it, or is spelled"
    f" like a double, as pandas or JavaScript rounds it; export the ids again as text, or {VERBATIM_ADVICE}"
)
# Four ids of 19 digits. This applies to every request, so a chance match must be rare.
_MIN_ROUNDED_BIT_COUNT = 28
_MIN_ROUNDED_ID_COUNT = 3
# No database has longer integers, and a double overflows at 2^1024.
_MAX_ID_VALUE = 2**256


def find_rounded_integers(values: Iterable[object]) -> list[int] | None:
    """Return the indexes of the JSON integers among `values` that their writer may have rounded to a double.

    One large integer that no double prints as proves that the writer keeps all digits. The result is then None.
    """
    indexes = []
    for index, value in enumerate(values):
        if type(value) is int and abs(value) >= MIN_UNSAFE_INTEGER:
            double = float(Decimal(value))
            # C and Python print a double's exact value. JavaScript prints its shortest digits, and pads with zeros.
            if value not in (double, Decimal(repr(double))):
                return None
            indexes.append(index)
    return indexes


def find_unproven_integers(values: Iterable[object]) -> list[int]:
    """Like `find_rounded_integers`, for `values` that may have different writers, so that none proves another exact."""
    return [index for index, value in enumerate(values) if type(value) is int and find_rounded_integers([value])]


def _parse_unsafe_integers(ids: Iterable[str]) -> Iterator[int]:
    """Yield the magnitudes of those `ids` that are integers from 2^53 on."""
    digits = (text.removeprefix("-") for text in ids if len(text) > SPREADSHEET_DIGIT_COUNT)
    return (value for value in map(int, filter(str.isdecimal, digits)) if MIN_UNSAFE_INTEGER <= value < _MAX_ID_VALUE)


def is_double_column(ids: Iterable[str]) -> bool:
    """Return whether the large integers among `ids` have been rounded to doubles beyond doubt."""
    values = set()
    for value in _parse_unsafe_integers(ids):
        if find_rounded_integers([value]) is None:
            return False
        values.add(value)
    spacings = {value: int(math.ulp(float(value))) for value in values}
    # Coarser steps have another cause, such as a Snowflake id's sequence number 0, or microseconds as nanoseconds.
    has_double_precision = any(
        value % (2 * spacing) and value % 10 ** len(str(spacing)) for value, spacing in spacings.items()
    )
    bit_count = sum(spacing.bit_length() - 1 for spacing in spacings.values())
    return has_double_precision and len(values) >= _MIN_ROUNDED_ID_COUNT and bit_count >= _MIN_ROUNDED_BIT_COUNT


def is_rounded_column(ids: Iterable[str]) -> bool:
    """Return whether a spreadsheet has replaced the last digits of the long numbers among `ids` with zeros."""
    zero_count = 0
    for text in filter(str.isdecimal, ids):
        last_digits = text[SPREADSHEET_DIGIT_COUNT:]
        if last_digits.strip("0"):
            return False
        zero_count += len(last_digits)
    return zero_count >= _MIN_SUSPECT_ZERO_COUNT
