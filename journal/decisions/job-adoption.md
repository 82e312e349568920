# Adopting jobs, and slow nodes

## Problem

A new leader closed every attempt of its predecessor. An election in a wave therefore repeated the running jobs, and also the finished
ones whose group was not yet committed. A slow or dead node kept getting jobs, and nothing named it.

## Adoption

An attempt may continue only if no sweep view has closed it, since a store may otherwise have deleted its objects.

| Option | Verdict |
|---|---|
| Store every open attempt | Not built. Each job would cost a commit of its whole snapshot, and it would not keep the uncommitted results. |
| Keep all earlier attempts open in the first views | Not built. It opens attempts that an earlier view has closed, so a late write could follow a confirmed purge. |
| **Store only what was closed, and let the trainers offer their jobs** | Chosen. Nearly every close saves the shard's record anyway. |

A new leader releases no view for one second. That would delay every start of a cluster, whose stores serve nothing without a view, so
the first store that has none ends the period.

Three nodes on etcd, four first trainings of about 9 s, and the leader's controller killed after 5 s. One run each, on a busy machine:

| | Settled after | Attempts that finished |
|---|---|---|
| 0.2.0 | 13.5 s | 1025 to 1028, the new leader's |
| With adoption | 10.1 s | 2 to 5, the old leader's |

A report can reach the new leader before the offer, or the old leader after the offer was built. Both would leave an adopted job
without its report until the 300 s timeout, so a trainer reports an offered job twice. My first version repeated every report whose
attempt was still assigned, which three existing tests rejected.

The simulated trainers also offer cancelled and failed jobs. With `closed_attempt_id` never raised, the simulation reports a sweep
violation. Finding it took 92 s, so only the scripted tests of that rule are in the suite.

## Slow nodes

| Signal | Use |
|---|---|
| Four of a node's last seven short jobs took three times the expected time, or lost to a speculative attempt | It keeps one slot, whose jobs show when it recovers. Its ingest jobs get speculative attempts too. |
| A trainer has not polled for 1 s | It gets no job. Its timeout stays 3 s. |
| The best of a disk's last five busy windows is under a fifth of the median node's | Only named. Jobs write to memory, so they need not be slow there. |

Long jobs do not count, because a node at a third of the speed still shortens their wave. Both problems are notices: cold caches make a
restarted node slow, which must not hold up a rolling restart. The thresholds are reasoned, and were tested only in simulated time.

Simulation seed 1443 found that preempting an audit no longer frees a slot if its trainer is suspended. The leader would have crashed.

## A share of less than one slot

The fault campaign with one slot and one erasure a second left a build at 68% for 180 s on an overloaded machine. An eighth of fewer than
eight slots rounded to zero, so every job of the build was preempted. The share is now one of time. A job must first have earned its
expected duration, so that a long one cannot lengthen a single wave by more than that share.
