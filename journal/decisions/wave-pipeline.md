# Several retrains in one trainer

## Problem

In the first run of `wide` (63 machines, 138 slots), a wave of 50,000 new accounts took 10.8 s, although each job trains one slice. The stage metrics gave a mean
of 2.4 s until the last job had a slot. A job held its slot for about 200 ms to compute for 25 ms. The rest was its reads, its durable writes, and the
leader's round trip, all serial in each slot. The announcement of a job's end saves only the writes. Trainers could already run several jobs with one lock for
the computation, but the leader used that only for shards of up to 5,000 records. The jobs of a few starved machines were the wave's tail.

Roofline: 1,024 jobs of 25 ms on 138 slots are 0.19 s, and one round trip. Full retrains of 0.12 s are 0.9 s.

## Options

| A trainer gets another job while | Result |
|---|---|
| It has fewer than 8 | Not built. A job cannot move, so the last round would be up to 8 jobs out of balance. |
| Its jobs compute for under 0.1 s together, or are no more than the waiting jobs for each slot | A node at half speed set the pace: 38 rounds, where the test allows 36. |
| The same with half of the waiting jobs | Still 38, since the first condition also stacked jobs in the last round. |
| **Its jobs are no more than half of the waiting jobs for each slot, or twice those if they compute for under 0.1 s together** | Chosen. |

The leader does not know where in a shard an erased user starts. So it takes the share of the slices that the wave's last job has trained.

[The model](../experiments/leader_model.py) runs the real leader in simulated time, with a job's latency, its computation and a commit as inputs. Recovery in
three seeds, for 50,000 accounts under ingest and individual erasures:

| Shards; slots | Computation; latency; commit | Before | After | And no group near the wave's end |
|---|---|---|---|---|
| 1,024; 138 | 20; 200; 40 ms | 1.97-2.07 s | 1.78-1.80 s | 1.78-1.86 s |
| 1,024; 138 | 120; 200; 40 ms | 2.77-2.94 s | 2.72-2.85 s | **2.97-3.12 s** |
| 128; 24 | 100; 40; 10 ms | 0.98-1.11 s | 0.90-0.97 s | 0.90-0.97 s |

These are simulated. The model announces an end at once and without cost, which favours the old rule.

**What failed:** announcing no group of models within four load times of the wave's expected end, so that its sum cannot delay the last one. The last sum then has
more changed models, which cost more than the overlap had. It is the last column, and is not in the code.

## Slow nodes

A slow node kept one trainer, whose jobs show when it recovers. In a wave that trainer's job is likely to be the last, and a speculative attempt replaces it only after
1.25 times the median. So a slow node now gets no job while a wave runs, and no shard waits for it as an owner. Its samples expire after 60 s, which bounds a wrong verdict in a long wave.
