# A single erasure waits for a burst of short lists

Status: open.

## Found by

The independent, model-run test of the admission limit, as an unconfirmed lead: one erasure took over 8 s behind 490 lists.

## How it showed

One node with 4,096 shards and its clients shared two CPUs. It got 490 lists of 2,000 ids at once, and a single erasure every 0.5 s.
The lists took 5 to 6 s. The slowest single erasure took 3.2, 4.5 and 5.3 s in three runs, although it should overtake them.

With four lists of 6,000 ids at a time, single erasures took under 1 s, and 0.1 s at the admission limit. So that limit is not the cause.

## Cause

A gateway puts lists of under 32 KiB into one queue with the single erasures, and the leader treats a mixed group as a list.
The leader also admits a single erasure in one entry with up to 500,000 listed ids, and the gateway reads requests in the order of their arrival. The share of each was not measured.

## Failed attempts

| Change | Slowest single erasure, two runs |
|---|---|
| A gateway queue for single erasures alone | 4.1 and 2.6 s |
| That, and entries that name about 50,000 shards at most | 3.3 and 3.6 s |

Both are within the noise, so neither was kept.

## Tests

- `tests/services/test_erasure_overtaking.py`, an expected failure. It shows only the shared queue.
