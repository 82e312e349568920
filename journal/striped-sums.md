# Sums in stripes, without a root

## Problem

The [tree of reducers](sum-distribution.md) needed its root. With six real reducers and one fault on the root, which still answered
probes (`test_faulty_node_that_answers_pings_is_bypassed`, adapted to the calls of 0.2.0):

| Fault of one node | 0.2.0 |
|---|---|
| Its outgoing connections are refused | Every sum fails. Its "no copy of a model" counted as proof that it works. |
| Its bucket answers 403 | The same |
| Its transfers never finish | No sum within 60 s |
| Its outgoing packets are dropped; its disk stalls | Bypassed after 4.8 s |

A predictor also had five ways to get a sum, with five caches. One of them read a file on the event loop.

## Decision

A sum is a reduce-scatter and an all-gather over up to 16 stripes. Each owner sums its own models, each reducer adds one stripe of all
those partial sums, and each reducer collects the stripes for its node's predictors.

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

## One table of peers

Four clients kept avoidance lists, with periods of 0.5, 2, 5 and 30 s. A fixed period makes a real call the trial of a dead peer, and a
probe alone clears a peer that only answers with errors. The table in the RPC pool requires both: a ping, and a period that doubles with
each failed trial, from 1 to 16 s.
