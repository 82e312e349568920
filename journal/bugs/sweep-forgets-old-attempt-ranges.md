# A surviving disk that starts after 32 further leaders loses its records

Status: fixed.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

On the leader's state machine only. A cluster loses its state and its archive, and is founded again. A surviving disk that is none of its stores joins after 32 more leaders. Its objects no longer count as unread, so the sweep would delete them.

## Cause

The state kept `MAX_SKIPPED_RANGE_COUNT` ranges of skipped ids, and dropped older ones once all current stores have swept. [The earlier fix](sweep-late-disk-after-lost-archive.md) also assumes that the clock has not gone back.

## Fix

The ranges that can hold a lost history stay for good: those of a recovery, with its open ingests, and any run of adjacent ranges with 2^32 ids or more.
A founding leader skips about 10^11 ids, in several ranges if a store reports first. The length identifies them in a state of 0.8.0 too, so no format changes.

Other leaders' ranges are still dropped. They matter only after a rollback that includes the archive, which is a stated limit.

## Cost

Each sweep view has a few more ranges for each recovery, and one for each 50 days in which the cluster opens almost no attempt or keeps its leader.

## Tests

- `tests/control/state/test_late_surviving_disk.py::test_ids_of_a_lost_history_stay_unread_through_many_leaders`
- `tests/control/state/test_late_surviving_disk.py::test_only_the_ranges_of_later_leaders_are_dropped`
