# How the leader stores its state

## Problem

The starting design packs shard state into a few etcd keys and rewrites the ones that change. That covers shards, but
not erasures. A wave of 50,000 single requests gives 50,000 unfinished erasures, each with its own acknowledgment time,
and one fence can acknowledge several hundred of them. etcd allows 128 operations and 1.5 MiB in a transaction.

## Options (worked out on paper; only the last was built)

| Option | Why not |
|---|---|
| One key for each erasure | A fence that acknowledges 390 erasures (50,000 over 128 shards) needs 390 operations. |
| One key for each ledger entry, with per-shard progress inside | At 100 entries a second, a fence touches every entry of the wave: 500 keys. |
| Per-shard lists of (sequence, version, time), from which an erasure's state is derived | Fits a transaction, but the lists grow inside the shard pages for as long as one dead node holds up purges, and then a commit that touches every shard no longer fits. |
| Persist the events and replay the state machine | Any change to the scheduler changes what an old log means. |
| **A journaled dictionary** | Chosen. |

The state machine marks keys of a dictionary as changed. A commit is one value holding all changes, split into 512 KiB
parts when it is larger; only the last transaction advances the commit number. When the log is over 1 MiB plus three
times the state, the next commit is a full snapshot and deletes the log. No limit of etcd reaches the state machine,
apart from 40 predictor registrations a commit.

Predictors must not decode a wave's erasure records on their event loop, so the voters are written a second time, in at
most 64 plain keys, in the same transaction.

## Two things that are not stored

**Attempts.** Only an upper bound of the ids is durable: one commit [reserves 1,024](erasure-admission.md), and a new leader
starts above it. A new leader treats every earlier attempt as closed. The cost is that a
failover restarts running jobs from their last committed checkpoint, at most one slice of work each. The gain is that
no reconciliation with trainers is needed, and that the sweeper's rule (unreferenced and closed means garbage) holds
across leaders without a second thought.

**Watches.** Every Python etcd client was found to lose watches silently on a frozen member. Expunge uses none. The
leader pushes committed versions to predictors by long poll. A pushed version grants no lease, so a deposed leader's
push is harmless. Standbys poll the commit number five times a second and count silent polls, not seconds: while etcd
itself stalls, the leader cannot commit either, and a takeover would only restart jobs.
