"""The attempt ids that this state has never issued. Their objects belong to a history that a rollback has lost.

Every id is committed before it is used, so an unreferenced object with an issued id is superseded, erased or was never
acknowledged. Nothing is known of any other, so the stores keep its records (`services/store/sweep_guard.py`).

Ids are skipped by an automatic recovery, by a leader to which a store reports a higher id than its own, and by each
leader before its first attempt.

An ingest that was open in a rolled-back state may have been acknowledged later. An automatic recovery commits its batch
(`services/store/batch_recovery.py`). Unless that is the whole batch, the id is skipped for the disks not read.
"""

from msgspec.structs import replace

from expunge.formats import EPOCH_SHIFT
from expunge.protocol import SkippedAttempts, UnreadData

# Each sweep view lists the ranges, so older ones are dropped once no known disk holds an object of theirs.
MAX_SKIPPED_RANGE_COUNT = 32
# A founding leader skips more ids than this, as does the first leader of an epoch. Others need 50 days of the clock.
_MIN_PERMANENT_ID_COUNT = 1 << 32
# From this Unix time on and at this rate, the ids below the limit last until the year 2054.
CLOCK_START_SECONDS = 1_700_000_000
_CLOCK_IDS_PER_SECOND = 1000
_MAX_CLOCK_ID = 7 << (EPOCH_SHIFT - 3)


def add_skipped_attempts(
    unread: UnreadData | None,
    first_attempt_id: int,
    last_attempt_id: int,
    read_disk_ids: frozenset[str] = frozenset(),
    committed_keys: frozenset[str] = frozenset(),
    has_unread_archive: bool = False,
) -> UnreadData:
    unread = unread or UnreadData(0, frozenset(), frozenset())
    skipped = SkippedAttempts(first_attempt_id, last_attempt_id, read_disk_ids, committed_keys, has_unread_archive)
    return replace(unread, skipped=(*unread.skipped, skipped))


def drop_old_ranges(unread: UnreadData) -> UnreadData:
    """Keep the ranges that may have a lost history, whose disks the state does not know, and the newest others."""
    groups: list[list[SkippedAttempts]] = []
    for item in unread.skipped:
        # A store's report splits what a leader skips before its first attempt into adjacent ranges.
        if groups and groups[-1][-1].last_attempt_id + 1 == item.first_attempt_id:
            groups[-1].append(item)
        else:
            groups.append([item])
    droppable_ranges = [
        item
        for group in groups
        if group[-1].last_attempt_id - group[0].first_attempt_id < _MIN_PERMANENT_ID_COUNT
        for item in group
        if not (is_skipped_by_recovery(item) or _is_open_ingest(item))
    ]
    dropped_ranges = set(droppable_ranges[:-MAX_SKIPPED_RANGE_COUNT])
    return replace(unread, skipped=tuple(item for item in unread.skipped if item not in dropped_ranges))


def _is_open_ingest(skipped: SkippedAttempts) -> bool:
    return skipped.first_attempt_id == skipped.last_attempt_id and bool(skipped.read_disk_ids)


def is_skipped_by_recovery(skipped: SkippedAttempts) -> bool:
    """Return whether `skipped` has the ids of the history that an automatic recovery lost, up to its new epoch."""
    return skipped.last_attempt_id % (1 << EPOCH_SHIFT) == 0


def compute_clock_attempt_id(last_attempt_id: int, unix_time: float) -> int:
    """Return an id in the epoch of `last_attempt_id` that an earlier history is unlikely to have reached.

    A rollback or a loss may include the ledger archive, and the only disk that shows it may start late.
    """
    clock_id = int((unix_time - CLOCK_START_SECONDS) * _CLOCK_IDS_PER_SECOND)
    return (last_attempt_id >> EPOCH_SHIFT << EPOCH_SHIFT) + min(clock_id, _MAX_CLOCK_ID)
