from datetime import UTC, datetime

import pytest

from expunge.cli.times import parse_time
from expunge.errors import InvalidInputError


@pytest.mark.parametrize("text", ["2026-03-31+02:00", "2026-03-31-05:00", "20260331+02"])
def test_offset_of_a_day_is_not_read_as_a_time(text):
    with pytest.raises(InvalidInputError, match="--until must be like"):
        parse_time(text, "--until", is_end=True)


@pytest.mark.parametrize("text", ["2026-03-31T18:00+02:00", "2026-03-31 16:00", "2026-03-31t16:00:00Z"])
def test_time_is_converted_to_utc(text):
    assert parse_time(text, "--until", is_end=True) == datetime(2026, 3, 31, 16, tzinfo=UTC)
