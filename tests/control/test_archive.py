"""What waits for the ledger archive, as explicit event sequences."""

import pytest

from expunge.control import events
from expunge.control.archive_progress import MAX_ACKNOWLEDGMENT_DELAY_SECONDS
from expunge.control.archive_writer import WRITE_INTERVAL_SECONDS
from expunge.control.status import create_status
from tests.control.test_leader import ScriptedDriver


def run_iteration(driver):
    driver.send_event(events.Tick())
    if any(isinstance(command, events.Commit) for command in driver.commands):
        driver.finish_commit()
    while watermarks := driver.take_commands(events.WriteWatermark):
        driver.send_event(events.WatermarkWritten(watermarks[0].commit_number))


def confirm_append(driver, append):
    driver.send_event(events.ArchiveUpdated(append, append.head.sequence, append.version))


def list_problem_codes(driver):
    return [problem.code for problem in create_status(driver.machine, "node-0", 0).problems]


@pytest.fixture
def driver():
    """A leader that has committed one erasure, and whose append of it to the archive is in progress."""
    driver = ScriptedDriver(has_archive=True)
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
    assert driver.get_erasure_state() == "acknowledged"


def test_acknowledgment_stops_waiting_after_the_timeout_and_the_health_degrades(driver):
    run_iteration(driver)
    assert "archive_lagging" not in list_problem_codes(driver)
    driver.now += MAX_ACKNOWLEDGMENT_DELAY_SECONDS
    run_iteration(driver)
    assert driver.get_erasure_state() == "acknowledged"
    assert "archive_lagging" in list_problem_codes(driver)

    (append,) = driver.take_commands(events.AppendToArchive)
    driver.send_event(events.ArchiveCommandFailed(append, "the directory did not answer"))
    driver.now += WRITE_INTERVAL_SECONDS
    run_iteration(driver)
    assert driver.take_commands(events.AppendToArchive) == [append]
    confirm_append(driver, append)
    assert "archive_lagging" not in list_problem_codes(driver)
