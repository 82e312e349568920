# Fairness and overload

## Problem

Nothing bounded one event-loop iteration. A 64 MiB body was decoded in one call, a read of pipelined requests was parsed whole,
and the third slow batch ran on the loop. Other clients waited, leases lapsed, and no request ever got 429.

## Design

- **Steps on the loop, not threads, for parsing and decoding.** httptools and msgspec hold the GIL. A long JSON list is split at
  its commas and decoded 256 KiB at a time. Open Inference Protocol bodies are still decoded whole.
- **Two scoring queues.** Long requests run in chunks that yield to batches of short ones.
- **The cost of a call is measured; the rates for inputs and bytes are learned.** Learning all three was rejected on paper:
  batches of one size cannot separate them, and an underestimated fixed cost keeps batches small for ever.
- **429 by estimated queue time:** 0.5 s for a burst, then 0.15 s.

## Built-in model

`benchmarks/overload.py --seconds 3 --nodes 1 --models built-in`, on an idle 32-core machine, alternately. The other clients
send 1,000 requests a second.

| | First release | a6f8515 |
|---|---|---|
| Others' p99 beside 1,024 x 64 KiB, ms | 504, 353, 451 | 15.6, 3.9, 4.1 |
| Others' p99 beside 64 x 1,000 pipelined, ms | 2,195, 1,138, 1,220 | 8.0, 2.3, 2.2 |
| Saturated, requests a second | 39k, 44k, 41k | 48k, 46k, 41k |
| Erasure beside 2,000 ingesting clients, p50, ms | 4,935, 5,109, 2,390 | 32, 33, 33 |
| Pipelined requests a second | 34k, 53k, 51k | 23k, 32k, 31k |
| One-record ingests a second | 371, 487, 588 | 236, 210, 225 |

In the first of the new runs, the virtual CPUs waited 2.6 s for their host. The last two rows were regressions. One run after
their fixes, on a shared machine at load 33:

- The head cache for pipelined requests: 57k a second, with the others' p99 at 5.4 ms.
- One validation for a group of small ingests: 3,158 a second. The erasure beside them then took 191 ms.

A wrong guess: a p99 of 57 to 65 ms beside pipelining looked like contention for the GIL. A trace showed garbage collection. A
recursive closure left a cycle for each parsed head.

This model's predictor is limited by HTTP, where a 429 costs as much as an answer. It therefore never sheds; TCP holds the
excess back. Acknowledgments took 97 to 135 ms at saturation, against 97 to 120 ms before.

## A plug-in that holds the GIL

The same benchmark's plug-in scenarios, 4 s each, with both versions side by side on a shared machine. Its speed varied by a
factor of two.

| Batch; standing queue | Load | Capacity, new / old | Answered at 3x, share of capacity | Acknowledgment at 3x, p50, ms, new / old |
|---|---|---|---|---|
| 10 ms; 40 ms | 22-31 | 2,294 / 3,018, 1,680 / 2,310, 2,294 / 3,707 | 57%, 105%, 85% | 56-58 / 303-821 |
| 10 ms; 150 ms | 33-62 | 2,341 / 3,436, 1,666 / 1,930, 1,838 / 1,678 | 43%, 57%, 68% | 66-82 / 907-1,825 |
| 30 ms; 150 ms (chosen) | 49-57 | 1,862-2,423 / 1,890-2,064 | 83%, 88%, 60%, 49%, 34% | 94-184 / 603-1,484 |

The last row used 2 s runs and 256 connections for the capacity, not 64, so it does not isolate the batch size. It omits two old
runs that gave 166 and 346. With 10 ms batches at half capacity, `evaluate` caused no failure, and the others' p99 was 11 to 32 ms,
against 2.7 to 4 s with up to half failing. In two of those six runs, 2% and 5% got 429 at half capacity while retrains shared the CPUs.

## Batches on the event loop

On an idle machine the design above still missed both targets, and refused requests at half capacity. The explanation, from reading
and not from a trace: a burst of six requests moved the model to a thread, every callback of the loop then waited the 5 ms switch
interval for the GIL, and the backlog made the next batch larger. A model whose call takes up to 0.4 ms now runs on the loop, in batches
of 16 calls or 2 ms, with four iterations between them. Slower models keep the thread.

`benchmarks/overload.py --models plug-in --nodes 1 --seconds 3`, alternately on an idle 32-CPU machine:

