"""A rate limit that lets short bursts pass at once, so that it delays nothing in a quiet cluster."""

import math

# uvloop rounds a delay to whole milliseconds.
MIN_DELAY_SECONDS = 0.001


class Pacer:
    """A token bucket of `burst_count` tokens that gains one in each interval."""

    def __init__(self, burst_count: int) -> None:
        self._burst_count = burst_count
        # When the bucket is full again.
        self._full_time = -math.inf

    def reserve_start(self, interval_seconds: float, now: float) -> float:
        """Take a token, and return the delay after which the caller may start. It is 0 or MIN_DELAY_SECONDS or more."""
        self._full_time = max(self._full_time, now) + interval_seconds
        delay_seconds = self._full_time - self._burst_count * interval_seconds - now
        return delay_seconds if delay_seconds >= MIN_DELAY_SECONDS else 0

    def reserve_bounded_start(self, interval_seconds: float, now: float) -> float:
        """Like `reserve_start`, for a caller that may start before its delay ends. No debt exceeds one token."""
        self._full_time = min(self._full_time, now + self._burst_count * interval_seconds)
        return self.reserve_start(interval_seconds, now)
