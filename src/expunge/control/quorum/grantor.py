"""Grants leases from memory. Each member of the quorum runs one. There is no I/O here, and time is an input.

A *majority* counts the replies of one quorum generation only, and needs more than half of that generation's members.

I5: a predictor answers only while a majority has granted it a lease, and a grant needs `min_version` or later.
I6: `enforced_version` is a version below which this grantor has no unexpired grant, and will give none.
I7: a predictor applies a version only after a majority has raised `max_version` to it.
P6: no grant outlasts the countdown, which is that of the earliest erasure that `min_version` does not enforce.

Both versions only rise. A process that its supervisor restarts resumes from its predecessor's `GrantorState`, and is
then like one that was paused. The restart of a node loses that state. Only a leader that has just committed knows an
upper bound of what was lost, so the grantor answers nothing until it has heard from one. Its peers, a disk, the
metadata store and a deposed leader may all be behind (journal/decisions/leases-from-memory.md).
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

from expunge.errors import UnavailableError
from expunge.formats import EPOCH_SHIFT, Message
from expunge.protocol import GrantorReport, GrantorUpdate, PollGrantor, Request

# One process's clock may run this much faster than another's.
MAX_CLOCK_DRIFT = 0.05


def compute_retention_seconds(lease_seconds: float) -> float:
    """Return how long it takes on this process's clock until a lease of `lease_seconds` has ended for its holder."""
    return lease_seconds * (1 + MAX_CLOCK_DRIFT)


class LeaseReply(Message, frozen=True):
    node_name: str
    generation: int
    member_names: tuple[str, ...]
    min_version: int
    max_version: int
    # 0 if the grantor refuses.
    granted_seconds: float
    # See `GrantorUpdate.cluster_id`.
    cluster_id: bytes = b""
    # While this grantor has no unexpired grant, the highest version that a leader may have committed. Otherwise 0.
    idle_version: int = 0


class RenewLease(Request[LeaseReply], frozen=True):
    predictor_id: str
    # The predictor computes nothing below this version, now or later.
    confirmed_version: int
    # The applied version, or a higher one that the predictor applies once a majority has answered.
    proposed_version: int
    # The predictor asks for `[serving] long_lease_seconds`.
    is_long: bool = False


class GrantorState(NamedTuple):
    """Everything but the grants. Each change must be saved before the next reply or poll is sent."""

    update: GrantorUpdate | None
    min_version: int
    max_version: int
    recovery_time: float
    countdown_end_time: float


@dataclass(slots=True)
class _Grant:
    confirmed_version: int
    expiry_time: float


