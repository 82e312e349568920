# The SDK prefers near predictors

With one predictor in each of three regions, the SDK's rotation sent two calls in three away, and its median was the round trip of 153 ms. The target is 3 ms.

## Options

| Option | Verdict |
|---|---|
| A region in the configuration of clients and predictors | Exact, but one more setting that can be wrong, and the default stays slow. |
| Weight by the latency of predictions | It confuses distance with a large batch or a slow model, and a far predictor needs real requests to be measured again. |
| Probe every predictor at the start | A client would open 200 connections before its first call. |
| **A fast reply is a measurement; a slow one starts probes** | Chosen. A cluster of one region with a fast model sends no probe at all. |

Only the last was built.

The shortest round trip counts, since load only adds to it. All predictors within 15 ms of the nearest usable one share the requests. A strict order by latency would put a whole client on one
predictor, because zones differ by a millisecond. A predictor that seems far is probed again after 0.1, 1 and 5 s and then each minute, so one bad sample does not exclude it for good.

An attempt that loses to its duplicate must start the probes too. The first duplicate leaves after 50 ms, so a request to a far predictor never ends, and it would stay unmeasured and keep its turn.

## Result

`benchmarks/far_predictors.py`, three runs of 300 sequential predictions with a version token, on a busy machine: medians of 0.46, 0.61 and 0.50 ms, and p99 of 5.3, 2.1 and 3.6 ms. In each run the first call that met the far predictors took 100 ms.

A predictor that moves further away keeps its old round trip until the client restarts. Gateways still rotate without regard to distance.
