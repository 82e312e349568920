# A test of the sweep guard waited for a copy that no store makes

The test timed out once on a busy machine, in a write after the restart of its stores. The stores were correct.

Status: fixed.

## Found by

A run of the test suite under load.

## How it showed

`put_objects` waited 30 s for the third copy of an object. Delaying one store's reply to the previous write by 1 s repeats that.

## Cause

A write returns with two copies, and the test waited only until the third file existed. If it stopped that store before the reply, the client
marked the store as failed, avoided it for a second, and wrote two copies of the next object. Repair adds a third only to a referenced object.

## Fix

The test writes to each store and awaits each reply.

## Cost

None.

## Tests

- `tests/services/store/test_sweep_guard.py::test_records_from_before_the_start_stay_while_a_manifest_of_any_group_is_unreadable`
