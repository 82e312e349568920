"""I9: merging copies of the ledger loses no erasure."""

import random

import pytest

from expunge.errors import InvariantError
from expunge.formats import TOMBSTONE_BYTES, LedgerEntry, LedgerErasure, LedgerHead
from expunge.recovery.ledger_merge import compute_head, find_missing_sequence, merge_entries

MERGE_COMMIT_NUMBER = 1000


def append_entries(entries, parent, first_commit_number, erasure_ids):
    """Add one entry for each of `erasure_ids` after `parent`, and return their heads."""
    heads = [parent]
    for commit_number, erasure_id in enumerate(erasure_ids, first_commit_number):
        erasures = [LedgerErasure(erasure_id, 0, bytes(TOMBSTONE_BYTES), bytes(2))]
        entry = LedgerEntry(1, heads[-1].sequence + 1, heads[-1].digest, commit_number, b"", erasures)
        heads.append(compute_head(entry))
        entries[heads[-1]] = entry
    return heads[1:]


def join_erasure_ids(entries):
    return "".join(erasure.id for entry in entries for erasure in entry.erasures)


def test_latest_branch_keeps_its_sequences_and_the_other_is_appended():
    entries = {}
    first, _, old_head = append_entries(entries, LedgerHead(), 1, "abc")
    *_, new_head = append_entries(entries, first, 10, "dc")
    merged = merge_entries(entries, MERGE_COMMIT_NUMBER)
    assert (join_erasure_ids(merged.chain.values()), join_erasure_ids(merged.new_entries)) == ("adcb", "b")
    assert merged.has_head(new_head) and not merged.has_head(old_head)
    assert join_erasure_ids(merge_entries(entries, MERGE_COMMIT_NUMBER, old_head).chain.values()) == "abcd"


def test_gap_is_reported_until_a_merge_has_accepted_it():
    entries = {}
    _, second, _, last = append_entries(entries, LedgerHead(), 1, "abcd")
    assert find_missing_sequence(entries, [LedgerHead(), last]) is None
    assert find_missing_sequence(entries, [LedgerHead(4, b"another history")]) == 4
    del entries[second]
    assert find_missing_sequence(entries, []) == find_missing_sequence(entries, entries.keys()) == 2
    with pytest.raises(InvariantError):
        merge_entries(entries, MERGE_COMMIT_NUMBER, last)
    merged = merge_entries(entries, MERGE_COMMIT_NUMBER)
    assert join_erasure_ids(merged.chain.values()) == "acd"
    assert find_missing_sequence(entries | merged.chain, [merged.head]) is None


@pytest.mark.parametrize("seed", range(50))
def test_any_forks_and_gaps_merge_into_one_stable_chain(seed):
    generator, entries = random.Random(seed), {}
    for index in range(generator.randrange(6)):
        parent = generator.choice([LedgerHead(), *entries])
        append_entries(entries, parent, 10 * index, [chr(ord("a") + 4 * index + offset) for offset in range(4)])
    entries = {head: entry for head, entry in entries.items() if generator.random() < 0.85}
    merged = merge_entries(entries, MERGE_COMMIT_NUMBER)
    assert sorted(join_erasure_ids(merged.chain.values())) == sorted(join_erasure_ids(entries.values()))
    parent = LedgerHead()
    for head, entry in merged.chain.items():
        assert (entry.sequence, entry.parent_digest, head) == (parent.sequence + 1, parent.digest, compute_head(entry))
        parent = head
    repeated = merge_entries(entries | merged.chain, 2 * MERGE_COMMIT_NUMBER)
    assert (repeated.head, repeated.new_entries) == (merged.head, [])
