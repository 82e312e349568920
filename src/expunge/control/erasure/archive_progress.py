"""How far the ledger archive is behind the committed state, and what waits for it.

An erasure survives a rollback of every disk once the archive *covers* it: the archive has its entry, and a version that
is at least its first clean one. The entry alone is not enough, because a snapshot that was taken while the erasure was
queued has that entry too, and only the version shows that the snapshot is old.

The archive cannot repeat an ingest. With its change number, a recovery at least reports that it is lost.
"""

from collections import deque
from dataclasses import dataclass

from expunge.formats import ErasureStatus, LedgerEntry

# From this lag on, the health is degraded.
MAX_LAG_SECONDS = 2
# Past this length, as in an outage, later commits are merged into the last element of the backlog.
_MAX_BACKLOG_LENGTH = 1000
_MAX_RECENT_ENTRIES = 64


@dataclass(slots=True)
class _UnarchivedCommit:
    commit_time: float
    sequence: int
    version: int
    change_number: int

    def is_covered_by(self, other: "_UnarchivedCommit | ArchiveProgress") -> bool:
        return (
            self.sequence <= other.sequence
            and self.version <= other.version
            and self.change_number <= other.change_number
        )


class ArchiveProgress:
    def __init__(self) -> None:
        # See `Tick.is_archive_shared` and `Tick.is_archive_verified`.
        self.is_shared = self.is_verified = True
        # What the archive has confirmed in this term.
        self.sequence = 0
        self.version = 0
        self.change_number = 0
        # The message of the last failure, until a write succeeds.
        self.error: str | None = None
        # The last admitted entries that the archive lacks, so that an append need not read them from the ledger.
        self.recent_entries: deque[LedgerEntry] = deque(maxlen=_MAX_RECENT_ENTRIES)
        self._backlog: deque[_UnarchivedCommit] = deque()

    def record_commit(self, sequence: int, version: int, change_number: int, now: float) -> None:
        """The committed state has the ledger head `sequence`, `version` and `change_number`."""
        commit = _UnarchivedCommit(now, sequence, version, change_number)
        if commit.is_covered_by(self._backlog[-1] if self._backlog else self):
            return
        if len(self._backlog) >= _MAX_BACKLOG_LENGTH:
            commit.commit_time = self._backlog.pop().commit_time
        self._backlog.append(commit)

    def record_write(self, sequence: int, version: int) -> None:
        self.sequence, self.version, self.error = sequence, version, None
        self._shorten_backlog()
        while self.recent_entries and self.recent_entries[0].sequence <= sequence:
            self.recent_entries.popleft()

    def record_change_number(self, change_number: int) -> None:
        self.change_number = change_number
        self._shorten_backlog()

    def _shorten_backlog(self) -> None:
        while self._backlog and self._backlog[0].is_covered_by(self):
            self._backlog.popleft()

    def get_lag_seconds(self, now: float) -> float:
        """Return the age of the oldest commit that the archive lacks."""
        return now - self._backlog[0].commit_time if self._backlog else 0

    def is_lagging(self, now: float) -> bool:
        return self.get_lag_seconds(now) >= MAX_LAG_SECONDS

    def covers_erasure(self, status: ErasureStatus) -> bool:
        """`purged` waits for this without a bound."""
        return self._covers_commit(status.sequence, status.first_clean_version or 0)

    def delays_acknowledgment(self, sequence: int, version: int) -> bool:
        """Return whether a rollback could undo the entries through `sequence`, which `version` enforces."""
        return not (self.is_shared and self._covers_commit(sequence, version))

    def delays_change(self, change_number: int, now: float) -> bool:
        """Return whether the reply to an ingest or a change of the ensembles waits. In an outage it does not."""
        return change_number > self.change_number and self.error is None and not self.is_lagging(now)

    def _covers_commit(self, sequence: int, version: int) -> bool:
        return sequence <= self.sequence and version <= self.version
