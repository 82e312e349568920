# Small ingest requests

A gateway core ingested 3,800 records a second in Arrow bodies of 100, and 803,000 in bodies of 100,000. The target is 40,000. Each small Arrow body also became a
batch of its own, and each busy gateway made 11 to 18 batches a second, so about 40 gateways would reach the leader's limit of uncompacted batches.

## Roofline

At 803,000 a second, the records of a body cost 0.12 ms. An HTTP request costs about 0.3 ms in uvicorn, and parsing its stream as much again. So a core can take about 140,000 records a second
in such bodies if everything else is shared by many. A batch costs 10 to 20 ms: two calls to the leader, a range for each shard, and a write to three stores.

## Steps

`benchmarks/ingest_rate.py --shards 128 --slots-per-node 1`, three gateways, 64 connections in all, one run for each figure. The machine had a load of 25 to 45 on 32 cores, which
about doubled every CPU time: the first row is half of the released figure. Compare within the table only, and treat a factor under 1.4 as noise.

| State | Arrow, 100 a request | JSON, 10 a request |
|---|---|---|
| Before | 1,974 | 4,658 |
| Small Arrow bodies join the group commit, `python-dateutil` is installed, and rounded ids are checked once for a group | 25,700; 36,700 in a second run | Not run |
| Arrow bodies are validated in groups | 43,000; 66,100 with 192 connections | 10,000 |

One connection went from 5,700 to 10,500.

**A failing import in pyarrow.** Whenever pyarrow infers the type of a Python value, as in `pc.greater(array, 15)`, it tries to import `dateutil`, and does not remember a failure. That searches the whole
module path: 77 us for each scalar, against 2 us with a stated type. By itself, installing the package took one Arrow body from 2.4 to 1.5 ms, and 30 JSON bodies of 10 from 13.4 to 6.6 ms.
Typing each scalar would have fixed only the known calls. The dependency fixes all of them, in the readers and the trainers too.

**A wrong guess.** I first parsed each Arrow body in a loop iteration of its own, so that many could not delay an erasure, and then queued it for a common validation. But the queue also ran in each
iteration, so every group had one body, and validation stayed at 26% of the profile. Parsing is now part of the group, whose size bounds the delay. The second row has that mistake.

The rest of the gap is the batch. A client that waits for each reply leaves a gateway about 20 requests for each batch, so the figure grows with the connections.

## One batch rate

While 128 batches or more are uncompacted, the leader gives each attempt the next free time in a schedule of 40 a second. The gateway does not delay that attempt, but collects requests until then for its next one.
An idle gateway and a small cluster therefore never wait. With 48 busy gateways an ingest takes up to 1.2 s. The pause is capped at 2 s, well below the SDK's timeout, so more than 80 busy gateways exceed the rate.
A group of 16 MiB and an import's bodies do not wait. 40 a second is what the scheduler's cap on ingest jobs compacts at 4,096 shards without lifting it.

This has unit tests. It has not run with 40 gateways.
