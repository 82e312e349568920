"""What waits for the ledger archive, as explicit event sequences."""

import math

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.control import events
from expunge.control.erasure.archive_progress import MAX_LAG_SECONDS
from expunge.control.leader.archive_writer import WRITE_INTERVAL_SECONDS, ArchiveWriter
from expunge.control.status.summary import create_status
from expunge.formats import BatchObject
from tests.control.leader.test_leader import ScriptedDriver
from tests.support.control import ControlDriver, create_reference


def run_iteration(driver, **tick_fields):
    driver.send_event(events.Tick(**tick_fields))
    if any(isinstance(command, events.Commit) for command in driver.commands):
        driver.finish_commit()
    while watermarks := driver.take_commands(events.WriteWatermark):
        driver.send_event(events.WatermarkWritten(watermarks[0].commit_number))


def confirm_append(driver, append):
    driver.send_event(events.ArchiveUpdated(append, append.head.sequence, append.version))


def check_acknowledgment_follows_its_record(driver):
    (write,) = driver.take_commands(events.ArchiveFinishedErasures)
    run_iteration(driver)
    assert driver.get_erasure_state() == "queued"
    driver.send_event(events.ArchiveUpdated(write, driver.machine.archive.sequence, driver.machine.archive.version))
    run_iteration(driver)
    assert driver.get_erasure_state() == "acknowledged"
    assert write.erasures == [driver.machine.erasures.get_details("erasure")]


def list_problem_codes(driver):
    return [problem.code for problem in create_status(driver.machine, "node-0", 0).problems]


@pytest.fixture
def driver():
    """A leader that has committed one erasure, and whose append of it to the archive is in progress."""
    driver = ScriptedDriver(held_archive_commands=events.ArchiveCommand)
    run_iteration(driver)
    confirm_append(driver, *driver.take_commands(events.AppendToArchive))
    driver.start_admission_commit(driver.submit_erasure("gateway"))
    assert not driver.take_commands(events.AppendToArchive), "an entry is archived only after its commit"
    driver.finish_commit()
    assert {events.AppendToArchive, events.WriteWatermark} <= set(map(type, driver.commands))
    return driver


def test_acknowledgment_waits_for_the_append(driver):
    for _ in range(3):
        run_iteration(driver)
    assert driver.get_erasure_state() == "queued"
    confirm_append(driver, *driver.take_commands(events.AppendToArchive))
    assert driver.leader.needs_iteration
    run_iteration(driver)
    check_acknowledgment_follows_its_record(driver)


def test_acknowledgment_outwaits_an_outage_and_the_health_degrades(driver):
    run_iteration(driver)
    assert "archive_lagging" not in list_problem_codes(driver)
    for elapsed_seconds in (MAX_LAG_SECONDS, 2 * driver.machine.config.erasure.deadline_seconds):
        driver.now += elapsed_seconds
        run_iteration(driver)
        assert driver.get_erasure_state() == "queued"
        assert "archive_lagging" in list_problem_codes(driver)
    # The erasure is enforced, so the grantors have no countdown for it.
    assert not driver.machine.erasures.unenforced and not driver.machine.erasures.list_requirements()

    (append,) = driver.take_commands(events.AppendToArchive)
    driver.send_event(events.ArchiveCommandFailed(append, "the directory did not answer"))
    driver.now += WRITE_INTERVAL_SECONDS
    run_iteration(driver)
    assert driver.take_commands(events.AppendToArchive) == [append]
    confirm_append(driver, append)
    assert "archive_lagging" not in list_problem_codes(driver)
    run_iteration(driver)
    check_acknowledgment_follows_its_record(driver)


def commit_ingest(driver):
    """Return the write of the change number, for which alone the reply to the ingest then waits."""
    driver.send_event(events.RequestReceived(protocol.OpenIngest(), "gateway"))
    run_iteration(driver)
    attempt_id = driver.take_commands(events.SendReply)[-1].result.attempt_id
    batch = BatchObject(create_reference(f"batches/{attempt_id}-batch"), 1, b"")
    driver.send_event(events.RequestReceived(protocol.CommitBatch(attempt_id, batch, {0: bytes(2)}, False), "gateway"))
    run_iteration(driver)
    run_iteration(driver)
    return driver.take_commands(events.WriteArchiveChangeNumber)


