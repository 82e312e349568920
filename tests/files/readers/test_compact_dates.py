"""A number that is both a Unix time and a date without separators needs --date-format."""

from datetime import UTC, datetime, timedelta

import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_blocks

START_TIME = datetime(2015, 1, 8, 18, 42, tzinfo=UTC)


def decode_dates(values, directory, date_format=None):
    """Read the file as --rejects-file does, which must not leave out only the ambiguous rows."""
    (path := directory / "records.csv").write_text(
        "user_id,text,label,created_at\n" + "".join(f"u1,hi,0,{value}\n" for value in values)
    )
    (block,) = read_blocks(path, EnsembleConfig(), RecordMapping(date_format=date_format))
    return block.records["created_at"].to_pylist()


@pytest.mark.parametrize(
    ("value", "date_format", "expected"),
    [
        ("1501081842", "%y%m%d%H%M", START_TIME),
        ("1712241305", "%d%m%y%H%M", datetime(2024, 12, 17, 13, 5, tzinfo=UTC)),
        ("1231991305", "%m%d%y%H%M", datetime(1999, 12, 31, 13, 5, tzinfo=UTC)),
        ("990108184259", "%y%m%d%H%M%S", datetime(1999, 1, 8, 18, 42, 59, tzinfo=UTC)),
        ("1501081842", "unix", datetime(2017, 7, 26, 15, 10, 42, tzinfo=UTC)),
    ],
)
def test_single_ambiguous_number_needs_the_flag(value, date_format, expected, tmp_path):
    with pytest.raises(InvalidInputError, match=r"line 3, field created_at: .* --date-format unix"):
        decode_dates(["1706792700", value], tmp_path)
    assert decode_dates([value], tmp_path, date_format) == [expected]


def test_unix_time_that_is_no_compact_date_needs_no_flag(tmp_path):
    values = [1706792700, 1501081860, 1501081842.5]
    assert decode_dates(values, tmp_path) == [datetime.fromtimestamp(value, UTC) for value in values]


def test_column_of_compact_dates_is_refused(tmp_path):
    values = [f"{START_TIME + timedelta(minutes=777 * index):%y%m%d%H%M}" for index in range(10)]
    with pytest.raises(InvalidInputError, match="--date-format %y%m%d%H%M"):
        decode_dates(values, tmp_path)


@pytest.mark.parametrize("step_seconds", [1, 60, 3600, 86_400])
def test_unix_times_that_start_with_a_valid_compact_date_are_read_with_the_flag(step_seconds, tmp_path):
    values = [1501081842 + step_seconds * index for index in range(10)]
    assert decode_dates(values, tmp_path, "unix") == [datetime.fromtimestamp(value, UTC) for value in values]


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
def test_unix_times_within_one_compact_day_are_read_with_the_flag(step_seconds, tmp_path):
    values = range(1501080000, 1501082400, step_seconds)
    assert decode_dates(values, tmp_path, "unix") == [datetime.fromtimestamp(value, UTC) for value in values]


@pytest.mark.parametrize("first_value", [1501081842, 1701081842])
def test_unix_times_of_which_few_are_compact_dates_need_no_flag(first_value, tmp_path):
    values = range(first_value, first_value - 3 * 10**7, -30_011)
    assert decode_dates(values, tmp_path) == [datetime.fromtimestamp(value, UTC) for value in values]


def test_whole_file_decides_the_format_of_its_numbers(tmp_path):
    def read_last_date(first_value, last_value):
        (path := tmp_path / "records.csv").write_text(
            "user_id,text,label,created_at\n"
            + "".join(f"u1,{'x' * 60_000},0,{value}\n" for value in [first_value] * 400 + [last_value] * 90)
        )
        blocks = list(read_blocks(path, EnsembleConfig(), RecordMapping()))
        assert len(blocks) > 1
        return [date for block in blocks for date in block.records["created_at"].to_pylist()][-1]

    assert read_last_date(1706792700, 1501081842) == datetime.fromtimestamp(1501081842, UTC)
    with pytest.raises(InvalidInputError, match="--date-format"):
        read_last_date(1501081842, 1706792700)
