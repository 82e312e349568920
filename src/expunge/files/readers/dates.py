"""Converts a column of dates in their usual spellings to UTC timestamps. A date that needs a guess is refused."""

import dataclasses
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from email.utils import parsedate_to_datetime
from functools import lru_cache

import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.records.dates import NULL_SPELLINGS, UNDATED, describe_null_marker, parse_iso_timestamp
from expunge.data.records.schema import TIMESTAMP_TYPE
from expunge.files.readers.blocks import ParsedBlock
from expunge.files.record_mapping import RecordMapping

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_ISO_PATTERN = r"^\d{4}-\d\d-\d\d([T ]\d\d:\d\d(:\d\d(\.\d{1,6})?)?%s)%s$"
_ISO_TYPES = {
    _ISO_PATTERN % (r"(Z|[+-]\d\d(:?\d\d)?)", ""): TIMESTAMP_TYPE,
    _ISO_PATTERN % ("", "?"): pa.timestamp("us"),
}
_NO_DATE_SPELLINGS = (*NULL_SPELLINGS, UNDATED)
# MySQL's zero date, and Unix time 0.
_ZERO_DATE = re.compile(r"0000-00-00(?:[T ][0:.]+Z?)?|0(?:\.0+)?")
_EXPONENT_NOTATION = re.compile(r"\d(?:\.\d+)?[eE]\+?0?\d\d?")
# A spreadsheet shows a long number as 1.7067E+12, and saves only those digits.
_ROUNDED_NUMBER = re.compile(r"\d(?:\.\d{1,5})?E\+\d\d")
# Digits before the point -> microseconds per unit. Each unit covers at least the years 2001 to 2286.
_UNIX_TIME_UNITS = {9: "1e6", 10: "1e6", 12: "1e3", 13: "1e3", 16: "1", 19: "1e-3"}
# A number that would be an earlier Unix time is more likely a date without separators, such as 260105093000.
_MIN_UNIX_TIME_YEAR = 2001
_UNIX_FORMAT = "unix"
_MONTH, _DAY = "(?:0[1-9]|1[0-2])", "(?:0[1-9]|[12][0-9]|3[01])"
# A date with a year of two digits, in any usual order, and a time, all without separators.
_COMPACT_DATE = re.compile(rf"(?:..{_MONTH}{_DAY}|{_DAY}{_MONTH}..|{_MONTH}{_DAY}..)(?:[01].|2[0-3])(?:[0-5].){{1,2}}")
# Up to one Unix time in 20 is such a date by chance. In a column of such dates, only a typing error is none.
_MAX_COMPACT_SHARE = 0.25
# It is a fault of the whole file, because the other numbers of the column have the same format.
AMBIGUOUS_NUMBER_REASON = (
    f"is both a Unix time and a date without separators; give --date-format {_UNIX_FORMAT}, or a pattern such as"
    " --date-format %y%m%d%H%M"
)
_TIME_SUFFIX = re.compile(
    r"(?:,? (?:AT )?|T)(?P<hour>\d\d?)(?P<rest>:\d\d(?::\d\d(?:[.,]\d+)?)?) ?(?P<half>[AP]M)? ?"
    r"(?P<offset>Z|[+-]\d\d(?::?\d\d)?)?(?: ?(?:UTC|GMT))?$"
)
_NUMERIC_DATE = re.compile(r"\d\d?([/.-])\d\d?\1(\d\d|\d{4})")
_DATE_FORMATS = ("%Y %m %d", "%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y", "%d %b %y", "%A %B %d %Y", "%A %d %B %Y")
_UNKNOWN_REASON = "is not a valid date in a known spelling; use 2024-01-31T12:00:00Z, or give --date-format"
_AMBIGUOUS_REASON = "the order of day and month is ambiguous; give --date-order day-first or --date-order month-first"


class _DateError(ValueError):
    """Its message names the cause, and not the value."""


def has_unix_times(blocks: Iterator[ParsedBlock], field: str) -> bool:
    """Return whether most numbers of `field` can only be Unix times. A column has one format, so all of them are."""
    number_count = compact_count = 0
    for column in (column for block in blocks for column in block.columns.get(field, ())):
        with suppress(pa.ArrowException):  # The validation reports such a column.
            texts = pc.utf8_trim_whitespace(column.cast(pa.large_string()))
            number_count += pc.match_substring_regex(texts, r"^\d{9,}(\.0*)?$").true_count
            compact_count += pc.match_substring_regex(texts, rf"^{_COMPACT_DATE.pattern}(\.0*)?$").true_count
    return compact_count < _MAX_COMPACT_SHARE * number_count


def convert_dates(
    column: pa.Array, mapping: RecordMapping, are_unix_times: Callable[[], bool | None]
) -> tuple[pa.Array, dict[int, str]]:
    """Return the timestamps, and the reason for each row index that has an invalid date."""
    dates, reasons = _convert_texts(column, mapping)
    if AMBIGUOUS_NUMBER_REASON in reasons.values() and are_unix_times():
        return _convert_texts(column, dataclasses.replace(mapping, date_format=_UNIX_FORMAT))
    return dates, reasons


