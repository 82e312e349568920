# Fewer iterations outside waves

## Problem

The leader's thread used 0.96 to 0.99 cores in `fleet.py`, where the target is half a core, and about 0.7 with `--profile large`.

## Where it goes

Thread time on an ordinary day of `--profile large`, from hooks around the handlers and from py-spy:

| | A second | Share of a core |
|---|---|---|
| Iterations, with the statuses and the scheduling of 250 to 400 jobs | 80 | 15 to 20% |
| The work after a commit: replies, the sweep view, the next writes | 75 | 7 to 9% |
| Polls of predictors, and their replies | 680 | 6% |
| Polls and reports of trainers | 620 | 5 to 7% |
| Other requests | 400 | 2% |
| The event loop, etcd's client, and calls to the ledger and the archive | | 22%, by subtraction |
| Garbage collection | | 0.2% at most |

No function has more than 7%, and that is the write to a socket. **Wrong guesses:** the garbage collector, and the polls of predictors. What can be removed is the fixed cost of an iteration, about 3 ms with its commit, its watermark and its write to the archive.
Ingest alone asks for 100 a second.

## Changes

| Change | Gain |
|---|---|
| Outside a wave, routine iterations are 0.6 ms apart for each node, up to 50 ms. It was 0.25 ms, up to 20 ms, which a wave keeps | At 48 nodes, alternately: 0.70, 0.64 and 0.65 cores became 0.55, 0.58 and 0.58. The acknowledgment's p50 was 0.44, 0.38 and 0.67 s, and is 0.37, 0.38 and 0.51 s, on a busy machine |
| A sweep view replaces the entries of the shards that were saved, and no longer compares all | 3.2% of the samples before, and under 0.7% after |
| The batches are searched for those that delay a purge only when an erasure has become clean | 1.7% of the samples before, and under 0.7% after |

At 200 nodes on 20 CPUs, the three together with [the offers of fences](acknowledgment-queues.md), which were reverted later, took the leader from 0.93 and 0.94 cores to 0.89, with an acknowledgment p50 of 0.47 s and a wave of 2.6 to 2.9 s before and after. Under a busy host it used 0.87 before, and 0.88 and 0.90 after.

**Cost.** An ingest takes two iterations and a job one, and outside a wave each waits up to 17 ms longer at 48 nodes, and 30 ms at 200. An individual erasure's own iterations keep their interval.

## What stands in the way

Half a core is missed. At 200 nodes the thread still makes 4,100 writes to sockets a second, and handles 410 jobs. It was saturated, so the time that was freed went to more versions. [The options](leader-thread.md#what-remains) of a second process for the connections and of pushed offers remain.
