# The SDK runs a slow batch on three predictors

A new client sent a slow batch to three predictors, and each scored all of it.

Status: fixed.

## Found by

A test with a transformer plug-in.

## How it showed

A batch of 64 texts that takes 17.4 s used 54.4 CPU-seconds of the predictors.

## Cause

Without a measured latency, the hedge delay is a guess from the size of the body. The client cancelled the duplicates only after the first reply, and a predictor
scored a request whether or not its client was connected.

## Fix

Hedging starts as before, so failover is as fast. While the latency is unknown, an attempt that is 2.5 s old and whose predictor answers a liveness probe cancels the others.
A predictor drops the queued requests and the remaining chunks of a closed connection. Without TLS, a close looks like a half close, whose responses are still due, so the SDK resets
its connections.

Rejected: probing before the first duplicate. A live predictor holds a request for up to 2 s while it lags or reaches no grantors, and the duplicate is what hides that.

## Cost

The first slow batch of each size still wastes about 2.5 s and one chunk on two predictors. If its predictor freezes later, it starts again from its first input, where a duplicate had been running.
Another client that closes a connection without TLS is still scored. The saving was not measured again with the transformer.

## Batches under 2.5 s

That fix left a transformer's usual batch, of 0.2 to 2.5 s, running three times in a new client, and again for several calls after a promotion from a fast model.
So the rejected option is now taken, within a bound: while the latency is unknown, a predictor that answers probes has 0.2 ms for each byte of the body without a duplicate.
For a text or two that is below the hedge delay, so nothing changes. A frozen predictor answers no probe, so its duplicate starts as before. A promotion discards the measured latencies.

The cost: a client's first batch of each size can wait for that time, or the predictor's 2 s, on a predictor that is live but reaches no grantors. That exceeds 1 s from 5 kB on.
A flag in the liveness reply that says "scoring" would be exact with one predictor process, but the probe's connection reaches any process of the port.

## Tests

- `tests/client/test_slow_predictions.py`
- `tests/services/test_predictor_disconnects.py`
