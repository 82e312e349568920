"""A rollback of the metadata is noticed after any confirmed change, and no leader reuses the ids of a lost history."""

import dataclasses

import pytest

from expunge import protocol
from expunge.config import ClusterConfig, Config, S3Config
from expunge.control import events
from expunge.control.machine import ControlMachine
from expunge.control.state.skipped_attempts import MAX_SKIPPED_RANGE_COUNT
from expunge.errors import NotLeaderError
from expunge.formats import EPOCH_SHIFT, BatchObject
from expunge.recovery.evidence import LedgerContents
from expunge.recovery.plan import plan_recovery
from tests.control.leader.test_leader import ScriptedDriver
from tests.support.control import NODES, ControlDriver, create_reference
from tests.support.recovery import collect_evidence, create_archive
from tests.support.system import SPECIFICATION


def report_attempt_id(driver, attempt_id):
    driver.run_iteration(protocol.PollSweep(NODES[0], NODES[0].name, last_attempt_id=attempt_id))


def open_attempt(driver):
    return driver.run_iteration(protocol.OpenIngest())[0].attempt_id


def is_unread(driver, attempt_id):
    driver.advance_time(2)
    unread = driver.machine.purge.view.unread_data
    return unread is not None and any(attempt_id in item for item in unread.list_attempt_ranges("disk"))


def test_later_objects_stay_unread_while_ids_advance_and_leaders_change():
    driver = ControlDriver()
    issued_id = open_attempt(driver)
    report_attempt_id(driver, issued_id)
    assert driver.machine.unread_data is None
    report_attempt_id(driver, issued_id + 2)
    driver.replace_leader()
    assert open_attempt(driver) == issued_id + 3
    assert [is_unread(driver, issued_id + offset) for offset in range(4)] == [False, True, True, False]


def test_objects_of_an_undone_restore_are_unread():
    driver, restored_id = ControlDriver(), (1 << EPOCH_SHIFT) + 1
    assert not is_unread(driver, restored_id)
    report_attempt_id(driver, restored_id)
    assert is_unread(driver, restored_id)


def test_disk_that_starts_late_after_a_rollback_with_the_archive_is_unread():
    driver = ControlDriver()
    driver.now = 1.8e9
    driver.replace_leader()
    issued_id, snapshot = open_attempt(driver), dict(driver.stored)
    lost_id = open_attempt(driver)
    driver.stored, driver.now = snapshot, driver.now + 10
    driver.replace_leader()
    new_id = open_attempt(driver)
    assert [is_unread(driver, attempt_id) for attempt_id in (issued_id, lost_id, new_id)] == [False, True, False]


@pytest.mark.parametrize("is_open_at_snapshot", [False, True])
def test_start_does_not_sweep_the_batch_of_an_ingest_that_ended_after_the_snapshot(is_open_at_snapshot):
    driver = ControlDriver()
    evidence = collect_evidence(driver)
    (attempt,) = driver.run_iteration(protocol.OpenIngest())
    if is_open_at_snapshot:
        evidence = collect_evidence(driver)
    driver.ingest_batch([0], attempt)
    archive = create_archive(LedgerContents(), change_number=driver.machine.header.change_number)
    inventory = dataclasses.replace(evidence.inventory, last_attempt_id=attempt.attempt_id)
    plan = plan_recovery(dataclasses.replace(evidence, archives=[archive], inventory=inventory))
    assert plan.refusal or any(attempt.attempt_id in item for item in plan.unread_data.list_attempt_ranges("disk"))


def test_old_ranges_are_dropped_only_once_every_store_has_confirmed_a_sweep():
    driver = ControlDriver()
    first_id = open_attempt(driver) + 1
    for offset in range(MAX_SKIPPED_RANGE_COUNT + 1):
        report_attempt_id(driver, first_id + offset)
    driver.replace_leader()
    driver.advance_time(2)
    driver.sweep_nodes(NODES[1:])
    assert is_unread(driver, first_id)
    driver.sweep_nodes()
    assert not is_unread(driver, first_id) and is_unread(driver, first_id + 1)


@pytest.mark.parametrize("is_watermark_written", [True, False])
@pytest.mark.parametrize(
    "change",
    [
        protocol.CommitBatch(1, BatchObject(create_reference("batches/1-batch"), 1, b""), {0: bytes(2)}, False),
        protocol.CreateEnsemble("second", SPECIFICATION, "1"),
    ],
    ids=["ingest", "ensemble"],
)
def test_change_is_confirmed_only_once_the_ledger_knows_its_commit(change, is_watermark_written):
    driver = ScriptedDriver()
    for request in (protocol.OpenIngest(), change):
        driver.take_commands(events.SendReply)
        for watermark in driver.take_commands(events.WriteWatermark):
            driver.send_event(events.WatermarkWritten(watermark.commit_number))
        driver.send_event(events.RequestReceived(request, "gateway"))
        driver.send_event(events.Tick())
        driver.finish_commit()
    assert not driver.take_commands(events.SendReply)
    (watermark,) = driver.take_commands(events.WriteWatermark)
    assert watermark.commit_number == driver.commit_number
    if is_watermark_written:
        driver.send_event(events.WatermarkWritten(watermark.commit_number))
        driver.send_event(events.Tick())
    (reply,) = driver.take_commands(events.SendReply) + driver.leader.end_term()
    assert isinstance(reply.result, NotLeaderError) != is_watermark_written


@pytest.mark.parametrize("s3", [S3Config("http://127.0.0.1:1", "bucket"), None], ids=["bucket", "replicated"])
def test_empty_state_with_a_new_archive_does_not_issue_the_ids_of_a_lost_cluster(s3):
    config, attempt_ids = Config(cluster=ClusterConfig(NODES, s3=s3)), []
    for unix_time in (1.8e9, 1.8e9 + 10):
        machine = ControlMachine(config, {}, 1, 0, unix_time)
        attempt_ids.append(machine.handle_request(protocol.OpenIngest()).attempt_id)
    lost_id, new_id = attempt_ids
    ranges = machine.unread_data.list_attempt_ranges(None if s3 else "disk") if machine.unread_data else []
    # A cluster of release 0.3.0 started with the id 1.
    assert [any(attempt_id in item for item in ranges) for attempt_id in (1, lost_id, new_id)] == [True, True, False]


def test_report_of_one_surviving_disk_does_not_expose_the_ids_of_another_to_the_next_leader():
    config = Config(cluster=ClusterConfig(NODES))
    machine = ControlMachine(config, {}, 1, 0, 1.8e9)
    machine.handle_request(protocol.PollSweep(NODES[0], NODES[0].name, last_attempt_id=5))
    machine = ControlMachine(config, machine.finish_iteration().state, 2, 0, 1.8e9)
    machine.handle_request(protocol.OpenIngest())
    assert any(6 in item for item in machine.unread_data.list_attempt_ranges("disk"))
