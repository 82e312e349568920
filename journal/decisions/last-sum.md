# The last sum of a wave

## Problem

At [`large`](large-time-breakdown.md) a whole sum took 0.5 s at the median and 1.2 to 1.7 s at p99. Every node's sum waits for the slowest owner, and four to six machines lose half of their CPU time to their hosts.
So what counts is the CPU time that one reducer and one predictor spend between the announcement and the sum.

## The limit

The default model has 0.26 MB, and its sum 2.1 MB. Compressed, a partial sum has 1.2 MB and a whole one 1.5 MB. Sending one and then receiving the other takes 60 ms at 45 MB/s. One encoding, two decodings, a checksum and the scoring
function add 11 ms. Replacing a model takes 0.4 ms, which is 20 ms for an owner's share of 2,467 models, but none of that has to wait for the announcement. So the limit is about 75 ms, and 100 ms with a third of a CPU.

## Measured

[`last_sum.py`](../experiments/last_sum.py) runs 48 real reducers and sum loaders in simulated time, for 2,467 replaced models of 4,096. The nodes learn of them after a random 20 ms on average, so the last starts after about 90 ms, which the times include.
With "slow", every eighth node's CPU takes three times as long. Each cell has four sums of one run, on a shared machine.

| | Last node, ms | With slow nodes | A node's CPU, ms |
|---|---|---|---|
| Before | 218-241 | 366-435 | 92-104 |
| Early sums | 217-244 | 300-381 | 77-88 |
| And cheaper names for the voters | 197-235 | 277-359 | 62-86 |

The simulation charges nothing for threads, so the other changes were timed by themselves:

| Change | Before, ms | After |
|---|---|---|
| A predictor decodes a sum on its event loop. In a thread it took the interpreter's lock back from a busy loop about a hundred times | 10.1 | 3.4 |
| A reducer adds 100 models in the same way, eight in each iteration | 51 | 20, plus those iterations |
| A reducer's names for 2,467 replaced voters: one comparison less, checksums in C, and cached owners | 26-28 | 13 |
| A predictor's sets of voters for a fence, at its announcement and its version, cost only the changes | 4.0 | 0.8 |

[`sum_latency.py`](../experiments/sum_latency.py) has real processes with TLS, on six CPUs. It reports no models in advance, so it has no early sums. Old and new ran alternately:

| | Before | After |
|---|---|---|
| 16 nodes, 822 of 1,366 models, three runs: a node's CPU, ms | 145, 129, 125 | 129, 115, 123 |
| Their median sum, ms | 417, 363, 360 | 424, 328, 509 |
| 48 nodes, 2,467 of 4,096 models, one run: each sum, s | 16, and then none within 30 | 1.8 to 2.9, seven times |

With 16 nodes the time shows no gain, and the cause of the 509 ms is not known. With 48 the CPUs are overloaded, and the old code collapses.

Two changes that were made [for the start](../bugs/serving-saturated-reducers-never-finish.md) and [for lagging predictors](versions-from-peers.md) should shorten the tail, and were not timed in a wave. A late owner's substitute no
longer reads all 85 of its models after 0.3 s, and a predictor whose own reducer is slow copies the sum 0.15 s after the others.

## A lost zone

With zones in turn, each row of 48 nodes lies in one zone. Substitutes were pseudorandom, so a third of them were in the lost zone too, and each such one cost another 0.7 s of pings. Several owners also shared a substitute,
which computes cold sums one at a time. Each node now has its own substitute in another zone. These are three sums of 500 models after the fault, in the same simulation, with one run each:

| Lost | Before this entry's changes, ms | After |
|---|---|---|
| A zone | 4,676; 304; 318 | 2,186; 743; 284 |
| A node | 1,034; 984; 797 | 1,389; 246; 172 |

A lost node's first sum is slower, because its substitute first asks it. The zone's first sum still needs two detections in series, of the row and then of its owners, and one cold sum.

## Cost

An early sum costs a copy and a checksum for every six models, and a discarded model is added and subtracted in vain. It takes one of a reducer's twelve cached sums.
A predictor's event loop stops for the 3 to 4 ms of each whole sum's decoding, and for up to 10 ms with a sum of 5 MB.

## Not built

| Option | Why not |
|---|---|
| Relay stripes without verifying them | It saves 4 ms, and a wrong stripe would no longer name its sender. |
| Send each owner's voters as opaque bytes, which only that owner decodes | It saves most of the remaining 15 ms of names, and needs a second protocol beside that of 0.8.0. |
| Send the difference from the last sum | A retrained model is near its predecessor, so this may halve the bytes. The benchmarks' models are unrelated, and cannot show it. Every pair of reducers would need a common base. |
| Give slow nodes no column | A slow node is now on the path as an owner, a column and a root. That needs [one decision for the cluster](sums-in-rows.md#open-a-slow-link-delays-whole-sums). |

## What stands in the way

Without the 90 ms until the last node knows the voters, an even cluster needs about 125 ms, of which half are bytes. With slow nodes it is their remaining 70 ms of CPU time, which no single item dominates.
