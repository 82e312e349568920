# Without a leader, a worker skipped the only working relay

With no leader and most stores down, a worker's predictors lost their leases although one store could relay their
rounds.

Status: fixed.

## Found by

The independent review of the code, on real processes.

## How it showed

With five of six stores and all controllers paused, 8% to 20% of a worker's requests failed in three of four runs.

## Cause

The live store forwarded the leader's unavailability, and was marked as failed for it. It then tied with the dead
stores, and a call tried only the same first three.

## Fix

Failed relays are rotated between calls, and the one that last answered is the first of them. Not marking a store for a
forwarded error was rejected, because a store that is itself cut off from the leader should be avoided.

## Cost

None while three relays are healthy.

## Tests

- `tests/services/test_relay_client.py::test_only_live_relay_is_found_and_kept_although_it_counts_as_failed`
