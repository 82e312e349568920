"""Decides when a predictor may answer, and from which version. There is no I/O here, and time is an input.

A *round* sends one RenewLease to the grantors (`grantor.py`), and takes effect once a majority has answered it.

I5: a prediction is computed only within the duration that a majority granted, counted from the round's start.
I7: a version is applied only once a majority has it as its `max_version`, or a later one. A request with a version
    token is answered at that version or later. A request without one waits for a round that started after it arrived,
    and in which a majority's `max_version` is not above the applied version. The two majorities intersect, so no
    earlier reply had a higher version.

A proposal makes every other predictor's requests wait for that version. So a predictor proposes only a version that
the leader has activated (`activation.py`), or that the grantors already require. The exception is a predictor that
starts without a leader and lacks that version. It proposes a later committed one once no predictor has a lease.

I6: a predictor may *promise* a version that it has not loaded. It confirms that version, so that no acknowledgment
    waits for its load, and answers nothing until it has applied it (journal/decisions/acknowledgment-path.md).
"""

import math
from dataclasses import dataclass, field

from expunge.control.quorum.changes import compute_majority_size
from expunge.control.quorum.grantor import LeaseReply, RenewLease
from expunge.errors import InvariantError

NO_VERSION = -1
# A predictor that has stopped for good confirms this, so that no acknowledgment waits for its lease.
RELEASED_VERSION = 2**63 - 1
RENEWALS_PER_LEASE = 5
MIN_RENEWAL_INTERVAL_SECONDS = 0.1
# Besides the active version, the newest of the loaded versions that wait for their activation.
MAX_INACTIVE_VERSION_COUNT = 3


@dataclass(slots=True)
class Round:
    number: int
    start_time: float
    request: RenewLease
    # By the name of the grantor's node.
    replies: dict[str, LeaseReply] = field(default_factory=dict)


