# The SDK cancelled every attempt of a slow prediction, until its timeout

Status: fixed.

## Found by

A run of [the neural wave](../decisions/neural-wave.md) with the PEFT example, which ended unexplained and was put down to its load of 176. A model-run [repetition](../decisions/unexamined-limits.md) found the cause.

## How it showed

On three nodes, a new client's request of 50 tweets got no answer in 30 s, in each of 12 calls without added load. The same request over plain HTTP took 2.7 s. One traced call made 44 attempts, and cancelled each after 0.7 s.
Each predictor spent 8 to 15 CPU-seconds on a call. No call succeeded, so the client never learned the latency, and the next call failed too.

It takes two predictors, a body of under about 12 kB whose latency the client has not measured, and a model that needs longer than the body's grace time of 0.2 ms a byte. 0.8.0 has this bug.

## Cause

[The grace time](sdk-slow-batch-runs-three-times.md#batches-under-25-s) lets an attempt on a live predictor cancel the others. Between the end of that time and 2.5 s, an attempt is not probed. Its duplicate was then within its own grace time,
and cancelled it. The next duplicate did the same.

## Fix

An attempt cancels an older one only if that one's own probe has failed.

## Cost

A request that outlasts its grace time runs on up to three predictors until its first attempt is 2.5 s old, as it did before there was a grace time. On the same cluster, 50 tweets now took 1.9 to 4.0 s in nine new clients.
With the three plug-in processes on one CPU beside three busy loops, they took 16 to 24 s in three.

## Tests

`tests/client/test_slow_predictions.py::test_duplicate_within_its_grace_time_does_not_cancel_the_first_attempt`, which times out without the fix.
