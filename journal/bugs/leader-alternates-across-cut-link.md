# Two controllers that cannot do the work alternate as leader

If the link between two members is cut and the third member's grantor is frozen, only the two ends of the link lead, and no erasure is acknowledged.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

Each end heard only its own grantor, resigned after 20 s, and handed over to the other, for 130 s. The third controller, which both running grantors
could call, never led.

## Cause

A resignation kept a controller out of only the next election. The standby across the cut was already polling the metadata store, and won each time.

## Fix

For 120 s after a resignation, a controller enters each election 1 s late, so those that have not resigned get their turn first. This covers every
reason to resign. Rejected: a delay for candidates that reach no majority of the grantors. Grantors answer nothing before they have had a leader, so
it would delay every start.

## Cost

A failover takes 1 s longer if every candidate has resigned in the last 120 s. In the reported case, the erasure still waits for two terms of 20 s.

## Tests

- `tests/services/test_election_backoff.py`
