# Repeated pauses during an outage of the archive shorten leases

Status: fixed.

## Found by

The independent, model-run review of the changed fault tests. The case had been replaced with an easier one when it began to fail.

## How it showed

With 2 s of running time between pauses of 4 s, and no successful check of the claims, leases were shortened by 1.5, 7.5 and 13.5 s from the fourth pause on.

## Cause

Each pause above 3 s restarted the one timeout of the check, so the timeout never ended and the unchecked time added up.

## Fix

Each such pause has its own timeout: it counts until the process has run for 3 s after it, in any number of parts. With 2 s between pauses of 4 s, at most two count, which is 10 s of the allowance of 20 s.

Restarting the timeout only after a pause above the allowance [had failed](serving-short-pauses-stop-leases.md), because running time from before a pause then excused it. Here only running time after a pause does.

A process that cannot read the archive, and has run for less than 3 of the last 20 s, still grants no lease. No fix can remove that case. A cluster that was replaced during the pauses, and has not yet had the time for a listing,
sees the same clock and the same lack of an answer, and its replacement acknowledges erasures from then on.

## Cost

A paused original whose listing of the claims fits into none of its runs now counts as cut off after 3 s of them in total, as it already did between shorter pauses. That matters only after a false `--original-stopped`.

## Tests

- `tests/services/test_pauses.py::test_repeated_pauses_without_any_check_shorten_no_lease`, and `test_each_long_pause_counts_until_a_whole_timeout_has_followed_it`
- `tests/simulation/test_replacements.py::test_starved_original_serves_no_erased_user`. It ran once for 1,000 seeds with the allowance and 1,000 without.
