# Stricter checks, recoveries and the shipped defaults in the harness

## The problem

Independent tests found bugs that the fault harness had never reported. A review of its history showed why. Every campaign cut the stores'
write delay from 20 s to 0.2 s and slowed training, none corrected a stored record, and no recovery followed a change of machines. Several
checks of the harness and of the simulation had also been relaxed after a failing seed.

## New campaigns

Each is an option or a new group, so existing seeds draw the same faults.

| Campaign | Why |
|---|---|
| `--shipped-defaults` | Kills and power cuts meet models that are only in memory. The short delay stays the default, because it puts more checkpoints on the disks for the search. |
| `--corrections` | No version may have a weight for a superseded canary once its correction has voted. Markers can now be damaged. |
| `--kinds recovery` | Two machines are replaced in turn, all nodes but one are rolled back, or a node starts late. |

In the group `recovery`, and until lost disks are declared destroyed, an erasure may lack counts if it is sent after a recovery that could not read a disk, as docs/backup.md says.

Two fixed bugs are now planted ones. [The unreachable leader](../bugs/leader-unreachable.md) had escaped because a random partition is lifted after
a few leases, long before any timeout; its scenario holds the partition until the acknowledgment. [The deadlock](../bugs/trainers-deadlock-after-corrections.md)
needs pipelined jobs, corrections and remote reads, and [a planted bug did not reach workers](../bugs/harness-workers-lack-planted-bugs.md).

## Checks that are stricter

| It accepted | Now |
|---|---|
| After a loss of the metadata, an unpurged erasure could change every time, its first clean version and its counts. | Only the counts, and only before `retrained`. A repeated purge changes only the state and `purged_at`. |
| Every predictor was excused during a change of the quorum, and workers were not judged. | It takes two impaired grantors. A worker is excused only in a round with a worker's fault. |
| An unpromoted ensemble could answer 409 for ever. | For 180 s without an outage, the limit of any other recovery. |
| Any predictor could answer from the old epoch for a lease after a rollback. | No node's predictor may. A worker outlives the rollback, and holds its lease. |
| `damage_archive` spared the oldest of the listed entry files. | It does not. |
| `uncleared_buffers` was found in one run of two, and had been replaced. | It is planted again, for runs by hand. The default write delay keeps the blocks from being reused, and a search follows each scenario. |
| The size check of migrated models passed without a model file. | It needs one. |
| The simulation suspended P6 for any fault of a grantor, a change of the quorum and unloadable models. | Only while a majority of the grantors may be impaired, which is A6. |
| The general seeds no longer had to reach a change of the quorum or an upgrade, and the replacement's layout had moved. | Both paths are required again, upgrades are back at 5%, and the old layout is a profile. |
| Two planted bugs could be reported under another promise. | A test also finds each by its own check. |

## Checks that stay

| Check | Why it is right |
|---|---|
| Tests compare digests after a power loss only once the cluster has settled, and damage files only after the flush. | A model that was only in memory is retrained, and there is no file to damage before the flush. `--shipped-defaults` checks the versions in between. |
| `damage_archive` kills the leader, and rolls back only after the repair. | Only the scrub finds changed bytes, and a new leader starts it at the newest block. An earlier rollback would destroy the last copy. |
| A recovery excuses every predictor. | Every node is stopped. |
| The check of each predictor skips shadow requests. | P4 covers the promoted ensemble, and each shadow request has a twin for that one, to the same predictor. |
| `rollback_check_ignores_version` makes `is_behind` false. | It always zeroed both numbers. The comparison of the ledger's head, which it kept, is no longer in that function. |
| The simulation does not require the committed version without a token, or the leader's lease checks. | P3 requires the version of every earlier reply, and that is checked. The grantors hold the leases now, and have their own checks ([leases](leases-from-memory.md)). |
| The floor is excused if an overdue erasure has no route for a newer ensemble. | The ledger has keyed hashes, from which no shard of another layout follows. At the deadline, P6 overrides the floor. |
| The torn range of a partial copy is no surviving record. | No digest can confirm it, and the rolled-back or lost disks had the other copies. |
| Concurrent requests for the same targets may have the `received_at` of either. | They are one erasure. The deadline is checked from each request's own first send. |
| A receipt's digest need not be that of the first clean model. | Censuses do not see every version, so the first is unknown. The digest must be that of a model without the records. |
| A controller in a long commit is not listed as the simulation's leader. | It would not answer the probe by which real processes find the leader. |

## What the harness still lacks

- Latency alone and slow reads, for want of `netem` and of a private cgroup. All disks full to the last byte.
- TLS, retention, and damage to an archive in a bucket.
- The simulation has its own predictor, so only the harness and the system tests run the real loader.
- The search of a store's buffers decodes only the first 64 KiB of an object.
- `--shipped-defaults` keeps one trainer slot on each node and few shards, and never outlasts the deadline of 15 minutes.

## Runs

`python -m faults --seed SEED ARGUMENTS`, up to three at once on four shared cores, at a load average of 60 to 250. A plus sign marks uncommitted changes.

| Seed | Commit | Result | Arguments |
|---|---|---|---|
| 2004 | 3298ed4+ | Finding 1, after 11 of 37 faults | `--fault-count 25 --operator-fault-count 12 --ensembles --kinds damage operator replace_ensemble` |
| 2004 | 77cdeb4+ | Finding 2, and no other violation in 37 faults | The same |
| 4001 | 419f5b5+ | Findings 1 and 3 | `--fault-count 0 --operator-fault-count 6 --node-count 5 --kinds recovery` |
| 4002 | 6e8d93a+ | Clean | The same, with `--backend s3` |
| 4003 | 77cdeb4+ | Finding 4 | `--fault-count 16 --operator-fault-count 2 --shipped-defaults --corrections --kinds default damage_new_objects roll_back_cluster restore_cluster` |
| 1 | 77cdeb4+ | Clean | `--fault-count 3 --shipped-defaults --corrections` |
| 2004 | 0c557ac, before a rebase | [A compaction hid damage](../bugs/archive-compaction-hides-damage.md), at fault 12 | Those of the first row |
| 2004 | a3e3315, before a rebase | Clean in 37 faults | The same |
| 4001 | a3e3315 | Clean | `--fault-count 0 --operator-fault-count 1 --node-count 5 --kinds start_late_after_rollback` |

Each of the three planted bugs that run by hand was reported in its one run. The longest time without a shadow voter in seed 2004 was 37 s.

1. **Timeouts under load.** Seed 2004 ran beside another campaign and the simulation. Its median purge took 38 s, so `damage_archive`, which waits for
   several, exceeded 180 s. With less load, that fault took about a minute. In seed 4001, all five predictors timed out within the same 3 s, in which the harness's own replies came in bursts.
2. **The checker rejected null counts that the manual allows.** After `lose_most_disks`, 24 erasures had none. All arrived in the 3 s before the harness
   declared the two lost disks destroyed, as [the fix for absent disks](../bugs/receipts-absent-disks.md) intends. [The check was replaced](../bugs/harness-rejects-counts-of-lost-disks.md).
3. **[A merge dropped final counts](../bugs/restore-merge-drops-final-counts.md).**
4. **The checker demanded the floor after every node was killed.** With the default write delay, `kill_cluster` lost five of six voters' models, and one shard of eight voted for 8 s.
   [The product now prefers that to 503](../bugs/serving-floor-after-power-loss.md), and the manual says so. [The check was replaced](../bugs/harness-demands-floor-after-lost-models.md).
