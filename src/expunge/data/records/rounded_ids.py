"""Finds long numeric ids whose last digits a double or a spreadsheet has rounded. This module imports no Arrow.

A single rounded id is also a valid id, so these checks compare the ids of one input. `id_columns.py` has the checks of
an Arrow column.
"""

import math
from collections import defaultdict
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
# The consumer recognizes the reason by this text, with which it starts in every release.
ROUNDED_COLUMN_PREFIX = f"every long id has only zeros after digit {SPREADSHEET_DIGIT_COUNT}"
ROUNDED_COLUMN_REASON = (
    f"{ROUNDED_COLUMN_PREFIX}, as a spreadsheet rounds it, or is spelled like a double, as pandas or JavaScript rounds"
    f" it; export the ids again as text, or {VERBATIM_ADVICE}"
)
# Four ids of 19 digits. This applies to every request, so a chance match must be rare.
_MIN_ROUNDED_BIT_COUNT = 28
_MIN_ROUNDED_ID_COUNT = 3
# The sequence number of a Snowflake id, which is usually 0, has 12 bits.
_MIN_LOW_BITS_MODULUS = 2**12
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
    # A generator's constant fields, such as a machine id, repeat in many ids, and so count once.
    bit_counts: dict[int, float] = {}
    last_mantissa_bits: defaultdict[int, set[int]] = defaultdict(set)
    for value in sorted(values):
        spacing = int(math.ulp(float(value)))
        low_bits = value % max(_MIN_LOW_BITS_MODULUS, 16 * spacing)
        # Decimal zeros may be a clock's resolution, as of microseconds that are written as nanoseconds.
        bit_count = math.log2(spacing) - math.log2(10) * (len(str(value)) - len(str(value).rstrip("0")))
        if low_bits and bit_count > 0:
            bit_counts[low_bits] = bit_count
            last_mantissa_bits[spacing].add(int(float(value)) // spacing % 2)
    has_enough_bits = len(bit_counts) >= _MIN_ROUNDED_ID_COUNT and sum(bit_counts.values()) >= _MIN_ROUNDED_BIT_COUNT
    return has_enough_bits and {0, 1} in last_mantissa_bits.values()


def is_rounded_column(ids: Iterable[str]) -> bool:
    """Return whether a spreadsheet has replaced the last digits of the long numbers among `ids` with zeros."""
    zero_count = 0
    for text in filter(str.isdecimal, ids):
        last_digits = text[SPREADSHEET_DIGIT_COUNT:]
        if last_digits.strip("0"):
            return False
        zero_count += len(last_digits)
    return zero_count >= _MIN_SUSPECT_ZERO_COUNT
