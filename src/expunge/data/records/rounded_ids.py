"""Finds long numeric ids whose last digits a double or a spreadsheet has rounded. This module imports no Arrow.

A single rounded id is also a valid id, so these checks compare the ids of one input. `id_columns.py` has the checks of
an Arrow column.
"""

from collections.abc import Iterable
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
    f"every long id has only zeros after digit {SPREADSHEET_DIGIT_COUNT}, as a spreadsheet rounds it;"
    f" export the ids again as text, or {VERBATIM_ADVICE}"
)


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


def is_rounded_column(ids: Iterable[str]) -> bool:
    """Return whether a spreadsheet has replaced the last digits of the long numbers among `ids` with zeros."""
    zero_count = 0
    for text in filter(str.isdecimal, ids):
        last_digits = text[SPREADSHEET_DIGIT_COUNT:]
        if last_digits.strip("0"):
            return False
        zero_count += len(last_digits)
    return zero_count >= _MIN_SUSPECT_ZERO_COUNT
