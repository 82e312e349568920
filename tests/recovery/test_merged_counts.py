"""The counts of an erasure that was `retrained` with all its records stay final through later restores."""

import dataclasses

import pytest
from msgspec.structs import replace

from expunge.api import create_erasure_info
from expunge.recovery.evidence import Inventory, LedgerContents, OldState
from tests.control.erasure.test_unread_counts import create_restored_driver
from tests.recovery.test_erasures import ENTRY, ERASURE, HEAD, create_purged_details, create_result
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence, execute_plan, plan_restore


def restore_repeatedly(disk_id_sets, removed_count=2):
    """Return the count of an erasure of 2 records after a restore without the disk node-1, and one with each set."""
    driver, purged = ControlDriver(), create_purged_details(2)
    retrained = replace(purged, status=replace(purged.status, purged_at=None))
    evidence = collect_evidence(
        driver,
        nodes=LedgerContents({HEAD: ENTRY}, 1001, HEAD, [retrained]),
        metadata=OldState(driver.config, {}, 0),
        inventory=Inventory(last_attempt_id=1, disk_ids=frozenset({"node-0"})),
    )
    execute_plan(driver, plan_restore(evidence, results=[create_result(2)])[0])
    for disk_ids in disk_id_sets:
        evidence = collect_evidence(driver)
        readable_keys = evidence.inventory.readable_keys | {"shard-0/7-segment-0"}
        inventory = dataclasses.replace(evidence.inventory, disk_ids=frozenset(disk_ids), readable_keys=readable_keys)
        evidence = dataclasses.replace(evidence, inventory=inventory)
        plan = execute_plan(driver, plan_restore(evidence, results=[create_result(removed_count)])[0])
    return create_erasure_info(plan.erasures.erasures[ERASURE.id].status).matched_records


@pytest.mark.parametrize("absent_restore_count", [0, 1])
def test_merge_keeps_the_count_of_an_erasure_that_was_retrained_before_the_disk_was_absent(absent_restore_count):
    assert restore_repeatedly([*[{"node-0"}] * absent_restore_count, {"node-0", "node-1"}]) == 2


def test_merge_of_more_records_than_the_erasure_has_counted_invalidates_its_count():
    assert restore_repeatedly([{"node-0", "node-1"}], removed_count=3) is None


def test_erasure_that_ran_beside_unread_data_does_not_precede_it_after_a_restore():
    driver = create_restored_driver()
    erasure_id = driver.erase(0)
    execute_plan(driver, plan_restore(collect_evidence(driver))[0])
    assert not driver.machine.erasures.unfinished[erasure_id].record.precedes_unread_data
