"""Decides when a store lists the bucket, and which sweep it may confirm while a PUT has an unknown outcome.

S3 cannot fence a request. A PUT that timed out, or whose store died, may be applied after the sweep that deleted its
key. So a sweep is confirmed only after a listing that started `delay_seconds` after each earlier such PUT, and listings
stay frequent for as long as S3 would accept the request's signature. This module performs no I/O.
"""

import math
from dataclasses import dataclass

LISTING_INTERVAL_SECONDS = 300
SIGNATURE_LIFETIME_SECONDS = 900
MIN_LISTING_INTERVAL_SECONDS = 1
# In a large bucket, frequent listings take at most this share of the time.
_MAX_LISTING_TIME_SHARE = 0.1

# A leader term and a sweep round.
SweepPosition = tuple[int, int]


@dataclass(slots=True)
class _PendingSweep:
    position: SweepPosition
    required_listing_time: float
    # The view at that listing. A complete sweep of it has deleted what the listing found.
    listing_position: SweepPosition | None = None


class LateUploads:
    def __init__(self, delay_seconds: float) -> None:
        self._delay_seconds = delay_seconds
        self._unknown_outcome_time = -math.inf
        self._listing_start_time = -math.inf
        self._listing_seconds = 0.0
        self._pending_sweep: _PendingSweep | None = None
        self._confirmed_position: SweepPosition = (0, 0)
        self.has_unknown_outcome = False

    def record_unknown_outcome(self, now: float) -> None:
        self._unknown_outcome_time = now
        self.has_unknown_outcome = True

    def is_listing_due(self, now: float) -> bool:
        pending = self._pending_sweep
        if pending and pending.listing_position is None and now >= pending.required_listing_time:
            return True
        interval_seconds: float = LISTING_INTERVAL_SECONDS
        if self._listing_start_time < self._unknown_outcome_time + SIGNATURE_LIFETIME_SECONDS:
            interval_seconds = max(MIN_LISTING_INTERVAL_SECONDS, self._listing_seconds / _MAX_LISTING_TIME_SHARE)
        return now >= self._listing_start_time + interval_seconds

    def record_listing(self, start_time: float, end_time: float, position: SweepPosition) -> None:
        self._listing_start_time, self._listing_seconds = start_time, end_time - start_time
        pending = self._pending_sweep
        if pending and pending.listing_position is None and start_time >= pending.required_listing_time:
            pending.listing_position = position

    def confirm_sweep(self, position: SweepPosition) -> SweepPosition:
        """Return the position to report to the leader, given that the known keys are swept through `position`."""
        pending, required_listing_time = self._pending_sweep, self._unknown_outcome_time + self._delay_seconds
        if pending and pending.listing_position is not None and position >= pending.listing_position:
            # A later PUT holds no garbage of the pending view, so continual failures only delay purges.
            self._confirmed_position, self._pending_sweep = pending.position, None
            self.has_unknown_outcome = required_listing_time > pending.required_listing_time
        if not self.has_unknown_outcome:
            self._confirmed_position = position
        elif self._pending_sweep is None:
            self._pending_sweep = _PendingSweep(position, required_listing_time)
        return self._confirmed_position
