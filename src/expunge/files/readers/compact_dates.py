"""Tells dates without separators, such as 1501081842, from Unix times.

One Unix time in 200 is also such a date. Those come in runs, so only different days and hours are evidence.
"""

from dataclasses import dataclass, field
from typing import Self

import pyarrow as pa
import pyarrow.compute as pc

COMPACT_DATE_REASON = "reads as a Unix time, but the whole column fits --date-format %y%m%d%H%M; give that flag"
_NUMBER_PATTERN = r"^1\d{9}(\.0+)?$"
_DATE_PATTERN = r"^1\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])([01]\d|2[0-3])[0-5]\d"
_DAY_LENGTH, _HOUR_LENGTH = 6, 8
_MIN_DAY_COUNT = 5
# A day with a value that is no date, such as a typo, is outweighed by this many other days.
_DAYS_PER_INVALID_DAY = 3
# In each 100 s of Unix time, 40 values are no date.
_MIN_HOUR_COUNT = 10


@dataclass
class CompactDates:
    """The prefixes of a column's ten-digit numbers."""

    _days: set[str] = field(default_factory=set)
    _invalid_days: set[str] = field(default_factory=set)
    _hours: set[str] = field(default_factory=set)

    @classmethod
    def from_texts(cls, texts: pa.Array) -> Self:
        numbers = texts.filter(pc.match_substring_regex(texts, _NUMBER_PATTERN))
        is_date = pc.match_substring_regex(numbers, _DATE_PATTERN)
        dates = numbers.filter(is_date)
        # Unix times that are multiples of 100 s never have an invalid minute.
        has_minutes = pc.not_equal(pc.utf8_slice_codeunits(dates, _HOUR_LENGTH, _HOUR_LENGTH + 2), "00")
        return cls(
            _list_prefixes(dates, _DAY_LENGTH),
            _list_prefixes(numbers.filter(pc.invert(is_date)), _DAY_LENGTH),
            _list_prefixes(dates.filter(has_minutes), _HOUR_LENGTH),
        )

    def add_evidence(self, other: Self) -> None:
        self._days |= other._days
        self._invalid_days |= other._invalid_days
        self._hours |= other._hours

    def is_conclusive(self) -> bool:
        """Return whether so many numbers are dates that they cannot be Unix times."""
        day_count = len(self._days - self._invalid_days)
        has_many_days = day_count >= max(_MIN_DAY_COUNT, _DAYS_PER_INVALID_DAY * len(self._invalid_days))
        return has_many_days or (len(self._hours) >= _MIN_HOUR_COUNT and not self._invalid_days)


def _list_prefixes(texts: pa.Array, length: int) -> set[str]:
    return set(pc.utf8_slice_codeunits(texts, 0, length).unique().to_pylist())
