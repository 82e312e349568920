# Large fused models

## Problem

A linear plug-in of M = 300 MB has a sum of 2 M. Its cluster passed 40 GB, with 7.7 GB in one reducer. At 50 MB, an erasure moved 1,170 MB. Every cache was limited by a count:
4 sums, 12 partial sums with all their models, and 4 ensembles.

## Roofline

A predictor needs its sum (2 M), the served weights (M), and either the next weights or one changed model (M). With the process itself that is 1.4 GB. A reducer needs a partial sum and one model, 1.1 GB.
An erasure makes two versions, so each node must receive 2 M.

## Changes

| Held | Before | Now |
|---|---|---|
| Caches of models, sums and stripes | Counts | Bytes. A cache evicts before the computation or the read, so the old and the new entry do not coexist. |
| The models of a partial sum | All at once | Batches of 64 MiB, or one model |
| A sum in a message | Whole | Parts of 24 MiB |
| A predictor's sums | One for each ensemble | One, updated in place |
| Temporary arrays for terms and means | 4 M and 2 M | Chunks |
| The checksum's multipliers | M for ever | 32 blocks of 1 MiB, generated from a position in BLAKE3's output |
| The fusion's template; the probe's weights | M; 2 M for ever | Shapes; generated for each probe |
| The warm-up of a predictor | Three sums | One |

An update in place is correct only if no scoring function reads the accumulators, and that of `mean_logit` for the built-in models does. So a fusion must declare it. With the opposite default, a new fusion that forgot would give wrong scores.

The delay after which an owner is late now grows with the model's size. Otherwise an owner with a changed model is always late beside one without, and its substitute reads all of its models.

A reducer keeps two partial sums of any size, because a substitute needs both for each part. A superseded one is dropped first, which by itself lowered the peak in a wave from 1,962 to 1,375 MB.

## Measured

`benchmarks/large_model.py`, on 3 busy CPUs. Memory is the kernel's peak of resident pages, shared ones included. Bytes are those that all reducers write to sockets, to their own predictors too.

| 50 MB, 12 shards, 3 nodes | Before, one run | After, two runs |
|---|---|---|
| Peak of a reducer; a predictor, MB | 1,950; 859 | 724-740; 462-550 |
| Sent by the reducers for an erasure, MB | 1,133 | 467-500 |
| Acknowledged, s | 2.9 | 0.4-0.6 |

Of those 500 MB, 300 stay within a node. Each link carries 2 M, as the roofline requires.

| 300 MB, one run each | Reducer, MB | Predictor, MB |
|---|---|---|
| A cluster of one node with 4 shards, before the change to the probe | 1,191 | 2,037 |
| The same, after it | 1,191 | 1,828 |
| Three reducers and two sum loaders alone, over TCP, with 8 shards: a start, fences and a wave | 1,375 | 1,399 |
| The same after one reducer is killed | 1,958 | 1,399 |

A whole cluster of three nodes at 300 MB was not run, because it needs more memory than was available. The peak of 1,828 MB probably is a probe beside a load.

## Not done

- Checkpoints and models are still written as whole objects. A trainer's process peaks at 2.1 GB for 300 MB, and a store at 4.5 GB, where its buffers may take an eighth of the machine's memory.
- A predictor of an ensemble that is not fused still maps every model.
- The predictors of one node each hold their own sum.
