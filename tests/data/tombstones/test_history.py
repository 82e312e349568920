"""The ledger-order reads of a tombstone index agree with a scan of its entries."""

import random

import pytest

from expunge.config import EnsembleConfig
from expunge.data.tombstones.history import count_repeated_tombstones
from expunge.data.tombstones.index import TombstoneIndex, compute_tombstones
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.data.tombstones.runs import create_run
from expunge.formats import LedgerEntry, LedgerErasure

KEY = bytes(32)
ENTRY_COUNT = 30


def create_erasure(erasure_id, targets):
    user_ids, record_ids = zip(*targets, strict=True)
    tombstones, shard_indexes = compute_tombstones(user_ids, record_ids, KEY, EnsembleConfig())
    return LedgerErasure(erasure_id, 0, tombstones.tobytes(), shard_indexes.tobytes())


def create_index(erasure_lists, entries_per_run):
    fingerprint = compute_key_fingerprint(KEY)
    entries = [LedgerEntry(1, index + 1, b"", 0, fingerprint, items) for index, items in enumerate(erasure_lists)]
    starts = range(0, len(entries), entries_per_run)
    return TombstoneIndex(KEY, [create_run(entries[start : start + entries_per_run], b"") for start in starts])


def create_history(seed):
    """Return, for each entry, the targets of its erasures by their ids. Some entries have none."""
    generator = random.Random(seed)
    targets = [(f"u{index}", record_id) for index in range(40) for record_id in (None, "r0", "r1")]
    return [
        {generator.randbytes(16).hex(): generator.sample(targets, 3) for _ in range(generator.randrange(4))}
        for _ in range(ENTRY_COUNT)
    ]


@pytest.mark.parametrize("entries_per_run", [1, 7, ENTRY_COUNT])
@pytest.mark.parametrize(("after_sequence", "sequence"), [(0, ENTRY_COUNT), (10, 20)])
def test_repeated_tombstones_are_those_of_an_earlier_erasure(entries_per_run, after_sequence, sequence):
    history, seen_targets, expected = create_history(entries_per_run), set(), {}
    for index, erasures in enumerate(history[:sequence]):
        for erasure_id, targets in erasures.items():
            if index >= after_sequence and (repeated_count := len(seen_targets.intersection(targets))):
                expected[erasure_id] = repeated_count
            seen_targets.update(targets)
    index = create_index([[create_erasure(*item) for item in entry.items()] for entry in history], entries_per_run)
    assert expected
    assert count_repeated_tombstones(index, after_sequence, sequence) == expected


@pytest.mark.parametrize("entries_per_run", [1, 3])
def test_erasure_that_the_ledger_lists_twice_does_not_repeat_itself(entries_per_run):
    first, second = create_erasure("a" * 32, [("u0", None)]), create_erasure("b" * 32, [("u0", None), ("u1", None)])
    index = create_index([[first], [second], [first, second]], entries_per_run)
    assert count_repeated_tombstones(index, 0, 3) == {second.id: 1}
