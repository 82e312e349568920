# A predictor refused requests between the end of its lease and a renewal that was about to follow

Status: fixed.

## Found by

`tests/faults/test_worker_campaign.py`, in CI on a saturated machine. One prediction of 2,024 failed.

## How it showed

A worker was frozen for 1.8 s, with a lease of 2 s. It resumed, answered its readiness probe with 200, and 34 ms later answered a prediction with 503 `this predictor holds no lease`.

`python -m faults --seed 0 --fault-count 8` gave the same error in two of six runs, with three runs at a time on four CPUs of a machine at a load of 400 to 900.
There all three predictors refused requests for up to 3 s, around gaps of about 1 s in all replies.

## Cause

The history of the CI run was lost, so its cause is inferred from the times in the output, and scripted in the tests. The old lease outlasted the freeze by some milliseconds, which made the worker ready. The grantors
required a version that had been committed during the freeze, so the renewal needed a load first. A request that found no lease failed at once, unless [the clock had stepped](serving-clock-step.md).

Three more waits counted a pause of the process against the request:

- A request that was waiting for a version got `did not reach version` in the first step after a pause of 2 s.
- A request that was waiting for the calibration of the scorer got no wait for a renewal.
- The predictor reported `no majority of the grantors answers` to the leader if a round was in flight during the pause.

## Fix

One rule replaces the one for steps of the clock. For 2 s after the end of a lease, whatever ended it, a request waits for the renewal, within its usual timeout of 2 s. It fails at once only if
no majority has answered for 2 s, as when the predictor is cut off. All these times are on a `RunningClock`, on which a pause counts as 0.5 s at most. The lease itself still counts every pause, and nothing is scored without one.

## Options

- **Detect a pause, and wait only after one.** That leaves the lease that a paused *grantor* has shortened, and the one that ends during a slow load.
- **Fail readiness from a pause until the next renewal.** That would have satisfied the test, but a client that sends without a probe would still get the 503.
- **Always wait.** A predictor that is cut off would hold each request for 2 s, and a proxy would no longer fail over at once.

## Runs after the fix

These include [the fix of the harness](harness-stall-counted-as-timeout.md), and ran two or three at a time on four CPUs. The machine had a load of 130 to 580, and its host took up to 40% of the CPU time.
The load was not the same as before the fix, and the worker's campaign was not run before it.

| Run | Kept every promise |
|---|---|
| That of `test_worker_campaign.py` | 8 of 8 |
| That of `test_campaign.py` | 5 of 7, and 0 of 6 before |
| The scenario `isolated_predictor` | 0 of 1 |

The three failures broke only P4, with no fault in effect, on most or all predictors at once, for 2 to 11 s. The logs show grantors that answered no round for 2 s, and in the campaigns also grantors
that refused leases after a pause, [as they must](../../docs/concepts/identity.md#how-a-replacement-stops-its-original). No rule of a predictor can cover that: a campaign's lease is 2 s, and its processes must get a CPU within that time.

## Cost

A predictor that cannot load, or that the grantors refuse, holds requests with a token for up to 2 s before its first 503, once for each lost lease. The SDK asks another predictor after 50 ms.

## Tests

- `tests/services/test_predictor_pauses.py`