class Lease:
    """The serving state of one predictor process. Rounds may overlap and finish in any order."""

    def __init__(self, predictor_id: str, lease_seconds: float, is_long: bool = False) -> None:
        """`predictor_id` is random, because the grantors keep the highest version that an id has confirmed."""
        self.predictor_id = predictor_id
        self.lease_seconds = lease_seconds
        # See `RenewLease.is_long`. A long lease is renewed as often as one of `lease_seconds`.
        self._is_long = is_long
        # Every later prediction uses this version or a higher one. Once earlier ones finish, it is confirmed (I6).
        self.applied_version = NO_VERSION
        # The same holds for this one, which is above the applied version while the predictor answers nothing.
        self.promised_version = NO_VERSION
        # Ascending, and above the applied version.
        self.loaded_versions: tuple[int, ...] = ()
        self.active_version = NO_VERSION
        # In the latest round with a majority, the lowest versions that it accepts for a request without a token, and
        # for a grant.
        self.required_version = self.min_version = NO_VERSION
        self.started_round_number = self.answered_round_number = 0
        self.expires_at = -math.inf
        self._permitted_version = NO_VERSION
        # The `LeaseReply.idle_version` of the majority in the latest round.
        self._idle_version = 0
        self._checked_round_number = 0
        # By a required version that is not yet applied, the latest round that found it.
        self._pending_checks: dict[int, int] = {}
        # The confirmed version of the latest answered round, if that was refused. A later one may be in use by now.
        self._refused_version: int | None = None
        self._is_released = False

    # Versions

    def record_load(self, version: int) -> None:
        """Record that the predictor holds the committed `version`. It keeps only those in `loaded_versions`."""
        if version > self.applied_version:
            versions = sorted({*self.loaded_versions, version})
            inactive = [item for item in versions if item > self.active_version]
            active = [item for item in versions if item <= self.active_version]
            self.loaded_versions = (*active[-MAX_INACTIVE_VERSION_COUNT:], *inactive[-MAX_INACTIVE_VERSION_COUNT:])

    def record_activation(self, version: int) -> None:
        self.active_version = max(self.active_version, version)

    def get_target_version(self) -> int:
        """Return the version that the other predictors serve, or are switching to."""
        return max(self.active_version, self.required_version)

    def select_proposal(self) -> int:
        version = self._find_loaded_version(self.get_target_version())
        if version == NO_VERSION == self.active_version:
            return self._find_loaded_version(self._idle_version)
        return version

    def select_applicable_version(self) -> int:
        """Return the highest version that `apply_version` may get now. It is the applied one if there is no other."""
        return self._find_loaded_version(self._permitted_version)

    def apply_version(self, version: int) -> None:
        """Record that every later prediction uses the voters of `version`."""
        if version < self.applied_version:
            raise InvariantError(f"the applied version must not fall: {version=}, {self.applied_version=}")
        self.applied_version = version
        self.loaded_versions = tuple(item for item in self.loaded_versions if item > version)
        for required_version in [item for item in self._pending_checks if item <= version]:
            self._record_check(self._pending_checks.pop(required_version), required_version)

    def promise_min_version(self) -> bool:
        """Promise the version that the grantors require for a grant, and return whether that is a new promise.

        It must be active: one restarted grantor can require a version that nobody can load. And one promise is kept
        before the next, or a stream of erasures would stop a predictor that is a little behind.
        """
        if is_new := self.promised_version <= self.applied_version < self.min_version <= self.active_version:
            self.promised_version = self.min_version
        return is_new

    def get_min_served_version(self) -> int:
        """Return the lowest version at which a later request may be answered."""
        return max(self.applied_version, self.promised_version)

    def _find_loaded_version(self, max_version: int) -> int:
        return max((item for item in self.loaded_versions if item <= max_version), default=self.applied_version)

    # Rounds

    def start_round(self, confirmed_version: int, now: float) -> Round:
        """Call this before sending the request. No prediction is computed below `confirmed_version`, now or later."""
        self.started_round_number += 1
        request = RenewLease(self.predictor_id, confirmed_version, self.select_proposal(), self._is_long)
        return Round(self.started_round_number, now, request)

    def release_lease(self) -> RenewLease:
        """Stop answering for ever, and return the request that tells the grantors."""
        self._is_released, self.expires_at = True, -math.inf
        return RenewLease(self.predictor_id, RELEASED_VERSION, self.applied_version)

    def record_reply(self, round_: Round, reply: LeaseReply, now: float) -> bool:
        """Return whether a majority has answered. A later reply can still improve the result."""
        round_.replies[reply.node_name] = reply
        replies, size = self.select_replies(round_, reply), compute_majority_size(len(reply.member_names))
        if len(replies) < size or self._is_released:
            return False
        granted_seconds = sorted([item.granted_seconds for item in replies])[-size]
        if round_.request.confirmed_version > round_.request.proposed_version:
            granted_seconds = 0  # A promise extends no lease, so a predictor that cannot load still leaves the service.
        max_versions = sorted([item.max_version for item in replies])
        if granted_seconds:
            self.expires_at = max(self.expires_at, self.compute_expiry(round_, granted_seconds, now))
        if not self.is_held(now):
            self._pending_checks.clear()  # No request waits without a lease.
        self._permitted_version = max(self._permitted_version, max_versions[-size])
        self._record_check(round_.number, max_versions[size - 1])
        if round_.number >= self.answered_round_number:
            self.answered_round_number = round_.number
            self._refused_version = None if granted_seconds else round_.request.confirmed_version
            self.required_version = max_versions[size - 1]
            self.min_version = sorted([item.min_version for item in replies])[size - 1]
            if self.applied_version == NO_VERSION:
                self._idle_version = sorted([item.idle_version for item in replies])[-size]
        return True

    def select_replies(self, round_: Round, reply: LeaseReply) -> list[LeaseReply]:
        """Return the replies that count towards a majority of the generation of `reply`."""
        return [
            item
            for name, item in round_.replies.items()
            if item.generation == reply.generation and name in reply.member_names
        ]

    def compute_expiry(self, round_: Round, granted_seconds: float, reply_time: float) -> float:
        """A grant may be as old as the start of its round, so `reply_time` must not count."""
        return round_.start_time + granted_seconds

    def get_renewal_interval_seconds(self, now: float) -> float:
        """The interval shrinks with a lease that a countdown has shortened, or whose renewal was refused."""
        remaining_seconds = min(self.expires_at - now, self.lease_seconds)
        return max(remaining_seconds / RENEWALS_PER_LEASE, MIN_RENEWAL_INTERVAL_SECONDS)

    def _record_check(self, round_number: int, required_version: int) -> None:
        if required_version <= self.applied_version:
            self._checked_round_number = max(self._checked_round_number, round_number)
        else:
            self._pending_checks[required_version] = max(self._pending_checks.get(required_version, 0), round_number)

    # Requests

    def can_answer(self, min_version: int | None, arrival_round_number: int, now: float) -> bool:
        """Return whether a request may be answered at `applied_version`.

        `min_version` is its token. `arrival_round_number` (the value of `started_round_number`) and `now` must both
        be read after the request was.
        """
        if not self.is_held(now) or not self.has_kept_promise():
            return False
        if min_version is None:
            return self.has_checked_since(arrival_round_number)
        return self.has_reached(min_version)

    def is_held(self, now: float) -> bool:
        return now < self.expires_at

    def has_kept_promise(self) -> bool:
        return self.applied_version >= self.promised_version

    def has_checked_since(self, arrival_round_number: int) -> bool:
        return self._checked_round_number > arrival_round_number

    def has_reached(self, min_version: int) -> bool:
        return self.applied_version >= min_version

    def describe_lapse(self) -> str:
        """Return why the predictor holds no lease."""
        if self._refused_version is None or self.answered_round_number < self.started_round_number - 1:
            return "no majority of the grantors answers"
        if min(self._refused_version, self.applied_version) < self.min_version:
            return f"the grantors require version {self.min_version}, which is not loaded or not yet in use"
        return (
            "no leader has enforced an erasure that is at its deadline, or that a rollback may have undone, or has"
            " answered the grantors since they were paused"
        )
