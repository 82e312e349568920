# At the limit of unpurged erasures, a repeat of an acknowledged list gets 429

Status: fixed. A regression of [the limit on named shards](leader-stalls-on-purged-lists.md), in no release.

## Found by

The independent, model-run test of that limit, as an unconfirmed lead.

## How it showed

A bucket refused deletions, which held all purges. After 636 lists of 6,000 ids on 4,096 shards, a repeat of the first, acknowledged list got 429.
The SDK waits out a 429 without a timeout, so a caller that had lost its reply waited until the purges resumed.

## Cause

The limits were checked before the request's ids were compared with the known erasures.

## Fix

Only the erasures that the leader does not hold count against the limits, because a repeat adds no state.
[A list that was purged earlier](leader-refuses-repeat-of-purged-list.md) is still refused.

## Cost

None. A repeat that a gateway sends in one group with a new list is refused with it.

## Tests

- `tests/control/leader/test_history_size.py::test_repeat_of_an_unpurged_list_is_accepted_at_the_limit`
