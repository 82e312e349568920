# Scheduling a wave that lasts seconds

## Problem

The [first rules](scheduling.md) were made for jobs of minutes. At the full profile a job takes about 0.1 s. The wave dropped 191
shards for an acknowledgment that came with the retrain anyway, and took 11.7 s when a machine died.

## Roofline

| Part | Limit |
|---|---|
| The leader | Four calls for each job. 1,024 jobs in 2 s leave 0.5 ms for a call. |
| A remote job | 36 MB through a store, which takes several times a local job. |
| A dead machine | Its predictor may have renewed its lease at the last moment: 1 s + 5.25 s = 6.25 s. |
| The leader's machine | Only the next leader can stop that predictor's renewals: 1 s + 2.2 s + 5.25 s = 8.45 s. |

## Locality

A free slot scanned 256 queue entries and all trainers, and read remotely if it found nothing. The queue is now indexed by
owner and by *home*, the node with the checkpoints. An idle node takes from the home with the longest queue. A job that is bound
by its reads waits up to 3 s for an owner. Owners were computed from the live trainers, so a dead node's shards went to a node
without their data; they now come from the membership.

In `tests/control/test_job_locality.py`, 512 shards on 16 nodes need at most 34 rounds where 32 are ideal, with no remote job. With one
node at half speed they need at most 36, where 33 are ideal. A slow machine was not measured on a real cluster.

## The leader

`experiments/instant_trainers.py`: a real cluster on etcd, with 64 trainers that take no time. Three waves of 1,024 jobs each, at a
load average of 127 to 143, not alternately:

| | Until retrained, s | The leader's CPU, s |
|---|---|---|
| 37dd66a | 2.69, 2.06, 2.02 | 0.62, 0.47, 0.62 |
| 3767dc8 | 1.57, 1.48, 1.27 | 0.59, 0.66, 0.57 |

**Wrong guess: that selecting jobs was the leader's cost.** On three nodes it is not, and the gain above is probably that of the
sums. In a profile at 1,024 shards, scheduling took 12% of the controllers' samples, sending frames 19%, and the benchmark's four
status requests a second 16%. A status still takes time in proportion to the shards. So calls were cut instead: a job for live
records needs two, not four. That last change was not timed.

## A dead machine

A short erasure job that has run for twice the median, and 0.25 s, gets a backup attempt on an idle slot of another node. Either
attempt's first report closes the other, a commit of checkpoints included, since that makes objects of the shared snapshot
garbage. Jobs over 5 s get none: the trainer's timeout of 3 s costs them little.

**Wrong guess: that its jobs delay the wave most.** Its lease does. The leader deleted a silent predictor's key only after 2.5 s,
because a live predictor then stopped answering. Now a predictor registers again under its valid lease, so the leader deletes the key
after 0.25 s without a poll, if an erasure is waiting. A shorter lease would have cost availability when etcd stalls.

`wave_recovery.py --profile tiny --shapes uniform --hedge-seconds 0.05 --killed-node ...`, paced to outlast the kill, on a loaded
machine, one run each:

| | A follower | The leader |
|---|---|---|
| Before (`--min-slice-seconds 0.02`) | Not run | 11.6 s |
| After (`--shards 32 --nodes 4 --slots-per-node 2 --min-slice-seconds 0.01`) | 6.7 s | 9.0 s |

## Fences

- A wave is not fenced while its queue should drain within 2 s, for at most 10 s from its receipt. A bulk request that can be fenced
  whole on arrival still is, since that brings its acknowledgment forward by a whole job. At half medium the lowest vote was 121 to
  126 of 128, beside four individual erasures a second, where the released rule allows 104.
- An individual erasure restarts its shard's short job at any stage, even when the model is already announced. Before, it could
  wait for that job and then for the rest of the wave.

## Single requests

At half medium, 50,000 single requests at 10,000 a second ended 1.9 and 2.3 s after the last, where the bulk wave took 1.3 to 1.4 s.
**That misses the goal of the bulk time.** Nearly every shard needs another job after the last request, the running jobs finish first,
and each erasure has its own status changes, which keep the controllers at 0.9 cores.
