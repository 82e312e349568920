# After a crash of all nodes on saturated CPUs, no first sum finishes

Status: open.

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

## Proposed

Repeat no call while most of its round are late, and let a reducer remember a lost model for some seconds. A predictor that could fetch a sum from another would need only one to succeed.

## Tests

- `tests/services/test_cold_sums.py::test_sum_on_reducers_that_are_all_slow_is_not_repeated` shows the repetition, and not the outage.
