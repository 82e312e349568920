# A recent copy of an etcd member's disk keeps its identity

If a node stops while it advances its start counter, a copy of its disk from the last second is taken for the current one. That member may have forgotten a write or a vote.

Status: fixed.

## Found by

A full run of the test suite on unreleased work after 0.3.0.

## How it showed

One failure under load, which looked like a flaky test. The stop came 1.04 s after the member's start, and the counter advances each second.

## Cause

The stop cancelled the periodic advance after its write, so the supervisor never learned the new value. The final advance then took the file for a replaced one, and told the peers nothing.

## Fix

The counter's owner records the value before it writes.

## Cost

None.

## Tests

tests/cluster/test_managed_etcd.py::test_copy_is_recognized_if_the_stop_interrupts_an_advance_of_the_counter keeps the old member id without the fix.
