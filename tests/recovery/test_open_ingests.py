"""What an automatic recovery leaves unread of the ingests that were open in the old state."""

import dataclasses

import pytest

from expunge.control.state import BatchRecord
from expunge.formats import BATCH_GROUP, Batch, BatchObject, ObjectReference, create_object_key
from expunge.protocol import OpenIngest
from expunge.recovery.plan import plan_recovery
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence


@pytest.mark.xfail(reason="journal/bug-sweep-late-node-keeps-recovered-batch.md", raises=AssertionError, strict=True)
def test_committed_batch_is_not_unread_on_an_absent_disk():
    driver = ControlDriver()
    driver.run_iteration(OpenIngest())
    evidence = collect_evidence(driver, has_unread_archive=True)
    (attempt_id,) = evidence.metadata.header.open_ingest_ids
    reference = ObjectReference(create_object_key(BATCH_GROUP, attempt_id, "batch"), 1, b"")
    record = BatchRecord(Batch(0, BatchObject(reference, 0, b"")), 0, bytes(2), is_bulk=False)
    inventory = dataclasses.replace(evidence.inventory, open_batches={"present-disk": [record]})
    unread_data = plan_recovery(dataclasses.replace(evidence, inventory=inventory)).unread_data
    assert not any(attempt_id in item for item in unread_data.list_attempt_ranges("absent-disk"))
