# The predictor's HTTP path

## Problem and roofline

A prediction for one message needs about 1 us of kernel time, so the cost is in system calls and in the interpreter.
nginx's empty reply is the ceiling: 2 to 4 us of user time and 10 to 16 us of system time for each request. The system
time (one read and one write) is the same for any server, which leaves about 15 us of Python for half of nginx's rate.

## Method

`journal/experiments/predictor_throughput.py` runs one predictor process against in-memory stores, with wrk on
loopback: 256 connections, one message of 4 to 24 words for each request, 3 s a run, variants alternating. Each variant
removes one optimization. The 32-core machine was shared, so rates vary by up to 2x between runs; user time for each
request is the steadier figure. The script checks status codes. The tests check the scores on the same code path.

Final code, load average 36 to 70:

| Variant | Requests/s | User time, us | p99, ms |
|---|---|---|---|
| nginx, empty reply | 54k, 54k, 84k | 2.9, 2.8, 2.2 | 10, 11, 7 |
| With the token | 37k, 35k, 38k | 8.8, 8.9, 9.1 | 19, 20, 15 |
| ... one kernel call for each request | 24k, 20k, 36k | 19.0, 23.0, 14.9 | 27, 26, 27 |
| ... without the head cache | 24k, 19k, 42k | 22.2, 23.9, 13.2 | 26, 28, 12 |
| ... without `gc.freeze` | 30k, 28k, 47k | 9.6, 8.5, 7.8 | 19, 20, 8 |
| ... 1,024 shards in place of 16 | 29k, 34k, 67k | 8.9, 8.3, 5.9 | 21, 18, 10 |
| ... 64 messages a request, 64 connections | 14k, 20k, 16k | 58, 53, 59 | 11, 8, 9 |
| Without the token, 3 ms syncs | 17k, 17k, 20k | 16.7, 16.3, 12.5 | 26, 21, 23 |
| ... 1,024 connections | 20k, 31k, 30k | 12.0, 11.1, 12.2 | 70, 49, 54 |

With the token that is 0.69, 0.65 and 0.46 of nginx's rate. An earlier series, at load 6 to 13 and before batched
accepts and threaded batches, gave 45k, 43k, 43k against 69k, 50k, 54k (0.66, 0.86, 0.80).

## What each change gains by itself

- **One lease check and one kernel call for each turn of the event loop** saves 6 to 14 us of user time a request.
  Packing texts into arrays and entering Numba have a fixed cost that is far above the kernel's own time.
- **The head cache** saves 4 to 15 us (6 to 12 us in the earlier series). httptools makes about ten Python calls for a
  request, and routing, the token comparison and the version's parsing follow. A client's heads differ only in
  Content-Length and the version, so a dictionary maps the exact bytes of a head to its handler. Only a head that the
  real parser accepted and the router authorized is stored, and only a read that holds exactly one whole request uses
  it. Pipelined, chunked and split requests take the general path.
- **`gc.freeze`** has no measurable effect on these 3 s runs. It stays, because it is two lines and takes Numba's
  objects out of every full collection, but no gain is claimed.
- **Accepting connections in batches** was not planned. The first series had a p99 of 133 to 234 ms, although 256
  connections at 44k/s should wait 6 ms. The tail grew with the length of a turn (350 to 625 ms without batching), which
  pointed at libuv accepting one connection for each turn. Clients that fail over to a busy predictor meet exactly that
  case. With our own accept loop:

  | Accepts for each turn | p99, ms | Requests/s |
  |---|---|---|
  | 1 | 230, 66, 361 | 32k, 41k, 43k |
  | up to 128 | 15, 18, 20 | 42k, 43k, 42k |

- **Slow batches run in a thread.** The first version computed everything on the event loop, which makes I6 trivial.
  The largest valid request (1,024 texts of 64 KiB) then stalled the loop for 337, 363 and 443 ms, and a slow plug-in
  model could stall it beyond a lease. A size threshold cannot know a plug-in's cost, so the predictor learns CPU time
  for each byte from recent batches, and moves a batch above 20 ms to a thread. The stall is now 136, 134 and 132 ms;
  reading, copying and decoding 64 MB of JSON still happen on the loop. A threaded batch holds back the confirmation of
  later versions until it ends.

## Requests without the token

wrk is a closed loop, and a request waits for the sync in flight and then for its own. So its rate is the connection
count divided by about two syncs, whatever the CPU could do. On a real three-node cluster with etcd, on the same loaded
machine (load 34), one predictor:

| | Requests/s | CPU for each request, us | p99, ms |
|---|---|---|---|
| Token, 256 connections | 57k, 36k, 71k | 17, 29, 14 | 66, 11, 8 |
| No token, 256 connections | 10k, 10k, 12k | 53, 49, 41 | 108, 199, 189 |
| No token, 1,024 connections | 16k, 17k, 20k | 36, 36, 36 | 273, 310, 77 |

This misses the goal of half the token's rate, and the p99 is far from 20 ms. With free 3 ms syncs a request costs 27 to
32 us at 1,024 connections, so part of the gap is gRPC's CPU and the rest is etcd's latency on that machine. Not tried:
two overlapping syncs (less waiting, twice the gRPC calls), one sync for each machine, and announcing versions before
their commit. [Version checks](version-checks.md) have since replaced these syncs.

## Other decisions

- **Metrics.** Processes share a port, so a scrape reaches one at random. prometheus-client's multiprocess mode needs an
  environment variable before import and takes a lock for each update. A row for each process in one shared mapping
  costs a few additions for each batch, and every process can report all rows. The alternative was not measured.
- **Readiness** means "holds a lease and is not stopping". An empty vote does not fail `/health/ready`: it affects all
  predictors at once, a new cluster could never roll out, and a load balancer would hide `no_clean_model`. The Open
  Inference Protocol defines its readiness by the model, so `/v2/health/ready` does need a voter.
- **`/v2/models/expunge/versions/N/infer`** does not treat N as a token. It syncs like any request without one and
  answers 404 unless N is current, so it cannot pin an old version.
- **`Upgrade: h2c`**: httptools skips the body of a request that offers an upgrade, so the head is parsed again without
  the offer.
- **A wrong guess:** a JSON request from `tritonclient` failed as truncated, and msgspec was the first suspect. The
  client adds `Inference-Header-Content-Length` to the caller's header dictionary, and the test had reused it.
