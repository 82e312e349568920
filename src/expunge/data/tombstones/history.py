"""Reads the erasures of a tombstone index in ledger order, for reports and for the erasure feed."""

from collections.abc import Sequence

import numpy as np

from expunge.data.tombstones.index import TombstoneIndex
from expunge.data.tombstones.runs import TombstoneRun, get_targets
from expunge.data.tombstones.sorted_index import NOT_FOUND


def count_repeated_tombstones(index: TombstoneIndex, after_sequence: int, sequence: int) -> dict[str, int]:
    """Return, by erasure id, how many of its tombstones another erasure had first. Erasures without any are omitted.

    It covers the erasures in (`after_sequence`, `sequence`].
    """
    counts: dict[str, int] = {}
    for run_index, run in enumerate(index.runs):
        start, end = run.count_tombstones(after_sequence), run.count_tombstones(sequence)
        if start >= end:
            continue
        _, targets = get_targets(run.read_words(slice(start, end)))
        erasure_ids = _read_erasure_ids(run, np.arange(start, end))
        # A merge of two ledgers can list one erasure twice, so the ids are compared, and not the positions.
        is_repeated = _find_first_erasure_ids(targets, index.runs[: run_index + 1]) != erasure_ids
        erasure_indexes = run.read_origins(slice(start, end))["erasure_index"]
        indexes, repeated_counts = np.unique(erasure_indexes[is_repeated], return_counts=True)
        repeating_ids = map(bytes.decode, run.read_erasures(indexes)["id"].tolist())
        counts.update(zip(repeating_ids, repeated_counts.tolist(), strict=True))
    return counts


def _find_first_erasure_ids(targets: np.ndarray, runs: Sequence[TombstoneRun]) -> np.ndarray:
    """Return the id of the first erasure of each of `targets`, all of which `runs` hold."""
    erasure_ids = np.empty(len(targets), runs[0].read_erasures(slice(0))["id"].dtype)
    for run in reversed(runs):
        positions = np.full(len(targets), NOT_FOUND, np.int32)
        run.targets.lower_positions(targets, run.header.tombstone_count, 0, positions)
        (rows,) = (positions != NOT_FOUND).nonzero()
        erasure_ids[rows] = _read_erasure_ids(run, positions[rows])
    return erasure_ids


def _read_erasure_ids(run: TombstoneRun, positions: np.ndarray) -> np.ndarray:
    return run.read_erasures(run.read_origins(positions)["erasure_index"])["id"]


def list_next_erasure_ids(index: TombstoneIndex, after_sequence: int, min_count: int) -> tuple[list[str], int]:
    """Return the erasures of the next whole entries, and the last one's sequence. `after_sequence` is not the last.

    The entries end with the one that reaches `min_count` erasures, or earlier at the end of a run.
    """
    run = next(run for run in index.runs if run.header.head.sequence > after_sequence)
    last_sequence = min(after_sequence + min_count, run.header.head.sequence)
    end_indexes = run.read_entries(after_sequence, last_sequence)["erasure_count"]
    is_first_entry = after_sequence == run.header.parent.sequence
    start = 0 if is_first_entry else int(run.read_entries(after_sequence - 1, after_sequence)["erasure_count"][0])
    entry_count = min(int(end_indexes.searchsorted(start + min_count)) + 1, len(end_indexes))
    erasure_ids = run.read_erasures(slice(start, int(end_indexes[entry_count - 1])))["id"].tolist()
    return list(map(bytes.decode, erasure_ids)), after_sequence + entry_count
