"""Decides when a predictor may answer. There is no I/O here, and time is an input.

I5: a prediction is computed only within `lease_seconds` of the start of a sync that found the predictor registered,
    at that sync's version or a later one.
I7: a request with a version token is answered at that version or later. A request without one waits for a sync or a
    version check that started after it arrived. A check asks the leader (`leader_lease.py`), and grants no lease.
P6: no lease outlasts the deadline of an erasure that its version does not enforce, even if there is no leader.

A metadata store that was rolled back may still hold a registration, next to a version that has since been erased.
Therefore a sync grants nothing if it shows a version below one seen before it started, and a registration id is
valid only while its lease is renewed without a gap. Only a leader, which checks for a rollback, registers a new id.

The driver calls `begin_registration`, then `start_sync` and `finish_sync` around each read of the metadata store,
and `start_sync` and `finish_check` around each check.
It calls `apply_version` when it has loaded a version, and `end_registration` once `has_lapsed` is true.
"""

import math
from typing import NamedTuple

from expunge.control.acknowledgment import MAX_CLOCK_DRIFT
from expunge.errors import InvariantError
from expunge.formats import Countdown

NO_VERSION = -1


class CountdownReading(NamedTuple):
    """The countdown that a finished sync found, and when it ends on this predictor's clock."""

    sync_started_at: float = -math.inf
    countdown: Countdown | None = None
    ends_at: float = math.inf


class Sync(NamedTuple):
    """What the predictor knew when it started a read of the metadata store."""

    number: int
    started_at: float
    registration_id: str | None
    seen_version: int
    previous_reading: CountdownReading


class Grant(NamedTuple):
    """A renewal that takes effect when the predictor has applied `version`."""

    sync_number: int
    version: int
    expires_at: float


class Lease:
    """The serving state of one predictor process. Syncs may overlap and finish in any order."""

    def __init__(self, lease_seconds: float) -> None:
        self.lease_seconds = lease_seconds
        self.registration_id: str | None = None
        # Every later prediction uses this version or a higher one. Once earlier ones finish, it is confirmed (I6).
        self.applied_version = NO_VERSION
        self.seen_version = NO_VERSION
        self.started_sync_number = 0
        self.applied_sync_number = 0
        self.expires_at = -math.inf
        self._lapses_at = -math.inf
        self._grants: list[Grant] = []
        self._reading = CountdownReading()

    def begin_registration(self, registration_id: str, now: float) -> None:
        """Take a new random id before sending it to the leader. It lapses unless a sync renews it within a lease."""
        self.end_registration()
        self.registration_id = registration_id
        self._lapses_at = now + self.lease_seconds

    def end_registration(self) -> None:
        """Stop answering under the current id for ever. The driver may then release the id."""
        self.registration_id = None
        self.expires_at = self._lapses_at = -math.inf
        self._grants = []

    def has_lapsed(self, now: float) -> bool:
        """Return whether the predictor needs a new registration id."""
        return now >= self._lapses_at

    def start_sync(self, now: float) -> Sync:
        """Call this before sending the read. `now` starts the lease that the sync may grant."""
        self.started_sync_number += 1
        return Sync(self.started_sync_number, now, self.registration_id, self.seen_version, self._reading)

    def finish_sync(
        self, sync: Sync, version: int, is_registered: bool, now: float, countdown: Countdown | None = None
    ) -> None:
        """Record one snapshot: its `version` and `countdown`, and whether it held the key of `sync.registration_id`."""
        self.observe_version(version)
        ends_at = self.compute_countdown_end(sync, countdown)
        if sync.started_at >= self._reading.sync_started_at:
            self._reading = CountdownReading(sync.started_at, countdown, ends_at)
        if self.is_sync_valid(sync, version, is_registered):
            self._grants.append(Grant(sync.number, version, min(self.compute_expiry(sync, now), ends_at)))
            self._activate_grants(now)

    def finish_check(self, check: Sync, version_bound: int, now: float) -> None:
        """Record that the committed version was at most `version_bound` when `check` started."""
        self._grants.append(Grant(check.number, version_bound, -math.inf))
        self._activate_grants(now)

    def observe_version(self, version: int) -> None:
        """Record that `version` is committed. This grants nothing."""
        self.seen_version = max(self.seen_version, version)

    def apply_version(self, version: int, now: float) -> None:
        """Record that every later prediction uses the voters of `version`."""
        if version < self.applied_version:
            raise InvariantError(f"the applied version must not fall: {version=}, {self.applied_version=}")
        self.observe_version(version)
        self.applied_version = version
        self._activate_grants(now)

    def can_answer(self, min_version: int | None, arrival_sync_number: int, now: float) -> bool:
        """Return whether a request may be answered at `applied_version`.

        `min_version` is its token. `arrival_sync_number` (the value of `started_sync_number`) and `now` must both
        be read after the request was.
        """
        if not self.is_held(now):
            return False
        if min_version is None:
            return self.has_synced_since(arrival_sync_number)
        return self.has_reached(min_version)

    def is_sync_valid(self, sync: Sync, version: int, is_registered: bool) -> bool:
        return is_registered and sync.registration_id == self.registration_id and version >= sync.seen_version

    def compute_expiry(self, sync: Sync, finished_at: float) -> float:
        """The snapshot may be as old as the start of `sync`, so `finished_at` must not count."""
        return sync.started_at + self.lease_seconds

    def compute_countdown_end(self, sync: Sync, countdown: Countdown | None) -> float:
        """Return a time that is not after the end of `countdown`. It does not depend on any wall clock."""
        previous = sync.previous_reading
        if countdown is None:
            return math.inf
        if countdown == previous.countdown:
            return previous.ends_at
        # The previous sync did not find this countdown, so it was committed after that sync had started. The first
        # sync of a process cannot know a countdown's age, and grants nothing until a leader has replaced it.
        return previous.sync_started_at + countdown.remaining_seconds * (1 - MAX_CLOCK_DRIFT)

    def is_limited_by_countdown(self) -> bool:
        """Return whether the last sync granted less than a whole lease, so that the next one is due early."""
        return self._reading.ends_at < self._reading.sync_started_at + self.lease_seconds

    def is_held(self, now: float) -> bool:
        return now < self.expires_at

    def has_synced_since(self, arrival_sync_number: int) -> bool:
        return self.applied_sync_number > arrival_sync_number

    def has_reached(self, min_version: int) -> bool:
        return self.applied_version >= min_version

    def _activate_grants(self, now: float) -> None:
        if self.has_lapsed(now):
            self._grants = []
        for grant in self._grants:
            if grant.version <= self.applied_version:
                self.expires_at = max(self.expires_at, grant.expires_at)
                self.applied_sync_number = max(self.applied_sync_number, grant.sync_number)
        self._lapses_at = max(self._lapses_at, self.expires_at)
        self._grants = [grant for grant in self._grants if grant.version > self.applied_version]
