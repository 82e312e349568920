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


@pytest.mark.parametrize(
    "values",
    [
        [f"150108{hour:02}42" for hour in range(8, 20)],
        [*(f"1501{day}1842" for day in range(10, 20)), "1513011842"],
        [f"1901{day}1842.0" for day in range(10, 20)],
    ],
)
def test_compact_dates_of_one_day_or_with_a_typo_or_a_fraction_are_refused(values, tmp_path):
    with pytest.raises(InvalidInputError, match="--date-format %y%m%d%H%M"):
        decode_dates(values, tmp_path)


@pytest.mark.parametrize("step_seconds", [1, 7, 10, 60, 100, 300])
def test_unix_times_within_one_compact_day_are_accepted(step_seconds, tmp_path):
    values = range(1501080000, 1501082400, step_seconds)
    assert decode_dates(map(str, values), tmp_path) == [datetime.fromtimestamp(value, UTC) for value in values]
