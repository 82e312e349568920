"""A column of ten-digit numbers holds Unix times, unless all of many values are dates without separators."""

from datetime import UTC, datetime, timedelta

import pytest

from expunge.errors import InvalidInputError
from tests.support.record_inputs import decode_records

START_TIME = datetime(2015, 1, 8, 18, 42, tzinfo=UTC)


def decode_dates(values, directory):
    records = [{"user_id": "u1", "text": f"text {value}", "label": 0, "created_at": value} for value in values]
    return decode_records("csv", records, directory)["created_at"].to_pylist()


def test_column_of_compact_dates_is_refused(tmp_path):
    values = [f"{START_TIME + timedelta(minutes=777 * index):%y%m%d%H%M}" for index in range(10)]
    with pytest.raises(InvalidInputError, match="--date-format %y%m%d%H%M"):
        decode_dates(values, tmp_path)


@pytest.mark.parametrize("step_seconds", [1, 60, 3600, 86_400])
def test_unix_times_that_start_with_a_valid_compact_date_are_accepted(step_seconds, tmp_path):
    values = [1501081842 + step_seconds * index for index in range(10)]
    assert decode_dates(map(str, values), tmp_path) == [datetime.fromtimestamp(value, UTC) for value in values]
