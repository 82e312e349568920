"""A date is stored as the time that it names, or is refused."""

import itertools
import re
from datetime import UTC, datetime

import pytest

from expunge.errors import InvalidInputError
from tests.support.record_inputs import ENTRY_POINTS, FILE_FORMATS, REQUEST_FORMATS, decode_records


def decode_date(entry_point, text, directory):
    record = {"user_id": "7", "text": "hello", "label": 0, "created_at": text}
    return decode_records(entry_point, [record], directory)["created_at"][0].as_py()


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
@pytest.mark.parametrize(
    "text", ["260105093000", "310120261305", "260105093", "2026-02-01-08:00", "2026-02-01+05:00", "2026-02-01 13.05"]
)
def test_ambiguous_date_is_refused(entry_point, text, tmp_path):
    with pytest.raises(InvalidInputError, match=r"field created_at: .*(--date-format|RFC 3339)"):
        decode_date(entry_point, text, tmp_path)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1701011212345", datetime(2023, 11, 26, 15, 6, 52, 345000, UTC)),
        ("978307200", datetime(2001, 1, 1, tzinfo=UTC)),
        ("2024-02-01 01:05:00.000000 PM +01:00", datetime(2024, 2, 1, 12, 5, tzinfo=UTC)),
    ],
)
def test_other_spelling_is_read_from_a_file_and_refused_in_a_request(text, expected, tmp_path):
    for file_format in FILE_FORMATS:
        assert decode_date(file_format, text, tmp_path) == expected
    for request_format in REQUEST_FORMATS:
        with pytest.raises(InvalidInputError, match="RFC 3339"):
            decode_date(request_format, text, tmp_path)


@pytest.mark.parametrize(
    ("entry_points", "markers"), [(REQUEST_FORMATS, ["NULL", "NaT", "\\N", ""]), (ENTRY_POINTS, ["<nil>", "undefined"])]
)
def test_error_names_a_null_marker(entry_points, markers, tmp_path):
    for entry_point, marker in itertools.product(entry_points, markers):
        with pytest.raises(InvalidInputError, match=re.escape(f'is "{marker}", a marker of a missing value')):
            decode_date(entry_point, marker, tmp_path)


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
def test_iso_spellings_give_one_time(entry_point, tmp_path):
    texts = ("2024-02-01t13:05:00.000000000z", "2024-02-01 14:05+01", "20240201T130500", "2024-02-01 14:05:00 +0100")
    assert {decode_date(entry_point, text, tmp_path) for text in texts} == {datetime(2024, 2, 1, 13, 5, tzinfo=UTC)}
