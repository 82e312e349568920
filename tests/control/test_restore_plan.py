"""I9: the epoch of a restore, the losses that it refuses, and the statuses that it revokes."""

import pytest

from expunge.control.restore import MAX_EPOCH, compute_epoch_start
from expunge.control.restore_plan import (
    SKIPPED_EPOCH_COUNT,
    DiskEvidence,
    LedgerContents,
    plan_restore,
    select_unread_data,
)
from expunge.errors import InvalidInputError
from expunge.formats import EPOCH_SHIFT, ErasureDetails, ErasureStatus, LedgerHead
from expunge.protocol import UnreadData
from tests.control.test_ledger_merge import append_entries, join_erasure_ids

EPOCH = 1 << EPOCH_SHIFT
USED_DISKS = DiskEvidence(last_attempt_id=1)


def purge_erasures(parent, first_commit_number, erasure_ids):
    """Return the ledger `parent` after one more purged erasure for each of `erasure_ids`."""
    entries = dict(parent.entries)
    heads = append_entries(entries, parent.head, first_commit_number, erasure_ids)
    erasures = [
        ErasureDetails(ErasureStatus(erasure_id, head.sequence, 1, 0, entries[head].commit_number, 1, 2, 3), [])
        for erasure_id, head in zip(erasure_ids, heads, strict=True)
    ]
    return LedgerContents(entries, first_commit_number + len(heads), heads[-1], parent.erasures + erasures)


OLD = purge_erasures(LedgerContents(), 10, "a")
NEW = purge_erasures(OLD, 20, "bc")
NEW_METADATA = LedgerContents({}, NEW.commit_number, NEW.head, NEW.erasures)


@pytest.mark.parametrize(
    ("nodes", "others", "disks"),
    [
        (OLD, [NEW_METADATA], USED_DISKS),
        (LedgerContents(OLD.entries, NEW.commit_number, NEW.head), [], USED_DISKS),
        (LedgerContents(OLD.entries | {NEW.head: NEW.entries[NEW.head]}), [], USED_DISKS),
        (OLD, [], DiskEvidence(1, {0: 2})),
        (purge_erasures(OLD, 30, "xy"), [NEW_METADATA], USED_DISKS),
    ],
    ids=["metadata", "watermark", "later entry", "manifest", "metadata of another branch"],
)
def test_any_evidence_of_a_lost_entry_is_refused_unless_a_copy_has_it(nodes, others, disks):
    with pytest.raises(InvalidInputError, match=r"gap: the entry with sequence [23] "):
        plan_restore(nodes, others, disks, accepts_lost_ledger=False)
    plan = plan_restore(nodes, [*others, NEW], disks, accepts_lost_ledger=False)
    assert set(join_erasure_ids(plan.ledger.chain.values())) >= set("abc") and plan.lost_erasure_ids == []


def test_purged_erasure_without_its_entry_is_revoked_and_reported():
    plan = plan_restore(LedgerContents(), [OLD, NEW_METADATA], DiskEvidence(), accepts_lost_ledger=True)
    assert (plan.find_finished_ids(), plan.lost_erasure_ids) == ({"a"}, ["b", "c"])
    assert {status.id for status in plan.revoked_statuses} == {"b", "c"}
    assert plan.epoch_start == (SKIPPED_EPOCH_COUNT + 1) * EPOCH


@pytest.mark.parametrize(
    ("nodes", "disks", "expected_chain", "expected_finished_ids"),
    [
        (OLD, USED_DISKS, "abc", "abc"),
        (LedgerContents(commit_number=500), DiskEvidence(), "abc", "abc"),
        (LedgerContents(OLD.entries, 500, OLD.head), USED_DISKS, "abc", "a"),
        (purge_erasures(OLD, 12, "x"), USED_DISKS, "axbc", "a"),
        (purge_erasures(OLD, 33 * EPOCH, "x"), USED_DISKS, "axbc", "ax"),
    ],
    ids=["old disks", "empty cluster", "ran without the entries", "fork in one epoch", "fork in a later epoch"],
)
def test_erasure_stays_finished_only_if_no_later_version_lacked_it(nodes, disks, expected_chain, expected_finished_ids):
    plan = plan_restore(nodes, [NEW], disks, accepts_lost_ledger=True)
    assert join_erasure_ids(plan.ledger.chain.values()) == expected_chain
    assert plan.find_finished_ids() == set(expected_finished_ids)
    assert plan.find_finished_sequence() == len(expected_finished_ids)
    assert {status.id for status in plan.revoked_statuses} == set(expected_chain) - set(expected_finished_ids)


def test_entry_of_a_deposed_leader_revokes_nothing():
    entries = dict(NEW.entries)
    append_entries(entries, LedgerHead(), 5, "x")
    nodes = LedgerContents(entries, NEW.commit_number, NEW.head, NEW.erasures)
    plan = plan_restore(nodes, [], USED_DISKS, accepts_lost_ledger=False)
    assert (join_erasure_ids(plan.ledger.chain.values()), plan.revoked_statuses) == ("abcx", [])


def test_revoked_status_does_not_return_from_an_old_backup():
    nodes = LedgerContents(NEW.entries, EPOCH, NEW.head, revocation_epochs={"c": 1})
    plan = plan_restore(nodes, [NEW], USED_DISKS, accepts_lost_ledger=False)
    assert (plan.find_finished_ids(), plan.erasures["c"].status.first_clean_version) == ({"a", "b"}, None)


def test_loss_that_an_earlier_restore_accepted_is_not_refused_again():
    nodes = LedgerContents(OLD.entries, 33 * EPOCH, OLD.head)
    plan = plan_restore(nodes, [NEW_METADATA], DiskEvidence(1, {0: 3}), accepts_lost_ledger=False)
    assert plan.epoch_start == 34 * EPOCH


def test_epoch_is_above_every_known_number_and_keeps_versions_below_2_to_the_53():
    assert plan_restore(OLD, [], DiskEvidence(2 * EPOCH + 1), accepts_lost_ledger=False).epoch_start == 3 * EPOCH
    with pytest.raises(InvalidInputError):
        compute_epoch_start([MAX_EPOCH * EPOCH])


def test_disk_stays_unread_until_a_restore_reads_it():
    first = UnreadData(EPOCH, frozenset("ab"), frozenset(["shard-0/1-segment-0"]))
    second = UnreadData(2 * EPOCH, frozenset("bc"), frozenset([f"shard-0/{EPOCH + 5}-segment-0"]))
    assert select_unread_data(None, first, has_all_committed_records=True) is None
    assert select_unread_data(first, second, has_all_committed_records=False) == second
    expected = UnreadData(EPOCH, frozenset("abc"), first.damaged_keys)
    assert select_unread_data(first, second, has_all_committed_records=True) == expected
