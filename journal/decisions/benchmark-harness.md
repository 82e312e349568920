# The benchmark harness and the peers

The problem: time a wave from the client's side under 40,000 predictions a second, and check every answer, without the
harness becoming part of what it measures. All figures here come from one 32-core machine that other work kept at a
load average of 35 to 130. They show that the tools work and guided their settings; they are not results.

## The load generator is C

`wrk` is closed-loop and keeps no record of each request, and the checks of P2 and P3 need one. So the generator is one
C file that writes 50 bytes for each request, to memory, and NumPy does all analysis after the load has stopped.

- Against the cluster it delivered 39,800 to 40,400 answers a second in all six phases of a `small` run, while the Python
  side used 2 to 3% of one core.
- Against nginx it costs 29 to 31 us of CPU a request at 40,000/s, and 14 to 19 us when asked for 200,000 or 400,000/s.
  Hence one thread for each 20,000/s.
- Asked for 400,000/s, one process delivered 264,000/s at a load average of 72. The full rate has not been shown.

## Recall comes from the load, not from probes

A probe with a fixed evaluation set would put requests of 1,024 messages in front of the requests whose p99 is being
measured, so it was not built. The load's own messages are labelled instead. Each window of 20,000 requests is compared
with the settled ensemble on the same distinct messages, so most sampling noise cancels. The lowest ratio in a `small`
run was 0.963, against a gate of 0.9. The cost is resolution: a dip shorter than a window (0.5 s at 40,000/s) is diluted.
One more window, of the requests with the fewest voters, covers the dips that a low vote causes.

## Single requests

A blocking call or a long poll for each of 50,000 erasures would cost the gateways more than the wave. The generator
sends them with `Prefer: respond-async`, 64 of them are followed, and after the purge each request is repeated to read
its timestamps. These are moved to the client's clock with a bound on the offset that errs late, so that the error can
neither shorten a recovery nor invent a violation of P2.

A mistake: the shapes first shared accounts. A repeated single request is the same erasure, so a uniform wave
inherited timestamps from the wave before it, and showed 33.4 s on the cluster's clock against 11.3 s on the client's.
The uniform wave now avoids the other waves, and lone erasures avoid all of them.

## The peers' settings

Mean logit of 4 shards of 150,000 records, on 30,000 held-out messages. CPU time is for all 4 shards.

| Learner and options | AUC | Recall at 1% false positives | CPU seconds |
|---|---|---|---|
| Vowpal Wabbit `--adaptive -l` 0.15, 0.5, 1.5 | 0.877, 0.878, 0.885 | 0.364, 0.374, 0.405 | 2.7 to 3.3 |
| Vowpal Wabbit, default rule, `-l` 0.5, 2, 6 | 0.888, 0.887, 0.882 | 0.386, 0.397, 0.391 | 2.4 to 3.2 |
| Vowpal Wabbit `--sgd --power_t 0 -l` 0.03, **0.1** | 0.915, 0.913 | 0.413, 0.441 | 2.0, 1.9 |
| scikit-learn, constant rate 0.25, 0.5, **2** | 0.912, 0.915, 0.917 | 0.405, 0.422, 0.459 | not timed |

The wrong guess was that `--adaptive`, the same optimizer as ours, is the fair setting. Plain SGD is faster and more
accurate, so it is the one that we compare with. The Python package refuses `--onethread`, so each Vowpal Wabbit process
has a parser thread; all processes share the same pinned cores.

Triton runs as `tritonserver` with its Python backend and dynamic batching, without PyTriton's proxy. MLServer's adaptive
batching halved its rate at one message a request (1,228/s against 2,475/s); both settings are run. Without the version
token, Expunge in a closed loop is bound by the connection count, because each request waits for a sync: 848/s with 16
connections, 4,560/s with 128 and 11,318/s with 512. So each system is run at several counts, and its best is reported.

## The production profile

The full profile measured a configuration that production does not use: plain HTTP, unlimited disks and `logistic`. `production` has the defaults.

- **TLS in the generator** is OpenSSL on the same non-blocking sockets, with the certificate verified. A terminating proxy in front of
  the generator would have hidden which predictor was slow. The load starts after a fixed time for the handshakes.
- **Disk writes and bytes sent** come from each gateway's `/metrics`, for the one device under the data directory and the one interface
  with the node's address. A sum over all devices counts a loop device or a tunnel twice. Each scrape costs the leader a status, so the
  harness scrapes only at the ends of a period, and not periodically.
- **The ordinary day is a phase of its own.** The quiet time before a wave has two erasures a second, for the percentiles of their
  latency. That is 58 times a day's rate, and each one retrains a shard.
- **A hedge goes to the predictor that answered last.** A request has one hedge at a time, and it went to the next predictor in
  rotation. With a zone cut off, both attempts could hang, and the generator would have reported a failure of its own making.

## Failing over as the SDK does

**0.9.0 has [undone these changes](../bugs/benchmark-clients-avoid-slow-servers.md), except the ring and the added figures.** This section describes the clients of 0.8.0.

Two [`large` runs](large-runs.md) failed only the check that every prediction has a 200 within 1 s, and [a wave with a zone cut off](production-runs.md#with-faults) took 17.2 s on the client's clock and 6.2 s on the cluster's. In each
the harness was a worse client than the SDK. **The clients have changed, and the limit and the checks have not. So a later run that passes shows no gain of the product over those runs.**

**The load generator** had one hedge, and the SDK has three concurrent attempts. It now has three, 0.2 s apart where the SDK's are 50 ms apart or more. Like the SDK, it avoids for a second a predictor that failed or lost to a hedge.

Most late predictions came from a stalled driver. I found three ways in which a driver could stall itself, by reading the code. None was shown to be the cause, and none was timed by itself.

| Hazard | Change |
|---|---|
| Each sending thread wrote its records under one stdio lock, to new pages of a memory file | Each has a ring of 10 s that is mapped in advance, and the main thread empties it |
| After a stall, a thread hedged all its requests before it read their replies | It postpones that scan once |
| The driver's Python work competes with the sending threads | With several drivers, the generator has a niceness of -10 |

The connections stay at 2,304 a driver, which at 10,400 requests a second covers a mean latency of 0.22 s. A connection for every request of a whole second would be 5,200 on each predictor, which is another workload. Each record now says whether it lacked
a connection, and `slow_periods` gives the steal time, the run-queue time and the retransmissions of the driver around its requests above 0.5 s.

In the next `large` run, 21 of 22 drivers had no prediction above 0.5 s. The other had 8,746 above 1 s, all in the first 1.1 s of its first load, with 3.5 s of steal time, 4.1 CPU-seconds in 2.3 s and no idle connection. The load began after a
fixed 6 ms for each of a thread's handshakes, so I suppose that they had not ended; the run did not record that. The schedule now starts when all have ended, or after 30 s, and the wave waits until every driver's has. Every scheduled request is still checked.

**The gateway client** waited 15 s for a silent gateway. The SDK duplicates every call after 0.2 s, a long poll too. Copying that would send each request of 50,000 ids up to three times in a run without a fault, and make it incomparable with all earlier ones.
So the client hedges after the same 0.2 s, but only if the gateway then fails a liveness probe within 0.5 s. Ingests and audits are not hedged, as in the SDK. **What the SDK's duplicates cost a wave is not measured.**

The slowest of three erasures until acknowledged, with one of three nodes stopped by SIGSTOP, alternately on a machine at a load average of 500:

| Before | After | The SDK |
|---|---|---|
| 15.21, 15.18, 15.14 s | 0.83, 0.83, 0.78 s | 0.74, 0.45, 0.34 s |
