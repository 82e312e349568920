"""A deadline that passes during the copy of an acknowledgment stays a miss through every recovery."""

import pytest
from msgspec.structs import replace

from expunge.recovery.evidence import LedgerContents, OldState
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.storage.ledger.client import _merge_items, paginate_erasures
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence, plan_restore


def start_acknowledgment():
    """Return a driver, and the record whose copy has been written without a confirmation."""
    driver = ControlDriver()
    driver.copies_records = False
    erasure_id = driver.erase(0)
    (driver.copied_records[erasure_id],) = driver.machine.erasures.list_uncopied_records(2)
    return driver, driver.copied_records[erasure_id]


def finish_acknowledgment(driver, erasure_id, delay_seconds):
    driver.copies_records = True
    driver.advance_time(delay_seconds)
    return driver.machine.erasures.get_details(erasure_id).status


@pytest.mark.parametrize("delay_seconds", range(901, 909))
def test_ledger_keeps_a_reported_miss_whichever_record_has_the_higher_checksum(delay_seconds):
    driver, first_copy = start_acknowledgment()
    reported = finish_acknowledgment(driver, first_copy.status.id, delay_seconds)
    assert reported.late_acknowledged_at == driver.now
    ledger = LedgerContents()
    LedgerCopies(b"").add_items(ledger, _merge_items(paginate_erasures([first_copy, *driver.copied_records.values()])))
    evidence = collect_evidence(driver, metadata=OldState(driver.config, {}, 0))
    evidence.nodes.erasures = ledger.erasures
    assert plan_restore(evidence)[1].erasures.erasures[reported.id].status.late_acknowledged_at == driver.now


@pytest.mark.parametrize("delay_seconds", [1, 901])
@pytest.mark.parametrize("is_reported", [False, True])
def test_restore_adds_a_miss_only_for_an_unreported_acknowledgment_after_its_deadline(is_reported, delay_seconds):
    driver, first_copy = start_acknowledgment()
    if is_reported:
        finish_acknowledgment(driver, first_copy.status.id, 0)
    evidence, plan = plan_restore(collect_evidence(driver, unix_time=driver.now + delay_seconds))
    expected_time = evidence.unix_time if delay_seconds > 900 and not is_reported else None
    expected = replace(first_copy.status, late_acknowledged_at=expected_time)
    assert plan.erasures.erasures[expected.id].status == expected


def test_snapshot_with_the_last_version_takes_the_archived_miss():
    driver, first_copy = start_acknowledgment()
    snapshot = driver.stored
    reported = finish_acknowledgment(driver, first_copy.status.id, 901)
    driver.stored, driver.copies_records = snapshot, False
    driver.replace_leader()
    driver.machine.erasures.adopt_archived_times([driver.copied_records[reported.id].status])
    assert finish_acknowledgment(driver, reported.id, 100) == reported
