"""A recovery changes nothing that was reported of a purged erasure, and no receipt states a count that it has lost."""

from dataclasses import replace as replace_fields

import pytest
from msgspec.structs import replace

from expunge.api import create_erasure_info
from expunge.control import restore, rollback
from expunge.control.machine import ControlMachine
from expunge.control.restore_plan import DiskEvidence, LedgerContents, plan_restore
from expunge.formats import (
    EPOCH_SHIFT,
    TOMBSTONE_BYTES,
    ErasureDetails,
    ErasureStatus,
    LedgerEntry,
    LedgerErasure,
    LedgerHead,
    ShardResult,
)
from expunge.privacy.receipts import ErasureOutcome
from expunge.storage.ledger import compute_erasure_rank
from tests.control.test_restore_plan import OLD
from tests.support.control import TICK_SECONDS, ControlDriver

FIRST_NUMBER = (1 << EPOCH_SHIFT) + 1
ERASURE = LedgerErasure("erasure", 0, bytes(TOMBSTONE_BYTES), bytes(2))
ENTRY, HEAD = LedgerEntry(1, 1, b"", 1, b"", [ERASURE]), LedgerHead(1, b"digest")


def create_result(matched_count):
    return ShardResult(ERASURE.id, 0, matched_count, matched_count.to_bytes(4, "little"), int(not matched_count), b"m")


def retrain_without_matches(driver, state):
    """Lead from `state`, in which no record of ERASURE remains, and return its receipt once it is retrained."""
    driver.stored = state
    driver.replace_leader()
    for _ in range(20):
        reports = map(driver.create_result, driver.list_jobs())
        driver.run_iteration(*(replace(report, results=(create_result(0),)) for report in reports))
        driver.advance_time(TICK_SECONDS)
    assert driver.get_state(ERASURE.id) == "retrained"
    return ErasureOutcome(ERASURE, driver.machine.erasures.get_details(ERASURE.id), b"").describe_request()


def test_erasure_is_purged_only_once_the_archive_has_its_final_record():
    driver = ControlDriver()
    erasure_id = driver.erase(0)
    machine = driver.machine
    machine.archive.is_enabled = True
    machine.archive.record_write(sequence=1, version=FIRST_NUMBER)
    for _ in range(10):
        driver.finish_jobs()
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "retrained"
    (archived,) = machine.purge.unarchived.values()
    machine.purge.record_archived_erasures([archived])
    driver.advance_time(TICK_SECONDS)
    assert driver.get_state(erasure_id) == "purged" and machine.erasures.get_details(erasure_id) == archived


@pytest.mark.parametrize(("is_finished", "expected_count"), [(True, 3), (False, None)])
def test_rollback_to_before_the_ingest_does_not_report_that_nothing_matched(is_finished, expected_count):
    driver = ControlDriver()
    finished = ErasureDetails(ErasureStatus(ERASURE.id, 1, 1, 0, 5, 1, 2, 3, matched_records=3), [create_result(3)])
    lost = rollback.LostHistory([ENTRY], HEAD, {ERASURE.id: finished} if is_finished else {})
    state = rollback.create_recovery_commit(driver.stored, driver.config, lost, FIRST_NUMBER).state
    receipt = retrain_without_matches(driver, state)
    assert (receipt.matched_records, receipt.shards[0].matched_records) == (expected_count, expected_count)


@pytest.mark.parametrize("is_counted", [False, True])
def test_restore_marks_the_counts_that_were_lost_with_the_metadata(is_counted):
    state = restore.RestoredState(FIRST_NUMBER, HEAD, 0)
    state.add_erasures([ENTRY], set(), {}, [create_result(0)], [ERASURE.id] * is_counted)
    machine = ControlMachine(ControlDriver().config, state.take_changes().state, FIRST_NUMBER + 1, 0, 0)
    info = create_erasure_info(replace(machine.erasures.get_details(ERASURE.id).status, retrained_at=1))
    assert (info.matched_records, info.unmatched_count) == ((0, 0) if is_counted else (None, None))


@pytest.mark.parametrize("step", [1, -1])
def test_restore_keeps_the_later_of_two_purges(step):
    (first,) = OLD.erasures
    second = replace(first, status=replace(first.status, retrained_at=8, purged_at=9))
    copies = [LedgerContents(erasures=[details]) for details in (first, second)][::step]
    plan = plan_restore(OLD, copies, DiskEvidence(1), accepts_lost_ledger=False)
    assert list(plan.erasures.values()) == [second]


def test_rollback_to_between_the_retrain_and_the_acknowledgment_keeps_the_counts():
    driver = ControlDriver()
    driver.writes_watermarks = False
    driver.run_iteration(entry=ENTRY)
    for _ in range(10):
        driver.finish_jobs()
    assert driver.get_state(ERASURE.id) == "queued" and not driver.machine.erasures.untrained_shards
    finished = ErasureDetails(ErasureStatus(ERASURE.id, 1, 1, 0, 5, 1, 2, 3, matched_records=3), [create_result(3)])
    lost = rollback.LostHistory([], driver.machine.header.ledger_head, {ERASURE.id: finished})
    state = rollback.create_recovery_commit(driver.stored, driver.config, lost, FIRST_NUMBER).state
    driver.stored = state
    driver.replace_leader()
    status = driver.machine.erasures.get_details(ERASURE.id).status
    assert (status.get_state(), status.matched_records) == ("retrained", 3)


@pytest.mark.parametrize("is_ledger_rolled_back", [False, True])
def test_restore_reopens_the_purges_that_follow_a_snapshot_of_every_disk(is_ledger_rolled_back):
    (purged,) = OLD.erasures
    nodes = LedgerContents() if is_ledger_rolled_back else replace_fields(OLD, erasures=[])
    plan = plan_restore(nodes, [OLD], DiskEvidence(1), accepts_lost_ledger=False)
    plan.reopen_erasures(plan.find_rolled_back_ids(nodes, restore.OldState(1, manifest_keys=["manifest"])))
    status = plan.erasures[purged.status.id].status
    assert status.get_state() == ("retrained" if is_ledger_rolled_back else "purged")
    # The ledger must prefer the record of the second purge to that of the first.
    ranks = compute_erasure_rank(replace(status, purged_at=9)), compute_erasure_rank(purged.status)
    assert (ranks[0] > ranks[1]) == is_ledger_rolled_back


def test_restore_adds_no_result_to_a_retrained_erasure():
    known = ErasureDetails(ErasureStatus(ERASURE.id, 1, 1, 0, 5, 1, 2, matched_records=3), [create_result(3)])
    state = restore.RestoredState(FIRST_NUMBER, HEAD, 0)
    state.add_erasures([ENTRY], set(), {ERASURE.id: known}, [replace(create_result(3), shard_index=-1)], [])
    assert restore.load_erasures(state.take_changes().state) == [known]


@pytest.mark.parametrize(
    ("has_archive", "commit_number", "is_revoked"),
    [(True, 1000, False), (False, 1000, True), (True, FIRST_NUMBER, True)],
)
def test_snapshot_between_an_append_and_its_commit_revokes_nothing(has_archive, commit_number, is_revoked):
    nodes = LedgerContents(OLD.entries, commit_number, has_archive=has_archive)
    plan = plan_restore(nodes, [OLD], DiskEvidence(1), accepts_lost_ledger=False)
    assert bool(plan.revoked_statuses) == is_revoked