| | 30 ms in a thread | On the loop (chosen) |
|---|---|---|
| Capacity, requests a second | 2,108, 2,311, 2,533 | 2,546, 3,014, 2,524 |
| Half capacity with erasures: p99, ms; refused | 225, 337, 190; 73, 246, 208 | 11, 17, 9; none |
| Half capacity beside `evaluate`: p99, ms | 27, 14, 33 | 21, 26, 13 |
| Answered at three times the capacity, a second | 1,682, 2,036, 2,192 | 1,952, 2,119, 2,197 |
| The same as a share of the capacity | 80%, 88%, 87% | 77%, 70%, 87% |
| Acknowledgment p50 at half capacity, ms | 22, 28, 18 | 20, 20, 15 |
| The same at three times the capacity | 75, 89, 91 | 23, 21, 24 |

**Missed:** 90% of capacity. The model's core also reads and refuses the excess. Even at the built-in model's 22 µs for a request,
twice the capacity in refusals takes 11% of it.

**Missed:** 10 ms beside `evaluate`. Half capacity has a p99 of 9 to 17 ms without `evaluate` too. After these runs, a chunk was made
to wait up to 30 ms for a burst to drain, not for one batch. No gain from that has been shown. It gave 16 and 18 ms at a load average of
70 to 80. Its one run on an idle machine was the worst of all: 36 ms beside `evaluate`, 171 ms beside erasures, and 50% of capacity
answered, with acknowledgments at 32 ms against 23. That run measured a capacity of 3,228, so it also offered the most load. Three seconds
may be too short to measure the capacity.

## Gateway and store

- The gateway uses the predictor's batched accepts, and backups have their own pins.
- A predictor whose store does not answer for a second reads a private copy of the model from another node.

## Longer runs on smaller machines

`benchmarks/overload.py --nodes 1` with seeds 1 to 3 and 10 s for each load, after cb4e930, on virtual machines with 8 CPUs whose
hosts are shared.

| | Seed 1 | 2 | 3 |
|---|---|---|---|
| Others' p99 beside the largest requests; beside pipelining, ms | 9.3; 3.6 | 8.7; 2.6 | 7.1; 2.7 |
| Built-in model at 150,000 offered: answered a second; acknowledgment p50, ms | 42,800; 196 | 34,100; 263 | 36,400; 295 |
| Plug-in: measured capacity, a second | 2,388 | 2,774 | 3,115 |
| Half of it beside `evaluate`: p99, ms; refused | 7.0; none | 16; none | 238; 19% |
| Half of it without `evaluate`, with erasures: p99, ms; refused | 21; none | 40; none | 216; 4% |
| Three times: share of the capacity answered | 64% | 52% | 42% |
| Acknowledgment p50 at half; at three times, ms | 22; 25 | 23; 24 | 27; 27 |

These are worse than the 3 s runs above. With seed 3, half of the measured capacity already saturated the predictor, so either the
core slowed down by half after that measurement, or the scoring queue has a slow mode. The runs do not separate the two. The next
step is to record the model's CPU time for each input in every phase. Reaching 90% probably needs the refusals on another core
than the model, which the built-in model would need as well.

## 0.3.0: refusals are paced

**Problem.** A refusal costs the event loop about as much as an answer, and nothing limited refusals. On 4,096 connections each refused
client sends again at once, so the loop read and refused thousands of requests between two batches of 2 ms. One run with the PyTorch
example answered 0.8% of its capacity and refused 27,700 requests a second. With 64 messages a request, hundreds of long requests took
turns, each holding its version, and acknowledgments took 5.3 s.

| Change | By itself, in the tests of `tests/services/test_predictor_overload.py` |
|---|---|
| Refusals wait in a queue that gets a fifth of the time. A client's next request waits for its reply, so this paces the reads too. | The model's share of the CPU time was 13%. The test requires 40%. |
| Only two long requests have started and hold a version. The others take the newest when they start. | Of six queued requests, two hold the old version, not six. |
| Behind a standing queue, a batch has at most 128 requests. | 1,024 replies in one iteration became at most 256. |
| A request is long from 8 calls or 0.5 ms on, not 2 ms. A chunk that delayed a short request is followed by three times its duration. | A request of `evaluate` to a built-in model ran whole, and now runs in chunks of under 300 messages. |

