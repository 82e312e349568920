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
