"""How a restore finds the ledger's chain and its epoch."""

import pytest

from expunge.control.restore import MAX_EPOCH, compute_epoch_start, find_chain
from expunge.errors import InvalidInputError
from expunge.format_versions import LEDGER_ENTRY_FORMAT
from expunge.formats import EPOCH_SHIFT, LedgerEntry, LedgerHead


def create_entries(*rows):
    """Each row is a sequence, a digest, the parent's digest and a commit number."""
    return {
        LedgerHead(sequence, digest): LedgerEntry(
            LEDGER_ENTRY_FORMAT.version, sequence, parent_digest, commit_number, b"", []
        )
        for sequence, digest, parent_digest, commit_number in rows
    }


def test_entry_of_a_deposed_leader_is_not_in_the_chain():
    entries = create_entries((1, b"a", b"", 5), (2, b"b", b"a", 9), (2, b"orphan", b"a", 7), (3, b"c", b"b", 12))
    assert [head.digest for head in find_chain(entries, [LedgerHead(), LedgerHead(2, b"b")])] == [b"", b"a", b"b", b"c"]


@pytest.mark.parametrize(
    ("rows", "required_head"),
    [
        ([(1, b"a", b"", 5), (3, b"c", b"b", 12)], LedgerHead()),
        ([(1, b"a", b"", 5), (2, b"orphan", b"a", 7), (3, b"c", b"b", 12)], LedgerHead()),
        ([(1, b"a", b"", 5)], LedgerHead(2, b"b")),
        ([(1, b"a", b"", 5), (2, b"orphan", b"a", 7)], LedgerHead(2, b"b")),
    ],
)
def test_missing_entry_is_refused(rows, required_head):
    with pytest.raises(InvalidInputError, match=r"gap: the entry with sequence [23] "):
        find_chain(create_entries(*rows), [required_head])


def test_epoch_is_above_every_known_number_and_keeps_versions_below_2_to_the_53():
    assert compute_epoch_start([7, (2 << EPOCH_SHIFT) + 1]) == 3 << EPOCH_SHIFT
    with pytest.raises(InvalidInputError):
        compute_epoch_start([MAX_EPOCH << EPOCH_SHIFT])
