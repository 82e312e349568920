"""The leader's side of `grantor.py`: what the grantors must enforce, and what a majority of them has reported.

I6: an erasure is acknowledged once a majority of the current generation reports the version that enforces it. Every
    lease has a grant from one of them.
P6: an erasure is reported as `queued` only once a majority has the commit that admitted it, and so its countdown.

Every update holds committed state, because a grantor orders the updates of all leaders by their commit numbers.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from expunge.config import Quorum, ServingConfig
from expunge.control.quorum.changes import compute_majority_size, has_majority, is_change_applied, list_member_sets
from expunge.control.quorum.grantor import compute_retention_seconds
from expunge.control.quorum.lease import NO_VERSION
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.formats import Message
from expunge.identity.claims import ALLOWED_UNCHECKED_SECONDS
from expunge.protocol import GrantorReport, GrantorUpdate, PollGrantor

GRANTORS_KEY = "grantors"


class GrantorsRecord(Message, frozen=True):
    generation: int
    member_names: tuple[str, ...]
    # The members before the change, while it is in its Applied stage (`quorum.py`).
    old_member_names: tuple[str, ...]
    # By node name, the longest lease that may be unexpired. A restarted grantor waits for it, whatever its own setting.
    # A former member keeps its entry, because its grantor may run on, restart, and join again.
    lease_seconds: dict[str, float]
    # That of a node without an entry: the longest lease of the history before the last recovery.
    default_lease_seconds: float = 0

    def get_lease_seconds(self, node_name: str) -> float:
        return self.lease_seconds.get(node_name, self.default_lease_seconds)


def _load_record(stored: Mapping[str, bytes]) -> GrantorsRecord:
    return next(load_values(stored, GRANTORS_KEY, GrantorsRecord), GrantorsRecord(0, (), (), {}))


def save_recovered_leases(
    write_batch: WriteBatch, stored: Mapping[str, bytes], kept: Mapping[str, bytes], archived_seconds: Iterable[float]
) -> None:
    """A predictor may outlive a recovery with a lease that neither the `stored` state nor the configuration shows.

    `kept` is the part of `stored` that the recovery keeps.
    """
    old = _load_record(stored)
    max_seconds = max([old.default_lease_seconds, *old.lease_seconds.values(), *archived_seconds])
    write_batch.save(GRANTORS_KEY, replace(_load_record(kept), lease_seconds={}, default_lease_seconds=max_seconds))


class Requirement(NamedTuple):
    """Unacknowledged erasures. No version before `version` may be served after `countdown_end_time`."""

    version: float
    countdown_end_time: float


class GrantorTracker:
    def __init__(
        self, write_batch: WriteBatch, stored: Mapping[str, bytes], quorum: Quorum | None, serving: ServingConfig
    ) -> None:
        """`quorum` is None in a simulation without predictors, in which nothing waits for a grantor."""
        self._write_batch = write_batch
        self._serving = serving
        self._record = self._committed_record = _load_record(stored)
        self._has_grantors = quorum is not None
        if quorum is not None:
            self.adopt_quorum(quorum)
        self._commit_number = self._committed_version = 0
        # The last commit that the grantors must hear of at once.
        self._announced_commit_number = 0
        # Ascending. The version of the last is infinite if some erasure is not yet enforced.
        self._requirements: list[Requirement] = []
        self._reports: dict[str, GrantorReport] = {}
        # When the old members that had not reported the current generation ceased to be a majority.
        self._handover_time = math.inf
        self.min_version = 0

    # Iterations

    def adopt_quorum(self, quorum: Quorum) -> None:
        """The grantors learn a generation only from a commit, so that a deposed leader can announce none."""
        if quorum.generation > self._record.generation:
            names = tuple(node.name for node in quorum.members)
            old_names = tuple(sorted(list_member_sets(quorum)[0])) if is_change_applied(quorum) else ()
            self._save_record(
                replace(self._record, generation=quorum.generation, member_names=names, old_member_names=old_names)
            )

    def record_lease_seconds(self, request: PollGrantor) -> None:
        """A grantor gives no lease before this is committed. A lower value waits until its old grants have expired."""
        record = self._record
        old_seconds = record.get_lease_seconds(request.node_name)
        if request.lease_seconds > old_seconds or (request.lease_seconds < old_seconds and request.has_recovered):
            leases = record.lease_seconds | {request.node_name: request.lease_seconds}
            self._save_record(replace(record, lease_seconds=leases))

    def _save_record(self, record: GrantorsRecord) -> None:
        self._record = record
        self._write_batch.save(GRANTORS_KEY, record)

    def record_commit(self, commit_number: int, version: int, requirements: Iterable[Requirement]) -> None:
        old_state = (self._committed_record, self._committed_version, self._find_countdown_end())
        if self._record.generation != self._committed_record.generation:
            self._handover_time = math.inf
        self._commit_number, self._committed_version = commit_number, version
        self._committed_record, self._requirements = self._record, list(requirements)
        if old_state != (self._committed_record, self._committed_version, self._find_countdown_end()):
            self.announce_commit()

    def announce_commit(self) -> None:
        """Send the last commit's number to the grantors, so that `get_reported_commit_number` reaches it."""
        self._announced_commit_number = self._commit_number

    # Reports

    def record_report(self, request: PollGrantor, now: float) -> None:
        report, record = request.report, self._committed_record
        # A grantor that is ahead of this leader follows a later one, or has outlived a state with higher numbers.
        if report.generation != record.generation or report.commit_number > self._commit_number:
            return
        known = self._reports.get(request.node_name, report)
        # Reports may be reordered, and what a grantor has reported stays true after its restart.
        self._reports[request.node_name] = GrantorReport(
            report.generation,
            max(report.commit_number, known.commit_number),
            max(report.enforced_version, known.enforced_version if known.generation == report.generation else 0),
        )
        if old_names := set(record.old_member_names):
            reported_names = {name for name, item in self._reports.items() if item.generation == record.generation}
            if not has_majority(old_names - reported_names, old_names):
                self._handover_time = min(self._handover_time, now)

    def get_enforced_version(self) -> float:
        """The limit keeps an acknowledgment behind the activation, after which the sweep retains no older model."""
        names = self._committed_record.member_names
        return min(self.min_version, self._find_majority_value(names, lambda report: report.enforced_version))

    def get_reported_commit_number(self) -> float:
        return self._find_majority_value(self._committed_record.member_names, lambda report: report.commit_number)

    def get_generation(self) -> int:
        """Return the highest generation that a grantor may know. It may not be committed yet."""
        return self._record.generation

    def list_member_names(self) -> tuple[str, ...]:
        return self._record.member_names

    def list_reported_names(self, min_generation: int) -> set[str]:
        return {name for name, report in self._reports.items() if report.generation >= min_generation}

    def has_handed_over(self, generation: int, now: float) -> bool:
        """Return whether every lease from a generation before `generation`, which is an Applied stage, has expired.

        The next change could otherwise give a majority that shares no member with one of the old generation.
        """
        record = self._committed_record
        return record.generation == generation and now >= self._handover_time + self.get_retention_seconds()

    def _find_majority_value(self, names: tuple[str, ...], get_value: Callable[[GrantorReport], int]) -> float:
        """Return the highest value that a majority of `names` has reached in the current generation."""
        if not self._has_grantors:
            return math.inf
        reports = [self._reports.get(name) for name in names]
        generation = self._committed_record.generation
        values = [get_value(report) if report and report.generation == generation else 0 for report in reports]
        return sorted(values)[-compute_majority_size(len(names))] if names else 0

    def get_retention_seconds(self) -> float:
        record = self._committed_record
        leases = (record.get_lease_seconds(name) for name in (*record.member_names, *record.old_member_names))
        return compute_retention_seconds(max([self._serving.get_max_lease_seconds(), *leases]))

    # Updates

    def find_due_version(self, now: float) -> int:
        """Return the version that the grantors must require now, because a lease could outlast its countdown.

        A long lease merely shrinks with the countdown. It must not require a version minutes before the others do.
        """
        short_seconds = compute_retention_seconds(self._serving.lease_seconds)
        due_time = now + (short_seconds if self._serving.long_lease_seconds else self.get_retention_seconds())
        due_versions = (item.version for item in self._requirements if item.countdown_end_time <= due_time)
        return int(max((version for version in due_versions if version < math.inf), default=NO_VERSION))

    def raise_min_version(self, active_version: int, now: float) -> None:
        """Require the last version that enforces an unacknowledged erasure and is not above `active_version`.

        A predictor gets a grant only while it has confirmed `min_version`. So each value is enforced before the next
        is required, or a stream of erasures would end the lease of a predictor that is always a little behind.
        """
        if self.get_enforced_version() >= self.min_version or self.find_due_version(now) > self.min_version:
            versions = (item.version for item in self._requirements if item.version <= active_version)
            self.min_version = int(max([self.min_version, *versions]))

    def answer_poll(
        self,
        request: PollGrantor,
        arrival_time: float,
        is_expired: bool,
        has_archived_claim: bool = False,
        cluster_version: int = 1,
    ) -> GrantorUpdate | None:
        has_changes = (
            request.report.commit_number < self._announced_commit_number
            or request.report.commit_number > self._commit_number
            or request.known_min_version < self.min_version
        )
        if not has_changes and not is_expired and not request.is_linearizable:
            return None
        record = self._committed_record
        return GrantorUpdate(
            self._commit_number,
            record.generation,
            record.member_names,
            self._committed_version,
            self.min_version,
            countdown_seconds=self._find_countdown_end() - arrival_time,
            max_lease_seconds=record.get_lease_seconds(request.node_name),
            long_lease_seconds=self._serving.long_lease_seconds if has_archived_claim else 0,
            allowed_unchecked_seconds=ALLOWED_UNCHECKED_SECONDS if cluster_version >= 2 else 0,
        )

    def _find_countdown_end(self) -> float:
        """A commit obliges no predictor, so an erasure's countdown runs until `min_version` enforces it."""
        end_times = (item.countdown_end_time for item in self._requirements if item.version > self.min_version)
        return min(end_times, default=math.inf)
