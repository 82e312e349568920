# A restore test fails when its erasure finishes early

The test of a restore without etcd's majority failed in one of two full runs.

Status: fixed.

## Found by

A repeated run of the full test suite on 0.3.0.

## How it showed

`first_clean_version` was 4, where the test expected the restore's version.

## Cause

The test stopped the cluster right after the acknowledgment, and assumed that only the metadata had the erasure's status. If the erasure finished first,
the archive had its status too, and the restore rightly kept the original version.

## Fix

The test runs both orders on purpose, each with its exact result. Frozen trainers keep the erasure unfinished in one, and the other waits for the purge.

## Cost

One more cluster in the test suite.

## Tests

tests/cluster/test_restore.py::test_lost_node_needs_a_flag_and_lost_etcd_majority_is_replaced
