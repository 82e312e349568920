# Failover in the SDK

## Problem

With one machine killed, frozen or cut off, an SDK client must see no failed prediction, with p99.9 under 250 ms. A killed
process is easy: the connection is reset. A frozen one is silent, and its kernel still accepts connections, so only a timer
can detect it. A short timeout would fail legitimate slow requests, and a long one misses the target.

All figures are from a shared 32-core machine that had other work running (load average 8 to 60).

## Options

`experiments/sdk_failover.py`: three servers with a fixed reply, 1,000 predictions a second open-loop for 4 s, one server
faulty from the start, a timeout of 1 s. The variants ran alternately, three times each.

| Variant | Fault | Failed of 4,000 | Over 40 ms | p99 (ms) | p99.9 (ms) |
|---|---|---|---|---|---|
| Round-robin, retry after errors only | frozen | 1,334 in each run | | | |
| Plus a duplicate after 50 ms | frozen | 0 | 1,506; 1,544; 1,454 | 54; 66; 55 | 58; 104; 57 |
| Plus avoiding the server that lost | frozen | 0 | 21; 21; 21 | 4.3; 5.4; 4.2 | 53; 53; 53 |
| The same | killed | 0 | 0 | 3.5; 3.3; 3.3 | 6.7; 7.7; 6.7 |

Hedging alone removes the failures and meets the target, but a third of all requests pay the delay and open a connection.
Avoidance cuts that 70-fold. The remaining 21 fit the 17 sent before the first hedge wins, plus one trial request a second.
Trials are ordinary hedged requests, so recovery needs no health checker. We kept both.

The delay is the larger of 50 ms and three times the mean latency. A fixed delay would triple the load exactly when a model
is slow or the cluster is overloaded. This part is reasoned and was not measured by itself.

## On a real cluster

`experiments/sdk_cluster_failover.py`: three nodes on etcd, 300,000 records, 1,000 predictions and 3 erasures a second from one
`AsyncClient`, for the 10 s after the fault. None of the 90,000 predictions and 270 erasures failed.

| Fault | Prediction p99.9 (ms) | Slowest acknowledgment (s) |
|---|---|---|
| One gateway frozen | 110; 215; 36 | 0.35; 0.67; 0.26 |
| The leader's node frozen | 200; 53; 52 | 8.7; 8.7; 8.4 |
| The leader's node killed | **893**; 80; 30 | 8.7; 8.1; 7.3 |

One run missed the target. Its median was 153 ms too, and the first four runs overlapped a burst of other work that took the
load average from 14 to 61. A frozen gateway is not on the path of a prediction, yet those runs show 110 and 215 ms, so CPU
contention is the likely cause. That is not proven: repeat it on separate machines. The acknowledgments after the loss of the
leader's node wait for the election and one lease, not for the client.

## Gateways

- Erasures and JSON ingest are idempotent, so they are hedged after 200 ms. A long poll cannot tell a frozen gateway from an
  erasure that is still queued, so it is hedged too and runs on two gateways. That doubles the waiting connections, and one
  freeze at any moment of the poll delays nothing.
- A duplicate of a 64 MiB Arrow body, an audit or an export would double real work, and no timeout suits both a small shard and
  a slow model. These run once, while the client probes `/health/live`, and move on after 10 s of silence.
- The connection pool has no limit. With one, long polls would occupy it and delay the first receipt of new erasures.

## Overtaken replies

I7 retries a reply that a newer concurrent reply has overtaken. Plain retries can livelock: during a wave, a large request is
always overtaken by small ones. Making every reply wait for all earlier requests would instead spread each hedge delay to every
caller. So a request retries freely once, and its third attempt reserves the current token: newer replies wait until it
returns. `tests/client/test_version_order.py` gives every reply a new version; the order holds, and no call takes over three
attempts.

## The HTTP library

Sequential calls to the fixed-reply server, three runs, in microseconds:

| | Latency | Client CPU |
|---|---|---|
| A bare socket | 95-107 | 36-41 |
| aiohttp alone | 192-247 | 135-175 |
| `AsyncClient` | 287-350 | 221-252 |
| `Client` (a hop to the loop thread) | 445-591 | 352-462 |

Encoding, the attempt's task and its timer add about 80 us of CPU to aiohttp, and the thread hop adds 110 to 240. A custom protocol
on httptools could save at most the 100 to 135 us between the first two rows, and would need its own TLS, pooling and streaming, so
it was not built. A separate blocking implementation would avoid the hop, but hedging needs concurrency and the logic would
exist twice. Importing the client takes 0.30 to 0.37 s, mostly aiohttp, so `import expunge` defers it and takes 0.02 s.

## Two frozen gateways

A health test failed once in a whole run: with two of three nodes frozen, `expunge status` named only the frozen gateways. A call
had two attempts at most, a frozen gateway never fails one, and so a third of new clients never tried the live gateway. That was
only a poor message while two frozen nodes meant no leader. A quorum of five works in that state, and erasures timed out after 30 s.

Cancelling a stalled attempt would cancel long polls and the slow "no leader" reply too. Probing `/health/live` takes 11 s to give
up. So a third attempt starts 1 s after the second. It costs a third connection for a call that lasts over 1.2 s.
`tests/client/test_failover.py::test_call_reaches_the_third_gateway_when_two_are_frozen` failed before the change.
