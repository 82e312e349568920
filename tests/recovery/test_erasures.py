"""A recovery changes nothing that was reported of a purged erasure, and no receipt states a count that it has lost."""

import dataclasses

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from expunge.api import create_erasure_info
from expunge.control.state.entities import UNREAD_DATA_KEY
from expunge.formats import (
    EPOCH_SHIFT,
    TOMBSTONE_BYTES,
    ErasureDetails,
    ErasureStatus,
    LedgerEntry,
    LedgerErasure,
    ShardResult,
)
from expunge.privacy.receipts import ErasureOutcome
from expunge.protocol import OpenIngest, UnreadData
from expunge.recovery.evidence import Inventory, LedgerContents, OldState
from expunge.recovery.ledger_merge import compute_head
from expunge.recovery.plan import plan_recovery
from expunge.storage.ledger.client import compute_erasure_rank
from tests.recovery.test_history import OLD, create_plan
from tests.support.control import TICK_SECONDS, ControlDriver
from tests.support.recovery import collect_evidence, create_archive, create_backup, execute_plan, plan_restore

FIRST_NUMBER = (1 << EPOCH_SHIFT) + 1
ERASURE = LedgerErasure("erasure", 0, bytes(TOMBSTONE_BYTES), bytes(2))
ENTRY = LedgerEntry(1, 1, b"", 1000, b"", [ERASURE])
HEAD = compute_head(ENTRY)


def create_result(matched_count):
    return ShardResult(ERASURE.id, 0, matched_count, matched_count.to_bytes(4, "little"), int(not matched_count), b"m")


def create_purged_details(matched_count):
    status = ErasureStatus(ERASURE.id, 1, 1, 0, 5, 1, 2, 3, matched_records=matched_count)
    return ErasureDetails(status, [create_result(matched_count)])


def create_later_archive(erasures):
    return create_archive(LedgerContents({HEAD: ENTRY}, 1000, HEAD, erasures))


def retrain_without_matches(driver):
    """No record of ERASURE remains. Return its receipt once it is retrained."""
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
    driver.set_archived_position(sequence=1, version=FIRST_NUMBER)
    for _ in range(10):
        driver.finish_jobs()
    driver.copies_records = False
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "retrained"
    (archived,) = machine.erasures.list_uncopied_records(2)
    machine.erasures.confirm_copies([archived])
    driver.advance_time(TICK_SECONDS)
    assert driver.get_state(erasure_id) == "purged" and machine.erasures.get_details(erasure_id) == archived


@pytest.mark.parametrize(("is_finished", "expected_count"), [(True, 3), (False, None)])
def test_rollback_to_before_the_ingest_does_not_report_that_nothing_matched(is_finished, expected_count):
    driver = ControlDriver()
    execute_plan(
        driver, collect_evidence(driver, archives=[create_later_archive([create_purged_details(3)] * is_finished)])
    )
    assert driver.list_dropped_shards() == [0]
    receipt = retrain_without_matches(driver)
    assert (receipt.matched_records, receipt.shards[0].matched_records) == (expected_count, expected_count)


@pytest.mark.parametrize("has_metadata", [False, True])
def test_restore_acknowledges_nothing_and_marks_the_counts_that_were_lost_with_the_metadata(has_metadata):
    driver = ControlDriver()
    driver.writes_watermarks = False
    driver.run_iteration(entry=ENTRY)
    evidence = collect_evidence(driver, **({} if has_metadata else {"metadata": OldState(driver.config, {}, 0)}))
    execute_plan(driver, plan_restore(evidence, results=[create_result(0)])[0])
    assert driver.get_state(ERASURE.id) == "queued"
    driver.writes_watermarks = True
    driver.advance_time(TICK_SECONDS)
    info = create_erasure_info(replace(driver.machine.erasures.get_details(ERASURE.id).status, retrained_at=1))
    assert info.first_clean_version == FIRST_NUMBER
    assert (info.matched_records, info.unmatched_count) == ((0, 0) if has_metadata else (None, None))


@pytest.mark.parametrize("step", [1, -1])
def test_restore_keeps_the_later_of_two_purges(step):
    (first,) = OLD.erasures
    second = replace(first, status=replace(first.status, retrained_at=8, purged_at=9))
    copies = [LedgerContents(erasures=[details]) for details in (first, second)][::step]
    assert list(create_plan(OLD, copies).erasures.erasures.values()) == [second]


def test_rollback_to_between_the_retrain_and_the_acknowledgment_keeps_the_counts():
    driver = ControlDriver()
    driver.writes_watermarks = False
    driver.run_iteration(entry=ENTRY)
    for _ in range(10):
        driver.finish_jobs()
    assert driver.get_state(ERASURE.id) == "queued" and not driver.machine.erasures.untrained_shards
    execute_plan(driver, collect_evidence(driver, archives=[create_later_archive([create_purged_details(3)])]))
    status = driver.machine.erasures.get_details(ERASURE.id).status
    assert (status.get_state(), status.matched_records) == ("retrained", 3)


