# After a restore or an upgrade, a replaced machine counts as its successor

Status: fixed.

## Found by

The independent, model-run test of the late fixes to restores and membership, on unchanged nodes in network namespaces.

## How it showed

A member's machine was cut off. Its successor got the same DNS name, either in a restore, or between an upgrade from 0.8.0 and `finalize-upgrade`. The old machine then returned,
and formed the minority side of a partition with one member. Its predictor answered with an erased user's score 15 s after the acknowledgment.

## Cause

[The earlier fix](replaced-machine-counts-as-its-successor.md) raises the quorum's generation when a seat's disk changes. A seat without a record went to the polling disk in the current
generation, which the predecessor's grantor knew too. A restore does not keep the records, and cluster version 1 has none.

## Fix

A seat that gets its first record raises the generation, and its grantor gets no update until then. So no grantor that a restore has restarted passes through the predecessor's generation.
There are two exceptions, in which no other machine can have had the seat in this generation: the leader has founded the cluster, or has itself added the member at cluster version 2.

Before `finalize-upgrade`, an upgraded cluster still has the bug of 0.8.0. The protection is complete one lease after every member has learned the new generation.

## Rejected options

Keeping the records in a restore does not help with a backup from before a replacement, or with an upgrade. Treating every unrecorded seat as replaced would wait for each
member's report, so a restored cluster would serve nothing while one member is down. A wait of one lease would stop acknowledgments at `finalize-upgrade`, for minutes with long leases.

## Cost

A restore and `finalize-upgrade` take up to one generation for each member. Each delays the grantors' updates by three commits.

## Tests

- `tests/control/nodes/test_seat_disks.py::test_predecessor_is_in_no_majority_after_a_restore_has_lost_the_seats`
- `tests/control/nodes/test_seat_disks.py::test_machine_that_was_replaced_before_the_finalization_is_in_no_majority_after_it`
