# An outage of the archive is reported as damage, or as a member's missing mount

Status: fixed.

## Found by

The independent, model-run test of buckets, with 5% and 10% of the requests failing.

## How it showed

The health had `archive_damaged` and `archive_not_shared`, although no file was damaged and every member had the same archive. An idle cluster showed both in a full outage.

## Cause

One failed scrub or one member's denial raised its problem. Only a failed write told the leader of an outage, and an idle leader writes nothing.

## Fix

After each such failure the leader opens the archive as a member does. A file or a member is blamed after three failures in a row with a successful control.
Until then the problem is `archive_lagging`, so the health is `degraded` as early as before, and what acknowledgments wait for is unchanged.

The type of the error was rejected as the criterion: an unreadable file and an unreachable directory can both be any `OSError`. With random failures the rule is
a matter of chance: a member's check fails and the same check succeeds with a probability of at most 25%, so three in a row with under 2%.

Cost: the exact code appears about 2 s later, and a failing check makes one more search of the archive.

## Tests

- `tests/identity/test_archive_outage_problems.py`
- `tests/identity/test_member_denials.py`
