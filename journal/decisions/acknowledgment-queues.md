# The queues in front of one acknowledgment

## Problem

On 48 machines one erasure took 0.6 to 0.75 s on an ordinary day, where [the roofline](acknowledgment-path.md) is 0.11 to 0.17 s. On 12 local nodes it took 0.68 s under ingest and 0.11 s without.

## What a trace showed

Six real nodes with 1,024 shards shared four CPUs, under 2,000 records and 3.5 erasures a second. The leader logged each commit, offer, activation and enforcement, and the predictors each load.

- An erasure causes two versions, its fence and its model, so with the groups of new records there are seven to eight a second. The leader offered one at a time. A fence that was committed during an offer waited 60 to 160 ms
  for it, and so did the announcement of the next fence.
- Records of erasures went to the archive one write at a time. An erasure has three, so at 60 ms a write in a bucket that one lane is busy for most of the time. A `retrained` record that waited for its version also held the acknowledgments beside it.
- A predictor fetches the same model again for each combination of changes that it loads.

## A fence is offered at once

A version that an acknowledgment waits for is offered beside the open offers, up to three, and replaces none. So every offer can still become active, which is what the rule of one at a time was for.
Other versions wait as before, and so do all while activations are paced.

| Mean ms of the stage `load`; the acknowledgment's p50; p99 | Before | After |
|---|---|---|
| [The model](../experiments/leader_model.py) of 48 nodes, with 80 ms for a fence's load, two seeds | 91; 230; 340 and 92; 230; 340 | 82; 230; 290 and 82; 230; 290 |
| [Six real nodes](../experiments/single_acknowledgments.py) on four saturated CPUs, once | 62; 450; 1,224 | 52; 387; 853 |
| Four real nodes with 256 shards, where loads take 20 ms, twice | 17; 126; 288 and 18; 109; 234 | 18; 120; 308 and 15; 110; 254 |

It removes a tail where loads are slow, and gains nothing where they are fast. In the second row the other stages fell by 10 to 20% too, so a part of that is the machine.
