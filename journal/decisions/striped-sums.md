# Sums in stripes, without a root

[Trees of changed models](changed-models-through-trees.md) and [rows](sums-in-rows.md) have since changed this design.

## Problem

The [tree of reducers](sum-distribution.md) needed its root. With six real reducers and one fault on the root, which still answered
probes (`test_faulty_node_that_answers_pings_is_bypassed`, adapted to the calls of 0.2.0):

| Fault of one node | 0.2.0 |
|---|---|
| Its outgoing connections are refused | Every sum fails. Its "no copy of a model" counted as proof that it works. |
| Its bucket answers 403 | The same |
| Its transfers never finish | No sum within 60 s |
| Its outgoing packets are dropped; its disk stalls | Bypassed after 4.8 s |

A predictor also had five ways to get a sum, with five caches. One of them read a file on the event loop. So did the quorum's record,
and the metrics were counted in a mapped file.

## Decision

A sum is a reduce-scatter and an all-gather over up to 16 stripes. Each owner sums its own models, each reducer adds one stripe of all
those partial sums, and each reducer collects the stripes for its node's predictors. The models of an avoided node go to one
substitute as a whole, because [spreading them over their next owners](production-wave.md#faults-during-a-wave) caused a lasting overload.

The reason was robustness before speed. In a tree, a caller cannot tell a slow child from a slow grandchild, nor either from an
overload, and hedging on a fixed delay had once stopped a whole cluster. Here every caller makes up to 16 equal calls at once, so a
straggler is simply a call that takes twice the median. If all are slow, none is repeated. One function
(`distribute_items`) handles every failure at all three levels.

| Question | Choice | Why not the other |
|---|---|---|
| Subtract a fenced model in the predictor? | No. A fence is a sum like any other, in which one partial sum has changed. | Three owners would each send the model to a third of the predictors, and the fence would need that model. |
| Let the predictor sum the models if no reducer answers? | No | Any one reducer of the cluster suffices, and its supervisor restarts it. |
| Let the predictor collect the stripes? | No | Each predictor process of a node would receive the whole sum over the link. |
| Verify only the joined sum? | No. A stripe carries the checksums of all stripes. | A mismatch would not say which reducer to avoid. |
| When is a model unreadable? | When two reducers have said so, after three were asked. | A reducer without outgoing connections says it of most models. |
| Repeat each failed call by itself? | No, in rounds | With five of 16 nodes cut off that makes 55 partial sums instead of 11. |

The loaders of fused and unfused ensembles now share the code for versions, announcements and retries.

## Measured

`experiments/sum_latency.py` runs 16 reducers in network namespaces, with TLS, links of 640 Mbit/s and 1,024 shards. A *group* replaces
256 models, and a *fence* drops one. The time ends when the last node has its scoring function. Each figure is the median of seven sums
in one run. **All nodes shared one 32-core machine at a load average of 20 to 100**, so only the bytes are precise. 0.2.0 is shown asking
for a sum; its predictors usually subtracted a fenced model instead.

| `logistic`, alternating runs | Group, ms | Fence, ms | CPU of the mean node, ms: group; fence | Sent by the busiest node, MB |
|---|---|---|---|---|
| Tree | 207, 263, 221, 260 | 141, 164, 140, 153 | 44-48; 15-17 | 3.4 |
| Stripes | 280, 330, 174, 242 | 141, 84, 100, 117 | 74-97; 35-47 | 1.3 |

The stripes send less through the busiest link, and take about twice the CPU time, in 60 calls for each node. On this overloaded machine a
group was therefore no faster. At a load average of 20 to 30, a group took 82 ms and a fence 39 ms, and with `subword` version 2 they took
85 and 42 ms. There is no run of the tree at that load.

| Fault, one run each | Tree: first sum; later groups, ms | Stripes |
|---|---|---|
| One link at 20 Mbit/s | 2,802; 2,710-2,959 | 965; 658-977 |
| One node's outgoing connections fail | None in 30 s | 1,179; 94-1,195, because each trial of that node costs a delay |
| Five nodes cut off, with a copy of every model elsewhere | 2,641; 182-248 | 1,011; 105-236 |
| One node cut off | 918; 209-222 | 797-1,018; 376-789 in three runs, and 219-252 in a fourth |

The fourth of those runs logged every round, and had none after the first sum. I found no cause for the other three but the machine's
load. A link of 20 Mbit/s carries a fence's stripes just within the straggler delay, so that node stays in use and fences take 0.6 s.

| Change, `logistic` | Group; fence, ms | CPU, ms | Sent, MB |
|---|---|---|---|
| First version | 129; 89 | 109; 69 | 2.5 |
| Voters named by digest, and byte planes by kernels (not separated) | 82; 39 | 67; 26 | 1.3 |

Wrong guess: that the list of voters was small. Sent to 15 reducers, it was as large as the sum, and each of them decoded and hashed it 15 times.

## Differences, or fewer versions

With `subword` version 2 and 37 new records for each job, the compressed difference of 137 jobs, which is one second of an ordinary day,
is 0.09 MB. The whole sum is about 0.7 MB. (That estimate scales 16 real models up to 1,024.) Differences would save most bytes, but not
the calls, and need a base that every reducer shares. Two whole sums a second are under 3 MB/s of the 15 allowed. So groups that only add
records are announced at most once a second instead, where a load takes 60 ms or more. Its effect on a cluster was not measured separately.

## Two collapses

The stripes reintroduced the overload that the tree had been cured of.

**On six machines**, one stall in a purge made reducers take over each other's shards. Every repeated partial sum read its models again,
the stores kept answering reads that nobody awaited, and the cluster did not recover. A reducer now reads each model once, and eight at a
time. A client cancels an abandoned read, and a reply waits outside the transport's buffer, where it can still be dropped.

**With five of 16 nodes cut off and no zones**, some models have no reachable copy. Reporting them took 11 to 51 s, or over 30 s without a
report. Logging each round showed four causes, which were fixed together:

- A missed ping did not mark its node, so the next sum called the same dead nodes.
- Each read of such a model waited for the dead stores' timeouts, and held a slot. Reads from a peer that has missed four pings now fail at once.
- The work moved to the few reducers that were not yet marked as slow. It now stays with the owners, and a mark is ignored if most nodes have one.
- Abandoned partial sums filled the limit of 16, so their replacements were refused. They are now cancelled.

The first report then took 6.4 s, and later ones 1.2 to 2.0 s.

## Models that nobody can read

The leader acts only on the reports of more than half of the predictors, because one with a broken link reports models that the others
have. It drops all such shards or none, since a version with one of them is as unloadable as before.

## One table of peers

Four clients kept avoidance lists, with periods of 0.5, 2, 5 and 30 s. A fixed period makes a real call the trial of a dead peer, and a
probe alone clears a peer that only answers with errors. The table in the RPC pool requires both: a ping, and a period that doubles with
each failed trial, from 1 to 16 s.