class Grantor:
    def __init__(self, node_name: str, lease_seconds: float, now: float, long_lease_seconds: float = 0) -> None:
        """`now` is after this process has bound its port, so its predecessor can no longer grant a lease."""
        self._node_name = node_name
        self._lease_seconds = lease_seconds
        self._max_lease_seconds = max(lease_seconds, long_lease_seconds)
        self._reset_state(now)

    def _reset_state(self, now: float) -> None:
        # The last update that was applied. None until the grantor is initialized.
        self.update: GrantorUpdate | None = None
        self.min_version = self.max_version = 0
        self._start_time = now
        # The grants of an earlier process have expired by this time.
        self._recovery_time = math.inf
        self._countdown_end_time = math.inf
        self._grants: dict[str, _Grant] = {}
        self._last_expiry_time = -math.inf
        self._needs_current_leader = True

    def get_state(self) -> GrantorState:
        return GrantorState(
            self.update, self.min_version, self.max_version, self._recovery_time, self._countdown_end_time
        )

    def restore_state(self, state: GrantorState) -> None:
        """Call this first, with the last state of a predecessor that had the same clock and the same settings."""
        self.update, self.min_version, self.max_version, recovery_time, self._countdown_end_time = state
        self._recovery_time = max(recovery_time, self._start_time + compute_retention_seconds(self._max_lease_seconds))

    # The leader

    def create_poll(self, now: float) -> PollGrantor:
        update, has_recovered = self.update, now >= self._recovery_time
        # The leader records `lease_seconds` from a linearizable poll.
        has_new_setting = update is not None and has_recovered and update.max_lease_seconds != self._max_lease_seconds
        return PollGrantor(
            self._node_name,
            self.create_report(now),
            is_linearizable=self._needs_current_leader or has_new_setting,
            lease_seconds=self._max_lease_seconds,
            has_recovered=has_recovered,
            known_min_version=update.min_version if update else 0,
        )

    def create_report(self, now: float) -> GrantorReport:
        if self.update is None:
            return GrantorReport()
        return GrantorReport(self.update.generation, self.update.commit_number, self.compute_enforced_version(now))

    def compute_enforced_version(self, now: float) -> int:
        if now < self._recovery_time:
            return 0
        versions = (grant.confirmed_version for grant in self._grants.values() if now < grant.expiry_time)
        return min(self.min_version, min(versions, default=self.min_version))

    def find_next_report_time(self, now: float) -> float:
        """Return when an expiry may next raise the enforced version."""
        if now < self._recovery_time:
            return self._recovery_time
        old_grants = (grant for grant in self._grants.values() if grant.confirmed_version < self.min_version)
        return min((grant.expiry_time for grant in old_grants if now < grant.expiry_time), default=math.inf)

    def apply_update(self, poll: PollGrantor, sent_time: float, update: GrantorUpdate, now: float) -> None:
        """Apply the reply to `poll`, which was sent at `sent_time`. Replies may arrive in any order."""
        if self.update is not None and self.is_update_outdated(update):
            if not poll.is_linearizable or update.commit_number >= poll.report.commit_number:
                # It is late, or comes from a deposed leader, whose next commit fails.
                self._needs_current_leader = True
                return
            # The current leader is behind this grantor, so its state was replaced by one with lower numbers.
            self._reset_state(now)
        if self.update is None:
            if not poll.is_linearizable or sent_time < self._start_time:
                return
            max_lease_seconds = max(update.max_lease_seconds, self._max_lease_seconds)
            self._recovery_time = self._start_time + compute_retention_seconds(max_lease_seconds)
        if self.requires_committed_version(update):
            self.raise_versions(update.committed_version)
        self.raise_versions(update.min_version)
        self.update = update
        self._needs_current_leader &= not poll.is_linearizable
        self._countdown_end_time = self.compute_countdown_end(update, sent_time, now)
        self._grants = {key: grant for key, grant in self._grants.items() if now < grant.expiry_time}

    def requires_committed_version(self, update: GrantorUpdate) -> bool:
        """In a new epoch too: a recovery may have found erasures that were acknowledged in a history that was lost."""
        if self.update is None or self.update.generation != update.generation:
            return True
        return self.update.committed_version >> EPOCH_SHIFT != update.committed_version >> EPOCH_SHIFT

    def is_update_outdated(self, update: GrantorUpdate) -> bool:
        return self.update is not None and update.commit_number < self.update.commit_number

    def raise_versions(self, version: int) -> None:
        self.min_version, self.max_version = max(self.min_version, version), max(self.max_version, version)

    def compute_countdown_end(self, update: GrantorUpdate, sent_time: float, received_time: float) -> float:
        """The countdown runs from the poll's arrival at the leader, so `received_time` must not count."""
        return sent_time + update.countdown_seconds * (1 - MAX_CLOCK_DRIFT)

    def shorten_countdown(self, paused_seconds: float) -> None:
        """Call this if the clock may have stood still. For the expiry of the grants, a slow clock is safe."""
        self._countdown_end_time -= paused_seconds

    def require_current_leader(self) -> None:
        """Make the next poll linearizable, so that the leader does not hold it."""
        self._needs_current_leader = True

    def suspend_grants(self) -> None:
        """Grant nothing until the next update. Call this if a controller finds that erasures may have been undone."""
        self._countdown_end_time = -math.inf

    # Predictors

    def renew_lease(self, request: RenewLease, now: float, unchecked_seconds: float = 0) -> LeaseReply:
        """Raises UnavailableError if this grantor cannot take part in the round.

        The lease counts from `unchecked_seconds` ago, since when the cluster may have been replaced unnoticed.
        """
        if (update := self.update) is None:
            raise UnavailableError(f"the grantor of {self._node_name} has not reached a leader since its start")
        grant = self._grants.get(request.predictor_id)
        # A known predictor may have heard from the leader sooner than this grantor. An unknown one that already uses
        # a higher version may have outlived another cluster, and its proposal would then stop every other predictor.
        if grant is None and request.confirmed_version > (version := max(update.committed_version, self.max_version)):
            raise UnavailableError(
                f"the grantor of {self._node_name} knows no version above {version}: {request.confirmed_version=}"
            )
        self.max_version = max(self.max_version, request.proposed_version)
        # A shorter rest would probably end before the check does, and a predictor would resume only to stop again.
        is_checked = unchecked_seconds <= self._lease_seconds / 2
        max_seconds = self._get_lease_seconds(request) - unchecked_seconds if is_checked else 0
        granted_seconds = min(self.compute_granted_seconds(request, now), max_seconds)
        if granted_seconds:
            if grant is None:
                grant = self._grants[request.predictor_id] = _Grant(request.confirmed_version, now)
            grant.expiry_time = max(grant.expiry_time, now + compute_retention_seconds(granted_seconds))
            self._last_expiry_time = max(self._last_expiry_time, grant.expiry_time)
        if grant is not None:
            grant.confirmed_version = max(grant.confirmed_version, request.confirmed_version)
        return LeaseReply(
            self._node_name,
            update.generation,
            update.member_names,
            self.min_version,
            self.max_version,
            granted_seconds,
            update.cluster_id,
            # The last leader may have stopped between a commit and its update.
            update.committed_version + 1 if self.is_idle(now) else 0,
        )

    def is_idle(self, now: float) -> bool:
        return now >= self._last_expiry_time and now >= self._recovery_time

    def compute_granted_seconds(self, request: RenewLease, now: float) -> float:
        if request.confirmed_version < self.min_version:
            return 0
        return max(0, min(self._get_lease_seconds(request), self._countdown_end_time - now))

    def _get_lease_seconds(self, request: RenewLease) -> float:
        long_seconds = self.update.long_lease_seconds if self.update and request.is_long else 0
        return max(self._lease_seconds, min(long_seconds, self._max_lease_seconds))
