"""What an automatic recovery leaves unread of the ingests that were open in the old state."""

import dataclasses

from expunge.control.state.entities import BatchRecord
from expunge.formats import BATCH_GROUP, Batch, BatchObject, ObjectReference, create_object_key
from expunge.protocol import OpenIngest, SweepView
from expunge.recovery.history import get_attempt_id
from expunge.recovery.plan import plan_recovery
from expunge.services.store.references import References
from expunge.services.store.sweep_guard import SweepGuard
from expunge.storage.objects.partial_copies import get_partial_copy_key
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence


def recover_open_ingest(batch_name):
    """Return the key of the batch that one disk has of an open ingest, and the unread data after the recovery."""
    driver = ControlDriver()
    driver.run_iteration(OpenIngest())
    evidence = collect_evidence(driver, has_unread_archive=True)
    (attempt_id,) = evidence.metadata.header.open_ingest_ids
    reference = ObjectReference(create_object_key(BATCH_GROUP, attempt_id, batch_name), 1, b"")
    record = BatchRecord(Batch(0, BatchObject(reference, 0, b"")), 0, bytes(2), is_bulk=False)
    inventory = dataclasses.replace(evidence.inventory, open_batches={"present-disk": [record]})
    return reference.key, plan_recovery(dataclasses.replace(evidence, inventory=inventory)).unread_data


def create_guard(unread_data):
    """Return the guard of a store that the recovery has not read, and that starts after the batch's compaction."""
    references = References()
    references.apply_view(SweepView(1, 1, 2**50, [], [], [], [], unread_data))
    return SweepGuard(references, "absent-disk", [])


def test_committed_batch_is_not_unread_on_an_absent_disk():
    key, unread_data = recover_open_ingest("batch")
    assert not any(get_attempt_id(key) in item for item in unread_data.list_attempt_ranges("absent-disk"))
    assert not any(map(create_guard(unread_data).is_unread, [key, get_partial_copy_key(key)]))


def test_batch_from_a_partial_copy_is_not_unread_and_the_other_copies_of_its_ingest_are():
    key, unread_data = recover_open_ingest("batch-present-disk")
    guard, whole_key = create_guard(unread_data), key.removesuffix("-present-disk")
    assert not guard.is_unread(key)
    assert guard.is_unread(whole_key) and guard.is_unread(get_partial_copy_key(whole_key))