def _convert_texts(column: pa.Array, mapping: RecordMapping) -> tuple[pa.Array, dict[int, str]]:
    if pa.types.is_temporal(column.type):
        return column, {}
    texts = pc.utf8_trim_whitespace(column.cast(pa.large_string()))
    texts = pc.if_else(pc.equal(texts, ""), None, texts)
    for pattern, timestamp_type in _ISO_TYPES.items():
        if (
            mapping.date_format in (None, _UNIX_FORMAT)
            and pc.all(pc.match_substring_regex(texts, pattern), min_count=0).as_py()
        ):
            # Arrow does not say which value it refused, so the loop below finds it.
            with suppress(pa.ArrowInvalid):
                return texts.cast(timestamp_type).cast(TIMESTAMP_TYPE), {}
    microseconds: list[int | None] = [None] * len(texts)
    reasons = {}
    for index, text in enumerate(texts.to_pylist()):
        try:
            if text is not None and text.lower() not in _NO_DATE_SPELLINGS and not _ZERO_DATE.fullmatch(text):
                value = _parse_date(text, mapping)
                microseconds[index] = (value.replace(tzinfo=value.tzinfo or UTC) - _EPOCH) // timedelta(microseconds=1)
        except _DateError as error:
            reasons[index] = str(error)
        except (ValueError, OverflowError, re.error):
            reasons[index] = describe_null_marker(text) or _UNKNOWN_REASON
    return pa.array(microseconds, TIMESTAMP_TYPE), reasons


def _parse_date(text: str, mapping: RecordMapping) -> datetime:
    if mapping.date_format not in (None, _UNIX_FORMAT):
        return datetime.strptime(text, str(mapping.date_format))
    if _ROUNDED_NUMBER.fullmatch(text):
        raise _DateError("is in scientific notation, so its last digits are lost; export the dates again")
    if text.lower().lstrip("-") == "infinity":
        raise _DateError("is a database's infinite date; leave it out")
    if _EXPONENT_NOTATION.fullmatch(text):
        text = f"{Decimal(text):f}"
    if (number := re.fullmatch(r"(\d+)(\.\d+)?", text)) and (len(text) != 8 or number[2]):
        if len(number[1]) not in _UNIX_TIME_UNITS or _is_future_hour(text):
            raise ValueError("not a Unix time")
        value = _EPOCH + timedelta(microseconds=int(Decimal(text) * Decimal(_UNIX_TIME_UNITS[len(number[1])])))
        if value.year < _MIN_UNIX_TIME_YEAR:
            raise ValueError("not a Unix time")
        if mapping.date_format is None and _COMPACT_DATE.fullmatch(number[1]) and not float(number[2] or 0):
            raise _DateError(AMBIGUOUS_NUMBER_REASON)
        return value
    text = " ".join(text.upper().split())
    with suppress(ValueError):
        return parse_iso_timestamp(text)
    # RFC 2822, and the dates of Twitter's API.
    if re.fullmatch(r"[A-Z]{3},? .* (GMT|UTC|[+-]\d{4})( \d{4})?", text):
        # This parser takes the word after the time for the zone, so it would ignore both "PM" and the offset.
        if not re.search(r"\d[:.]\d\d( \d{4})? (GMT|UTC|[+-]\d{4})( \d{4})?$", text):
            raise ValueError("a word lies between the time and the zone")
        return parsedate_to_datetime(text)
    time = _TIME_SUFFIX.search(text)
    if time is None:
        return _parse_day(text, mapping.date_order)
    hour = int(time["hour"])
    if time["half"] and hour <= 12:
        hour = hour % 12 + 12 * (time["half"] == "PM")
    day = _parse_day(text[: time.start()], mapping.date_order).date()
    return datetime.fromisoformat(f"{day}T{hour:02}{time['rest']}{time['offset'] or ''}")


def _is_future_hour(text: str) -> bool:
    """Recognize 2024020113, which as a Unix time would lie in the future."""
    return re.fullmatch(r"20\d{8}", text) is not None and int(text) > datetime.now(UTC).timestamp()


@lru_cache(maxsize=4096)
def _parse_day(text: str, date_order: str | None) -> datetime:
    date_formats: tuple[str, ...] = _DATE_FORMATS
    if numeric_date := _NUMERIC_DATE.fullmatch(text):
        # Only dots with a full year imply the order. 13/02/2024 needs the flag too, so that one rule reads every row.
        separator, year = numeric_date.groups()
        if date_order is None and (separator != "." or len(year) == 2):
            raise _DateError(_AMBIGUOUS_REASON)
        date_formats = (("%m %d " if date_order == "month-first" else "%d %m ") + ("%Y" if len(year) == 4 else "%y"),)
    words = re.sub(r"[/.,\- ]+", " ", re.sub(r"(?<=\d)(ST|ND|RD|TH)\b", "", text))
    for date_format in date_formats:
        with suppress(ValueError):
            return datetime.strptime(words, date_format)
    raise ValueError("no date format matches")
