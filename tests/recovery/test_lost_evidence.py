"""What a restore loses together with the metadata store, or with every ledger."""

import dataclasses

import pytest

from expunge.recovery.evidence import Inventory, LedgerContents, OldState
from tests.recovery.test_erasures import ENTRY, ERASURE, HEAD
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence, create_backup, plan_restore


def restore_status_without_metadata(driver, erasure_id):
    _, plan = plan_restore(collect_evidence(driver, metadata=OldState(driver.config, {}, 0)))
    return plan.erasures.erasures[erasure_id].status


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-restore-twice-repeats-versions.md")
def test_second_restore_of_one_backup_without_an_archive_has_later_versions():
    driver = ControlDriver()
    evidence = collect_evidence(
        driver,
        nodes=LedgerContents(),
        metadata=OldState(driver.config, {}, 0),
        inventory=Inventory(),
        backup=dataclasses.replace(create_backup(driver), is_known=False),
    )
    first, second = (
        plan_restore(dataclasses.replace(evidence, unix_time=unix_time), accepts_lost_ledger=True)[1]
        for unix_time in (1.8e9, 1.8e9 + 86400)
    )
    assert second.first_number > first.first_number


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-restore-purge-without-an-archive.md")
def test_purged_erasure_keeps_its_times_without_an_archive():
    driver = ControlDriver()
    erasure_id = driver.erase(0)
    for _ in range(10):
        driver.finish_jobs()
    driver.sweep_nodes()
    reported = driver.machine.erasures.get_details(erasure_id).status
    assert reported.purged_at is None or restore_status_without_metadata(driver, erasure_id) == reported


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-restore-loses-requested-at.md")
def test_unpurged_erasure_keeps_requested_at():
    driver = ControlDriver()
    driver.entries[HEAD] = ENTRY
    driver.machine.admit_entry(ENTRY, HEAD, {ERASURE.id: 1.0})
    driver.run_iteration()
    assert restore_status_without_metadata(driver, ERASURE.id).requested_at == 1.0
