"""Times in command-line arguments."""

import re
from datetime import UTC, datetime, timedelta

from expunge.errors import InvalidInputError


def parse_time(text: str | None, flag: str, is_end: bool) -> datetime | None:
    """Return the time in `text`. A day or a month stands for its start, or with `is_end` for the start of the next."""
    if text is None:
        return None
    try:
        if re.fullmatch(r"\d{4}-\d\d", text):
            time = (datetime.fromisoformat(f"{text}-01") + timedelta(days=31 * is_end)).replace(day=1)
        elif re.fullmatch(r"\d{4}-?\d\d-?\d\d", text):
            time = datetime.fromisoformat(text) + timedelta(days=is_end)
        else:
            # That module loads Arrow, which most erasures do not need.
            from expunge.data.records.dates import parse_iso_timestamp

            time = parse_iso_timestamp(text.upper())
        return time.replace(tzinfo=time.tzinfo or UTC).astimezone(UTC)
    except (ValueError, OverflowError):
        raise InvalidInputError(f"{flag} must be like 2026-03, 2026-03-31 or 2026-03-31T18:00+02:00: {text}") from None
