"""What a restore loses together with the metadata store, or with every ledger."""

import dataclasses

import pytest
from msgspec.structs import replace

from expunge.config import NodeConfig
from expunge.control import events
from expunge.control.nodes.membership import MemberRecord
from expunge.control.state.skipped_attempts import add_skipped_attempts
from expunge.formats import EPOCH_SHIFT
from expunge.recovery.evidence import Inventory, LedgerContents, OldState
from tests.control.leader.test_leader import SUBMISSION, ScriptedDriver
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence, create_archive, create_backup, execute_plan, plan_restore


def restore_status_without_metadata(driver, erasure_id):
    _, plan = plan_restore(collect_evidence(driver, metadata=OldState(driver.config, {}, 0)))
    return plan.erasures.erasures[erasure_id].status


def test_second_restore_of_one_backup_follows_the_archive_of_a_restore_in_between():
    driver = ControlDriver()
    evidence = collect_evidence(
        driver,
        nodes=LedgerContents(),
        metadata=OldState(driver.config, {}, 0),
        inventory=Inventory(),
        backup=dataclasses.replace(create_backup(driver), is_known=False),
    )
    execute_plan(driver, plan_restore(evidence, accepts_lost_ledger=True)[0])
    _, between = plan_restore(collect_evidence(driver))
    archive = create_archive(LedgerContents(commit_number=between.history.epoch_start), version=between.first_number)
    _, second = plan_restore(dataclasses.replace(evidence, archives=[archive]), accepts_lost_ledger=True)
    assert second.history.epoch > between.history.epoch


def test_purged_erasure_keeps_its_times_without_an_archive():
    driver = ControlDriver()
    erasure_id = driver.erase(0)
    for _ in range(10):
        driver.finish_jobs()
    driver.sweep_nodes()
    reported = driver.machine.erasures.get_details(erasure_id).status
    assert reported.purged_at is not None and restore_status_without_metadata(driver, erasure_id) == reported


def test_unpurged_erasure_keeps_what_its_caller_stated():
    driver = ControlDriver()
    leader, (request,) = ScriptedDriver(), SUBMISSION.erasures
    submission = replace(
        SUBMISSION, erasures=[replace(request, requested_at=1.0, requested_by="portal", reference="T-1")]
    )
    leader.send_event(events.RequestReceived(submission, "gateway"))
    leader.send_event(events.FinishedErasuresRead(leader.take_commands(events.ReadFinishedErasures)[0].lookup_id, {}))
    driver.copies_records = False
    driver.run_iteration(entry=leader.take_commands(events.AppendEntry)[0].entry)
    status = restore_status_without_metadata(driver, request.id)
    assert (status.requested_at, status.requested_by, status.reference) == (1.0, "portal", "T-1")


def test_new_leader_copies_and_reports_the_time_that_its_predecessor_has_committed():
    driver = ControlDriver()
    driver.copies_records = False
    erasure_id = driver.erase(0)
    (first_copy,) = driver.machine.erasures.list_uncopied_records(2)
    driver.advance_time(1)
    driver.copies_records = True
    driver.replace_leader()
    assert driver.machine.erasures.get_details(erasure_id) == first_copy


def test_snapshot_with_the_last_version_takes_the_archived_times():
    driver = ControlDriver()
    driver.writes_watermarks = False
    erasure_id = driver.erase(0)
    for _ in range(10):
        driver.finish_jobs()
    assert driver.get_state(erasure_id) == "queued"
    snapshot, driver.writes_watermarks = driver.stored, True
    driver.advance_time(1)
    reported = driver.machine.erasures.get_details(erasure_id).status
    assert reported.get_state() == "retrained"
    driver.stored = snapshot
    driver.replace_leader()
    driver.machine.erasures.adopt_archived_times([reported])
    driver.advance_time(1)
    assert driver.machine.erasures.get_details(erasure_id).status == reported