@pytest.mark.parametrize("is_ledger_rolled_back", [False, True])
def test_restore_reopens_the_purges_that_follow_a_snapshot_of_every_disk(is_ledger_rolled_back):
    purged = create_purged_details(3)
    evidence = collect_evidence(ControlDriver(), archives=[create_later_archive([purged])])
    if not is_ledger_rolled_back:
        evidence = dataclasses.replace(evidence, nodes=LedgerContents({HEAD: ENTRY}, 1001, HEAD))
    status = plan_restore(evidence)[1].erasures.erasures[ERASURE.id].status
    assert status.get_state() == ("retrained" if is_ledger_rolled_back else "purged")
    # The ledger must prefer the record of the second purge to that of the first.
    ranks = compute_erasure_rank(replace(status, purged_at=9)), compute_erasure_rank(purged.status)
    assert (ranks[0] > ranks[1]) == is_ledger_rolled_back


@pytest.mark.parametrize(("last_attempt_id", "expected_state"), [(0, "purged"), (1, "retrained")])
def test_start_without_records_reopens_a_purge_if_an_uncommitted_batch_may_exist(last_attempt_id, expected_state):
    driver = ControlDriver()
    driver.stored = {}
    driver.replace_leader()
    driver.run_iteration(OpenIngest())
    archives, inventory = [create_later_archive([create_purged_details(3)])], Inventory(last_attempt_id=last_attempt_id)
    plan = plan_recovery(collect_evidence(driver, archives=archives, inventory=inventory))
    assert (plan.refusal, plan.erasures.erasures[ERASURE.id].status.get_state()) == (None, expected_state)
    assert plan.find_finished_sequence() == (expected_state == "purged")


@pytest.mark.parametrize(("matched_count", "is_partial"), [(3, False), (0, True)])
def test_restore_changes_a_final_count_only_if_the_backup_has_more_records(matched_count, is_partial):
    driver, purged = ControlDriver(), create_purged_details(matched_count)
    nodes, metadata = LedgerContents({HEAD: ENTRY}, 1001, HEAD, [purged]), OldState(driver.config, {}, 0)
    evidence = collect_evidence(driver, nodes=nodes, metadata=metadata, backup=create_backup(driver))
    details = plan_restore(evidence, results=[create_result(3)])[1].erasures.erasures[ERASURE.id]
    assert (details != purged, details.status.has_partial_counts) == (is_partial, is_partial)
    assert details.results == purged.results


@pytest.mark.parametrize(
    ("has_archive", "commit_number", "is_revoked"),
    [(True, 1000, False), (False, 1000, True), (True, FIRST_NUMBER, True)],
)
def test_snapshot_between_an_append_and_its_commit_revokes_nothing(has_archive, commit_number, is_revoked):
    nodes = LedgerContents(OLD.entries, commit_number, has_archive=has_archive)
    assert bool(create_plan(nodes, [OLD]).erasures.revoked_statuses) == is_revoked


@pytest.mark.parametrize(("stored_ids", "expected_state"), [(set(), "purged"), ({ERASURE.id}, "retrained")])
def test_restore_without_ledger_and_metadata_reopens_only_purges_with_stored_records(stored_ids, expected_state):
    """The objects are in a bucket, or on a node outside the quorum."""
    driver, purged = ControlDriver(), create_purged_details(3)
    evidence = collect_evidence(
        driver,
        nodes=LedgerContents(),
        metadata=OldState(driver.config, {}, 0),
        archives=[create_later_archive([purged])],
        inventory=Inventory(last_attempt_id=1, erasure_ids=stored_ids),
    )
    details = plan_restore(evidence, accepts_lost_ledger=True)[1].erasures.erasures[ERASURE.id]
    assert (details.status.get_state(), details == purged) == (expected_state, expected_state == "purged")


@pytest.mark.parametrize("matched_count", [0, 2, 5])
@pytest.mark.parametrize("unread_count", [0, 2])
def test_merge_of_unread_records_invalidates_the_count_of_their_erasure(matched_count, unread_count):
    driver, purged = ControlDriver(), create_purged_details(matched_count)
    retrained = replace(purged, status=replace(purged.status, purged_at=None))
    stored = {UNREAD_DATA_KEY: msgpack.encode(UnreadData(FIRST_NUMBER, frozenset(), frozenset()))}
    nodes, metadata = LedgerContents({HEAD: ENTRY}, 1001, HEAD, [retrained]), OldState(driver.config, stored, 0)
    inventory = dataclasses.replace(collect_evidence(driver).inventory, disk_ids=frozenset({"returned"}))
    evidence = collect_evidence(driver, nodes=nodes, metadata=metadata, inventory=inventory)
    details = plan_restore(evidence, results=[create_result(unread_count)])[1].erasures.erasures[ERASURE.id]
    assert create_erasure_info(details.status).matched_records == (None if unread_count else matched_count)


def test_records_of_another_shard_do_not_hide_those_that_only_the_backup_has():
    driver, status = ControlDriver(), create_purged_details(5).status
    purged = ErasureDetails(status, [create_result(0), replace(create_result(5), shard_index=1)])
    nodes, metadata = LedgerContents({HEAD: ENTRY}, 1001, HEAD, [purged]), OldState(driver.config, {}, 0)
    evidence = collect_evidence(driver, nodes=nodes, metadata=metadata, backup=create_backup(driver))
    details = plan_restore(evidence, results=[create_result(3)])[1].erasures.erasures[ERASURE.id]
    assert details.status.has_partial_counts
