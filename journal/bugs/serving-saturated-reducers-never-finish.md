# After a crash of all nodes on saturated CPUs, no first sum finishes

Status: fixed.

## Found by

The independent, model-run test of [the fix for restarts under load](serving-restart-under-load.md).

## How it showed

With 8 nodes on 3 CPUs, nothing was served for 166 s after every store, reducer and predictor was killed under load, and for 50 s after whole nodes were. A planned restart took 15 s. 0.8.0 is worse.

With 12 nodes on 6 CPUs, 4,096 shards and 20 erasures a second, three runs served nothing in 40 to 70 s after SIGKILL. They were killed 15 s after their first training, and lost a sixth to a third of their models. Every run had no idle CPU, even before the fault.

## Cause

Pacing holds: the active version changes every 16 s. But a sum takes longer than its calls' timeouts, and the reducers miss pings. Each level then repeats its calls on two substitutes, which are as slow, until `16 other sums are in progress`.
Lost models start that: each is searched on every store, again for each sum, and 41 of them took 2.6 to 7.5 s. The overload outlasts them.

## Tried

The leader dropped the shards whose models the stores report as lost, at once while no predictor serves. The vote fell to the floor, the reports of lost objects ended, and still nothing was served in 75 s. It was not kept.

**Wrong guess: that the timeouts were the main cause.** With the first three changes below, 12 nodes on 5 CPUs still needed 50 s. A log of every partial sum showed why: the owners had finished after 5 s, and all had lost models.
The report of those took 35 s, because two substitutes had to confirm each, and about 90 cold sums ran meanwhile. The leader drops no shard before that report.

## Fix

1. No call is late while most of its round are unanswered. A ping's interval and timeout grow with the age of its call.
2. A substitute asks the owner before it starts a cold sum. If the owner cannot read some models, the substitute tries only those.
3. A reducer remembers a lost model for eight times the duration of its search, and 4 s at most.
4. A model that every store has denied needs no confirmation. The owner lists its key three times, which a reducer of 0.8.0 also counts as three reports. A bucket's denial is still confirmed.
5. After a start, a substitute also waits for an owner that refuses connections, for up to three times the duration of its own first sum.

| 12 nodes, 4,096 shards, 20 erasures a second, no idle CPU | First answers after the start |
|---|---|
| Before, on 4 CPUs | None in 75 s |
| Changes 1 to 3, on 4 CPUs; on 5 | None in 75 s; 50 s |
| All, on 5 CPUs, three runs from the same disks | 27, 23 and 29 s, which is 13 to 18 s after the leader's first answer |

The last line's disks lacked 234 models. After a planned restart with 1,024 shards, every predictor answered 5.8 s after the leader.
[On 48 machines with 4,096 shards](../decisions/large-runs.md#a-crash-of-all-nodes-under-load), the predictors answered 52 s after the start, which is 35 s after the leader.

## Cost

An owner that answers pings but no call is replaced later if its substitute is cold: by the time of its models' bytes at 50 MB/s, once. If most reducers of a row do so, a reducer waits until its caller replaces it.

## Tests

- `tests/services/test_cold_sums.py::test_sum_on_reducers_that_are_all_slow_is_not_repeated`
- `tests/services/test_substitute_sums.py`
