"""The counts of an erasure that was `retrained` with all its records stay final through later restores."""

import dataclasses

import pytest
from msgspec.structs import replace

from expunge.api import create_erasure_info
from expunge.recovery.evidence import Inventory, LedgerContents, OldState
from tests.recovery.test_erasures import ENTRY, ERASURE, HEAD, create_purged_details, create_result
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence, execute_plan, plan_restore

_LOST_COUNT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-restore-merge-drops-final-counts.md"
)


@pytest.mark.parametrize("is_disk_returned", [False, pytest.param(True, marks=_LOST_COUNT)])
def test_merge_keeps_the_count_of_an_erasure_that_was_retrained_before_the_disk_was_absent(is_disk_returned):
    driver, purged = ControlDriver(), create_purged_details(2)
    retrained = replace(purged, status=replace(purged.status, purged_at=None))
    evidence = collect_evidence(
        driver,
        nodes=LedgerContents({HEAD: ENTRY}, 1001, HEAD, [retrained]),
        metadata=OldState(driver.config, {}, 0),
        inventory=Inventory(last_attempt_id=1, disk_ids=frozenset({"present"})),
    )
    execute_plan(driver, plan_restore(evidence, results=[create_result(2)])[0])
    evidence = collect_evidence(driver)
    inventory = dataclasses.replace(
        evidence.inventory,
        disk_ids=frozenset({"present", "returned"} if is_disk_returned else {"present"}),
        readable_keys=evidence.inventory.readable_keys | {"shard-0/7-segment-0"},
    )
    plan = plan_restore(dataclasses.replace(evidence, inventory=inventory), results=[create_result(2)])[1]
    assert create_erasure_info(plan.erasures.erasures[ERASURE.id].status).matched_records == 2
