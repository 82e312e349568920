# After a restart of all nodes, nothing is served while ingest and erasures continue

Status: fixed.

## Found by

The independent, model-run test on 45 machines, and that of availability, which reproduced it on one.

## How it showed

After a power loss, and again after a planned stop, ingest and erasures resumed within 20 s. No predictor answered for 160 s and 108 s, until the load was stopped.

Locally: 12 nodes on 6 CPUs, 4,096 shards, 10 ingests and 40 erasures a second. None of 1,722 predictions succeeded in 40 s, nor any in the 90 s after the load had ended. With 1,024 shards and 20 erasures a second it did not show on this machine.

## Cause

Three things sustained each other.

1. While no predictor had a lease, the leader activated every commit, and the grantors required it at once. A predictor's first load was too old for a lease when it ended.
2. A first partial sum takes seconds, so its callers time out, ask substitutes, and move on to later versions. Each of those sums started from nothing, beside the others, and was discarded with its last caller.
3. After *any* failed load, a predictor read the latest committed version from the metadata store, in case a model had been swept. So each asked the overloaded reducers for a version of its own.

## Fix

1. **Pacing.** While the nodes' predictors without a lease outnumber all that have one, activations are 1, 2, 4, 8 and then 16 s apart, and those predictors get no offer. An erasure near its deadline ends an interval, and so does
   the replacement of a model that most cannot read. Pacing only until the *first* lease was rejected: that one predictor would then set the pace for all that are still behind. Workers and predictors with a model error do not count, since they may never load.
2. **Cold sums.** A reducer computes one sum without a near cached one at a time, finishes it without a caller, and derives the waiting ones from it.
3. A predictor reads a later version from the store only if a model was unreadable.

| The local case, one run each | First answers after the leader |
|---|---|
| 0.8.0 | None in 130 s |
| Pacing alone, which was the proposed fix | None in 56 s |
| With cold sums, defined as sharing no model with a cached one | None in 43 s |
| With all three, and cold defined by distance | All 12 predictors in 9.9 s, and then 627 of 627 predictions |

Logs of each attempt found the third cause: the predictors loaded versions that the leader had never sent. They also showed two cold sums at once, because a start changes the owners, so that a cached sum shared a few models with each.
The last row's two changes were not measured apart. The 45 machines were not rerun. These runs used SIGTERM: [a crash on saturated CPUs](serving-saturated-reducers-never-finish.md) is still open.

## Cost

While most predictors lack a lease, an acknowledgment waits up to 16 s. That lasts if most nodes' predictors reach the leader but no majority of the grantors. A substitute for two nodes computes their first sums in turn.

## Tests

- `tests/control/versions/test_activation_pacing.py`, with the real leader and grantors
- `tests/services/test_cold_sums.py`
