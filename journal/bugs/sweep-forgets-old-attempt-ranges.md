# A surviving disk that starts after 32 further leaders loses its records

Status: open.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

On the leader's state machine only. A cluster loses its state and its archive, and is founded again. A surviving disk that is none of its stores joins after 32 more leaders. Its objects no longer count as unread, so the sweep would delete them.

## Cause

The state keeps `MAX_SKIPPED_RANGE_COUNT` ranges of skipped ids, and drops older ones once all current stores have swept. [The earlier fix](sweep-late-disk-after-lost-archive.md) also assumes that the clock has not gone back.

## Proposed fix

Never drop the range below the founding leader's first id.

No fix was attempted, for lack of time.

## Tests

- `tests/control/state/test_late_surviving_disk.py::test_ids_of_a_lost_history_stay_unread_through_many_leaders`
