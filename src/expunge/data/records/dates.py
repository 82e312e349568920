"""The spellings of `created_at` that every entry point shares, and the rule that a correction states its date.

A correction replaces its record whole. Without a date it would never expire, whether retention is set now or later
(journal/decisions/correction-dates.md).
"""

import re
from datetime import datetime

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.kernels.columns import get_microseconds, get_validity, is_string_column

# The `created_at` of a correction whose record has no date. Unlike a null, no serializer writes it for an unset field.
UNDATED = "undated"
# The schema metadata that says the same of every null in an Arrow stream or a Parquet file.
KEEP_UNDATED_METADATA = {b"keep_undated": b"true"}
# Each Parquet export has one of the two. This is for one without an undated correction.
DATED_EXPORT_METADATA = {b"keep_undated": b"false"}
CORRECTION_DATE_REASON = (
    "must be a date from 1970-02-01 on, because the revision is above 0 and the correction would otherwise never"
    f" expire, or at once; give the date of the corrected record, or the word {UNDATED} if it has none"
)
UNSET_DATE_REASON = "is before 1970-01-02, as an unset date is, so the age of the record is unknown; leave it out"
# Tools write an unset date as 0001-01-01, 1753-01-01, 1899-12-30, or Unix time 0 in any time zone.
FIRST_REAL_DAY = 1
# Unix seconds that are read as milliseconds lie in January 1970. Such a correction would expire with its original.
FIRST_CORRECTION_DAY = 31
MICROSECONDS_PER_DAY = 86_400_000_000
# How databases, data frames and their clients write a missing date, label or revision, in lower case.
NULL_SPELLINGS = ("", "null", "(null)", "[null]", "<null>", "none", "nan", "nat", "na", "<na>", "n/a", "#n/a", "\\n")
# These are often the result of a bug in their writer, so not even a file's reader takes them for no date.
_OTHER_NULL_MARKERS = ("nil", "<nil>", "undefined", "invalid date", "#value!", "#ref!", "#null!", "-", "--", "?")
_ISO_TIMESTAMP = re.compile(
    r"\d{4}-?(?:\d\d-?\d\d|W\d\d-?\d)"
    r"(?:[^\d+-]\d\d(?::?\d\d(?::?\d\d(?:[.,]\d+)?)?)? ?(?:Z|[+-]\d\d(?::?\d\d){0,2})?)?"
)


def parse_iso_timestamp(text: str) -> datetime:
    """Return the time of the upper-case ISO 8601 `text`, or raise ValueError.

    `fromisoformat` alone accepts a digit or a sign between the date and the time, and ignores text after a fraction.
    """
    if not _ISO_TIMESTAMP.fullmatch(text):
        raise ValueError("not an ISO 8601 timestamp")
    return datetime.fromisoformat(text)


def describe_null_marker(text: str) -> str | None:
    """Return the reason for refusing the date `text` if it marks a missing value. No other text is ever quoted."""
    if (marker := text.strip()).lower() in (*NULL_SPELLINGS, *_OTHER_NULL_MARKERS):
        return f'is "{marker}", a marker of a missing value; leave it out or, in a correction, write {UNDATED}'
    return "is a database's zero date; leave it out" if marker.startswith("0000-") else None


def match_undated_word(dates: pa.Array) -> np.ndarray:
    """Return whether each of the unparsed `dates` is UNDATED."""
    if not is_string_column(dates):
        return np.zeros(len(dates), np.bool_)
    texts = pc.ascii_lower(pc.ascii_trim_whitespace(dates.cast(pa.large_string())))
    return np.asarray(pc.equal(texts, UNDATED).fill_null(False))


def match_dates_before(dates: pa.Array | pa.ChunkedArray, day: int) -> np.ndarray:
    """Return whether each of the timestamps `dates` is set and precedes `day`, which counts from 1970."""
    if len(dates) == 0:
        return np.zeros(0, np.bool_)
    mask: np.ndarray = get_validity(dates) & (get_microseconds(dates) < day * MICROSECONDS_PER_DAY)
    return mask


def match_unset_dates(dates: pa.Array | pa.ChunkedArray) -> np.ndarray:
    return match_dates_before(dates, FIRST_REAL_DAY)
