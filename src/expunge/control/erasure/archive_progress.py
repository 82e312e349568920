"""How far the ledger archive is behind the committed state, and what waits for it.

An erasure survives a rollback of every disk once the archive *covers* it: the archive has its entry, and a version that
is at least its first clean one. The entry alone is not enough, because a snapshot that was taken while the erasure was
queued has that entry too, and only the version shows that the snapshot is old.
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


class ArchiveProgress:
    def __init__(self, is_enabled: bool) -> None:
        self.is_enabled = is_enabled
        # See `Tick.is_archive_shared` and `Tick.is_archive_verified`.
        self.is_shared = self.is_verified = True
        # What the archive has confirmed in this term.
        self.sequence = 0
        self.version = 0
        # The message of the last failure, until a write succeeds.
        self.error: str | None = None
        # The last admitted entries that the archive lacks, so that an append need not read them from the ledger.
        self.recent_entries: deque[LedgerEntry] = deque(maxlen=_MAX_RECENT_ENTRIES if is_enabled else 0)
        self._backlog: deque[_UnarchivedCommit] = deque()

    def record_commit(self, sequence: int, version: int, now: float) -> None:
        """The committed state has the ledger head `sequence` and `version`."""
        last = self._backlog[-1] if self._backlog else self
        if not self.is_enabled or (sequence <= last.sequence and version <= last.version):
            return
        if len(self._backlog) < _MAX_BACKLOG_LENGTH:
            self._backlog.append(_UnarchivedCommit(now, sequence, version))
        else:
            self._backlog[-1].sequence, self._backlog[-1].version = sequence, version

    def record_write(self, sequence: int, version: int) -> None:
        self.sequence, self.version, self.error = sequence, version, None
        while self._backlog and self._backlog[0].sequence <= sequence and self._backlog[0].version <= version:
            self._backlog.popleft()
        while self.recent_entries and self.recent_entries[0].sequence <= sequence:
            self.recent_entries.popleft()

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
        return self.is_enabled and not (self.is_shared and self._covers_commit(sequence, version))

    def _covers_commit(self, sequence: int, version: int) -> bool:
        return not self.is_enabled or (sequence <= self.sequence and version <= self.version)