The cost of a request is measured, as the loop's CPU time outside the model for each reply, because TLS and the processor change it.
Timing the refusals themselves was rejected on paper: most of their cost is the read of the next request, in a later iteration.

`benchmarks/overload.py --nodes 1 --metadata sqlite --seconds 5 --scenarios built-in pytorch`, with the new benchmark on both versions.
**The machine's 32 cores had load averages of 30 to 180**, and the capacity is measured 5 s before the overload, so a share above 1 only
means that the machine became faster. The first run of each column ran side by side at a raised priority, and the others alternately.
The last run of 0.3.0 has no partner, and is the only one with the fix of the next section.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| `subword` at three times its capacity: share answered | 0.62, 0.66, 0.52, 1.82 | 0.95, 0.75, 1.10, 1.16, 1.20 |
| Its acknowledgment p50, over that at half capacity | 3.7, 2.4, 3.7, 3.9 | 1.1, 1.2, 1.6, 2.9, 1.7 |
| The same with 64 messages a request: share answered | 0.02, 0.35, 0.45, 0.11 | 0.29, 0.45, 0.57, 0.47, 0.59 |
| Its p99 beside `evaluate`, over that without | 32, 10.5, 5.0, 4.0 | 1.8, 1.1, 3.9, 3.7, 2.9 |
| Its p50 beside `evaluate`, ms | 83, 79, 7.9, 6.0 | 4.6, 1.2, 0.9, 1.4, 0.7 |
| PyTorch at three times its capacity: share answered | 0.87, 0.008, 2.47 | 1.43, 0.79, 1.87, 2.33 |
| Its acknowledgment p50, over that at half capacity | 2.1, 4.0, 1.3 | 1.4, 3.8, 1.9, 2.7 |
| The same with 64 messages a request: acknowledgment p50, ms | 543, 5,261, 144 | 43, 37, 69, 49 |
| Its p99 beside `evaluate`, over that without | 1.0, 0.5, 1.1 | 0.9, 1.2, 1.5, 1.9 |
| Records a second of that `evaluate` | 14,400, 7,300, 11,300 | 3,000, 3,200, 2,700, 3,800 |

No run had a 503, and none refused a request beside `evaluate`. The last row is the price of the pauses, paid only while others send.

**Missed: "the rest 429".** At three times the capacity, with 70% of it answered, a refusal may cost 13% of an answer. For a built-in
model it costs nearly 100%, since both are two system calls and a parse, and for the PyTorch example about a quarter. The excess therefore
waits in the client, for a free connection. `subword` sent no 429 at all, because 4,096 requests are less than its 0.15 s of queue.
Only a front end on other cores, or in native code, could refuse that many.

**Missed: 70% for `subword` with 64 messages a request.** A profile showed no single cause. The head cache misses after each new version,
because its key has the version token and the body's length, and the capacity is measured without erasures.

**Not shown:** acknowledgments within twice their usual time in every run, and the p99 beside `evaluate` for `subword`. Both need an idle machine.

### A wrong guess: that small batches are free

The first version limited every iteration to 128 replies. CPU time for each request of a saturated `logistic` predictor on 512
connections, with the variants side by side at a load average of 70 to 100, as the median of 7 runs:

| | µs | 0.2.0 beside it |
|---|---|---|
| At most 128 | 26.8 | 24.3 |
| At most 256, in batches of 5 ms | 26.5 | 24.3 |
| At most 1,024 | 24.5 | 24.3 |
| 1,024 while nothing is queued, and otherwise 128 (chosen) | 22.3 | 22.8 |

### Shadow traffic behind nginx

nginx counts a 503 as a failure of the predictor, and retries it on the others, so one request for a building ensemble disabled all three
for a second. `max_fails=0` would also keep a dead machine in rotation, and would not help other proxies or the alert. The reply is now 409.
It keeps the code `no_clean_model`, so the SDK raises the same exception.

### The gateway's memory

The limit was 1 GiB of bodies, and an ingest takes about four times its body. Eight of 124 MiB added 3.9 GB to the gateway. A body above
1 MiB now reserves its size before the rest is read, from 256 MiB or 1/32 of the node's memory, and the same eight added 1.07 GB. Their
user was erased, so neither figure includes the encoding of a batch. A request waits up to 5 s before its 429, because a refusal costs
the client the whole upload. Not bounded: an Arrow stream whose dictionaries expand reserves only its encoded size.
