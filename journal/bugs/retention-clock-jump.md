# A clock that jumps ahead expires records early

A jump of the leader's clock within one slice, or of up to 3 days anywhere, needed no confirmation. Records expired that much early.

Status: fixed.

## Found by

The independent test of the suspected bugs. The manual stated the 3 days, but not the slice.

## How it showed

After a jump of 24 days and the next midnight, 200 records of 307 days were deleted under a limit of 331.

## Cause

The leader accepted any date that left the cutoff in place, or was within 3 days of the last one, and then counted on from it.

## Fix

The leader keeps an accepted time, which advances with its monotonic clock and is saved every 10 minutes. It follows the wall clock only
while the two are within an hour. The cutoff uses the earlier of them, so after a jump it still advances when it is really due.
`confirm-retention` sets the accepted time to the wall clock.

Rejected: granting each new leader up to an hour, because a loop of restarts would then accept any error; and catching up slowly, which
accepts a clock that stays wrong.

## Cost

- A downtime of over about an hour looks like a jump. Each later expiry is then late by that long, with `retention_unconfirmed`, until
  a confirmation. Before, that took a downtime of 3 days.
- An error of up to an hour is still not detected.
- An idle cluster with retention commits every 10 minutes.
- The stored acceptance has a fourth field. One without it stands for any time of its day.

## Tests

- tests/control/test_retention.py::test_clock_jump_within_a_slice_expires_nothing_early
- tests/control/test_retention.py::test_failovers_and_a_clock_that_returns_from_the_past_delay_no_expiry
- tests/control/test_retention.py::test_clock_jump_pauses_retention_until_it_is_confirmed now moves only the wall clock. It moved both clocks, which is elapsed time.
