"""Ends a term whose metadata store was rolled back to its last commit while the leader was paused or cut off.

A commit compares only the leader's key and commit number, and such a store has both again. The ledger's watermark
covers whatever a successor has acknowledged (journal/bugs/frozen-leader-misses-rollback.md).
"""

from collections.abc import Awaitable, Callable

from expunge.control.events import ClockReading
from expunge.control.state.write_batch import Changes
from expunge.errors import UnavailableError
from expunge.formats import LedgerHead
from expunge.storage.metadata.commit_log import CommitLog, LeadershipLostError

# A takeover, an acknowledgment and a restore of the metadata store together take longer than this.
MAX_GAP_SECONDS = 3


def _is_gap(start: ClockReading, end: ClockReading) -> bool:
    """The monotonic clock stops while the machine is suspended."""
    return max(end.monotonic_time - start.monotonic_time, end.unix_time - start.unix_time) > MAX_GAP_SECONDS


class GuardedCommitter:
    def __init__(
        self,
        log: CommitLog,
        read_watermark: Callable[[], Awaitable[tuple[int, LedgerHead]]],
        read_clock: Callable[[], ClockReading],
    ) -> None:
        self._log = log
        self._read_watermark = read_watermark
        self._read_clock = read_clock
        self._last_reading = read_clock()
        # The process may also have been paused between the takeover's own check and this point.
        self._needs_check = True

    def observe_clock(self) -> ClockReading:
        """Call this at least at each Tick. A longer interval than MAX_GAP_SECONDS counts as a pause."""
        previous_reading, self._last_reading = self._last_reading, self._read_clock()
        self._needs_check |= _is_gap(previous_reading, self._last_reading)
        return self._last_reading

    async def commit_changes(self, changes: Changes) -> None:
        """Commit `changes`, or raise LeadershipLostError. The second check covers a pause after the first."""
        last_number = self._log.position.commit_number
        await self._check_watermark(last_number)
        start_reading = self.observe_clock()
        await self._log.commit(changes)
        is_slow = _is_gap(start_reading, self.observe_clock())
        self._needs_check |= is_slow
        await self._check_watermark(last_number)

    async def _check_watermark(self, last_number: int) -> None:
        """This leader has written no watermark above `last_number`, its last confirmed commit."""
        self.observe_clock()
        while self._needs_check:
            self._needs_check = False
            try:
                watermark, _ = await self._read_watermark()
            except UnavailableError as error:
                raise LeadershipLostError(f"cannot read the ledger's commit watermark: {error}") from error
            if watermark > last_number:
                raise LeadershipLostError(f"another leader has committed: {watermark=}, {last_number=}")
            self.observe_clock()
