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
  the generator would have hidden which predictor was slow. The load starts only after 2 ms for each of a thread's handshakes.
- **Disk writes and bytes sent** come from each gateway's `/metrics`, for the one device under the data directory and the one interface
  with the node's address. A sum over all devices counts a loop device or a tunnel twice. Each scrape costs the leader a status, so the
  harness scrapes only at the ends of a period, and not periodically.
- **The ordinary day is a phase of its own.** The quiet time before a wave has two erasures a second, for the percentiles of their
  latency. That is 58 times a day's rate, and each one retrains a shard.
- **A hedge goes to the predictor that answered last.** A request has one hedge at a time, and it went to the next predictor in
  rotation. With a zone cut off, both attempts could hang, and the generator would have reported a failure of its own making.
