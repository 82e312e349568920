"""An import pauses for the compaction of its batches before the disks refuse them."""

import pytest

from expunge import protocol
from expunge.control import ingest
from expunge.errors import OverloadedError
from tests.support.control import NODES, TICK_SECONDS, ControlDriver


def report_space(driver, short_count):
    for index, node in enumerate(NODES):
        position = driver.machine.leader_term, driver.machine.purge.round
        driver.run_iteration(protocol.PollSweep(node, node.name, *position, needs_compaction=index < short_count))


def is_refused(driver, is_bulk=True):
    try:
        (attempt,) = driver.run_iteration(protocol.OpenIngest(is_bulk))
    except OverloadedError:
        return True
    driver.run_iteration(protocol.CommitBatch(attempt.attempt_id, None, {}, is_bulk))
    return False


def list_job_kinds(driver):
    driver.advance_time(TICK_SECONDS)
    return [job.kind for job in driver.list_jobs()]


@pytest.fixture
def driver():
    driver = ControlDriver(shard_count=8, trainer_count=8)
    driver.sweep_nodes()
    return driver


def test_import_waits_while_every_slot_compacts_and_live_records_do_not(driver):
    driver.ingest_batch(range(8), is_bulk=True)
    report_space(driver, 1)
    assert not is_refused(driver)
    assert list_job_kinds(driver) == []

    report_space(driver, 2)
    assert (is_refused(driver), is_refused(driver, is_bulk=False)) == (True, False)
    assert list_job_kinds(driver) == ["rewrite"] * 8
    driver.run_iteration(*map(driver.create_result, driver.list_jobs()))
    assert not driver.machine.ingest.batches

    # The stores have yet to delete the batches. No shard trains meanwhile, because the import has not ended.
    for _ in range(3):
        driver.advance_time(1)
        report_space(driver, 2)
        assert is_refused(driver)
        assert list_job_kinds(driver) == []
    report_space(driver, 0)
    assert not is_refused(driver)


def test_late_batch_starts_no_second_compaction_before_the_stores_could_delete_the_first(driver):
    driver.ingest_batch(range(8), is_bulk=True)
    (late_attempt,) = driver.run_iteration(protocol.OpenIngest(is_bulk=True))
    report_space(driver, 3)
    assert is_refused(driver)
    assert list_job_kinds(driver) == ["rewrite"] * 8
    driver.ingest_batch(range(8), late_attempt, is_bulk=True)
    driver.run_iteration(*map(driver.create_result, driver.list_jobs()))
    job_counts = []
    for _ in range(ingest.BATCH_DELETION_SECONDS + 1):
        report_space(driver, 3)
        assert is_refused(driver)
        job_counts.append(len(list_job_kinds(driver)))
        driver.advance_time(1)
    assert (set(job_counts[:-2]), job_counts[-1]) == ({0}, 8)


def test_stores_decide_where_the_import_has_no_batch_to_compact(driver):
    driver.ingest_batch(range(8))
    report_space(driver, 3)
    assert not is_refused(driver)


def test_batches_of_an_import_are_compacted_only_near_the_limit(driver, monkeypatch):
    monkeypatch.setattr(ingest, "MAX_UNCOMPACTED_BATCHES", 32)
    for _ in range(27):
        driver.ingest_batch(range(8), is_bulk=True)
    assert "rewrite" not in list_job_kinds(driver)
    driver.ingest_batch(range(8), is_bulk=True)
    assert "rewrite" in list_job_kinds(driver)