def test_ingest_is_acknowledged_only_once_the_archive_has_its_change_number():
    driver = ScriptedDriver(held_archive_commands=events.WriteArchiveChangeNumber)
    (write,) = commit_ingest(driver)
    assert write.change_number == driver.machine.header.change_number == 1
    assert not driver.take_commands(events.SendReply)
    driver.confirm_archive_write(write)
    assert driver.leader.needs_iteration
    run_iteration(driver)
    assert [reply.result for reply in driver.take_commands(events.SendReply)] == [1]


@pytest.mark.parametrize("is_stalled", [True, False], ids=["stalled", "failing"])
def test_ingest_continues_in_an_outage_that_the_health_reports(is_stalled):
    driver = ScriptedDriver(held_archive_commands=events.WriteArchiveChangeNumber)
    (write,) = commit_ingest(driver)
    if is_stalled:
        driver.now += MAX_LAG_SECONDS
    else:
        driver.send_event(events.ArchiveCommandFailed(write, "the directory did not answer"))
    run_iteration(driver)
    assert len(driver.take_commands(events.SendReply)) == 1 and "archive_lagging" in list_problem_codes(driver)
    commit_ingest(driver)
    assert len(driver.take_commands(events.SendReply)) == 1


def test_acknowledgment_waits_while_only_the_leader_sees_the_archive(driver):
    confirm_append(driver, *driver.take_commands(events.AppendToArchive))
    for _ in range(3):
        run_iteration(driver, is_archive_shared=False)
    assert driver.get_erasure_state() == "queued"
    run_iteration(driver)
    check_acknowledgment_follows_its_record(driver)


def test_only_a_purge_waits_for_members_that_are_slow_to_verify_the_archive(driver):
    confirm_append(driver, *driver.take_commands(events.AppendToArchive))
    erasures = driver.machine.erasures

    def write_records(is_archive_verified):
        for _ in range(3):
            run_iteration(driver, is_archive_verified=is_archive_verified)
            for write in driver.take_commands(events.ArchiveFinishedErasures):
                driver.send_event(events.ArchiveUpdated(write, 1, driver.machine.versions.header.version))
        return driver.get_erasure_state()

    assert write_records(is_archive_verified=False) == "acknowledged"
    erasure = erasures.unfinished["erasure"]
    erasure.record.status = replace(erasure.record.status, retrained_at=erasure.record.status.acknowledged_at)
    erasures.record_purge(erasure, 0)
    assert write_records(is_archive_verified=False) == "retrained"
    assert write_records(is_archive_verified=True) == "purged"


def test_retrained_record_waits_for_the_version_of_its_models_and_for_no_later_one():
    driver, commands = ControlDriver(), []
    erasure_id, machine = driver.erase(0), driver.machine
    writer = ArchiveWriter(machine, commands)
    writer.start_writes(driver.now)
    writer.handle_update(events.ArchiveUpdated(append := commands.pop(), append.head.sequence, append.version))
    driver.copies_records = False
    while driver.list_dropped_shards():
        driver.finish_jobs()
    retrained_version = machine.versions.header.version
    writer.start_writes(driver.now)
    assert [command.version for command in commands] == [retrained_version]
    version_write = commands.pop()
    driver.erase(1)
    assert machine.versions.header.version > retrained_version
    writer.handle_update(events.ArchiveUpdated(version_write, append.head.sequence, retrained_version))
    writer.start_writes(driver.now)
    (write,) = [command for command in commands if isinstance(command, events.ArchiveFinishedErasures)]
    assert [(item.status.id, item.status.get_state()) for item in write.erasures] == [(erasure_id, "retrained")]


def test_acknowledgment_waits_neither_for_another_record_nor_for_its_version():
    driver, commands = ControlDriver(), []
    retrained_id, machine = driver.erase(0), driver.machine
    writer = ArchiveWriter(machine, commands)
    writer.start_writes(driver.now)
    writer.handle_update(events.ArchiveUpdated(append := commands.pop(), append.head.sequence, append.version))
    driver.copies_records = False
    while driver.list_dropped_shards():
        driver.finish_jobs()
    for shard_index in (1, 2):
        # The fence is acknowledged as if the archive had it, and the writer then sees the archive's true position.
        driver.set_archived_position(math.inf, math.inf)
        erasure_id = driver.erase(shard_index)
        machine.archive.record_write(append.head.sequence, append.version)
        commands.clear()
        writer.start_writes(driver.now)
        (write,) = [command for command in commands if isinstance(command, events.ArchiveFinishedErasures)]
        assert [item.status.id for item in write.erasures] == [erasure_id]
    assert retrained_id in machine.erasures.uncopied