@pytest.mark.parametrize(
    ("skipped_range", "attempt_id", "is_refused"),
    [
        ((1, 100), 5, True),
        ((200, (1 << EPOCH_SHIFT) + 5), (1 << EPOCH_SHIFT) + 5, True),
        (None, 5, True),
        ((1, 100), 101, False),
        ((1, 1 << EPOCH_SHIFT), 5, False),
    ],
    ids=["before the first id", "later epoch", "no issued id", "own object", "automatic recovery"],
)
def test_records_of_a_lost_ledger_need_consent_despite_a_new_archive(skipped_range, attempt_id, is_refused):
    inventory = Inventory(last_attempt_id=attempt_id, readable_keys={f"batches/{attempt_id}-batch"})
    evidence = collect_evidence(ControlDriver(), inventory=inventory)
    evidence = dataclasses.replace(evidence, archives=[create_archive(evidence.nodes, version=0)])
    evidence.metadata.unread_data = skipped_range and add_skipped_attempts(None, *skipped_range)
    evidence.metadata.header.reserved_attempt_id = skipped_range[1] + 1 if skipped_range else 0
    assert (plan_restore(evidence)[1].refusal is not None) == is_refused
    _, plan = plan_restore(evidence, accepts_lost_ledger=True)
    assert plan.refusal is None and (plan.record.report.erasures_unknown_since is not None) == is_refused


@pytest.mark.parametrize("is_metadata_lost", [False, True], ids=["rolled back", "lost"])
@pytest.mark.parametrize("archived_change_number", [1, 2], ids=["current archive", "archive ahead of the disks"])
def test_stores_show_the_records_of_a_lost_ledger(is_metadata_lost, archived_change_number):
    driver, copies = ControlDriver(), [add_skipped_attempts(None, 1, 100)]
    inventory = Inventory(last_attempt_id=5, readable_keys={"batches/5-batch"}, unread_data_copies=copies)
    evidence = collect_evidence(driver, inventory=inventory)
    nodes = dataclasses.replace(evidence.nodes, commit_number=evidence.metadata.commit_number + 1, change_number=1)
    evidence = dataclasses.replace(
        evidence,
        nodes=nodes,
        archives=[create_archive(nodes, change_number=archived_change_number)],
        metadata=OldState(driver.config, {}, 0) if is_metadata_lost else evidence.metadata,
    )
    assert plan_restore(evidence)[1].refusal


def test_later_archive_does_not_vouch_for_a_backup_whose_archive_is_lost():
    driver = ControlDriver()
    backup = dataclasses.replace(create_backup(driver), is_known=False, started_at=50)
    backup.ledger.has_archive = True
    evidence = collect_evidence(driver, backup=backup, has_unread_archive=True)
    evidence = dataclasses.replace(evidence, archives=[create_archive(evidence.nodes, change_number=9)])
    assert evidence.is_archive_ahead()
    _, plan = plan_restore(evidence, accepts_lost_ledger=True)
    assert plan.record.report.erasures_unknown_since.timestamp() == 50 and not plan.history.is_rollback_archived


@pytest.mark.parametrize(("surviving_ids", "is_reported"), [("de", True), ("cde", False)])
@pytest.mark.parametrize("has_backup", [False, True])
def test_loss_of_three_disks_without_the_metadata_is_reported(surviving_ids, is_reported, has_backup):
    driver = ControlDriver()
    evidence = collect_evidence(driver, metadata=OldState(driver.config, {}, 0))
    nodes = dataclasses.replace(evidence.nodes, change_number=1)
    disks = [MemberRecord(NodeConfig(name), name) for name in "abcde"] + [MemberRecord(NodeConfig("e"), "previous")]
    evidence = dataclasses.replace(
        evidence,
        nodes=nodes,
        archives=[dataclasses.replace(create_archive(nodes, change_number=1), disks=disks)],
        inventory=Inventory(last_attempt_id=1, readable_keys={"batches/1-batch"}, disk_ids=frozenset(surviving_ids)),
        backup=dataclasses.replace(create_backup(driver), started_at=50) if has_backup else None,
    )
    lost_since = plan_restore(evidence, accepts_lost_ledger=True)[1].record.report.changes_lost_since
    assert (lost_since and lost_since.timestamp()) == (50 * has_backup if is_reported else None)
