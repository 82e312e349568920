# Operator faults in the fault harness

The harness had run thousands of crashes, partitions and bad disks, and none of them found the recovery bugs of 0.1.0. Those
needed a person: a backup, a lost directory, a snapshot put back. Its one restore also excused every record since the backup,
although a restore now keeps them. The harness now follows the documented procedures under load.

## What is promised, and its check

| Promise in the documents | Check |
|---|---|
| A restore keeps every record of the backup or a surviving disk. | The stopped disks are searched first. Only a record that is in none of them and is newer than the backup may be missing from the export that follows. |
| With an archive, P2, P3 and P8 survive the loss or rollback of every disk. | No acknowledged erasure is sent again. After a rollback, each new report of `purged` binds the disk search again. |
| Purged erasures are unchanged by a restore. | Every field is compared across it. Only a rollback may change the last two times, and only of later purges. |
| Each loss has one documented symptom and one command. | Another error code, or a failed command, ends the run. The old harness repeated a failed restore. |
| A rehearsal is safe. | The copy erases the retained canaries, and must be refused the original's `etcd_prefix`. |
| The deadline needs no leader. | No reply past `received_at` plus the deadline has the canary. |
| Every statement of a receipt is true. | Its times count as evidence for P2 and P8, with 0.1 s of tolerance. The other fields are compared with the history. |

The final export alone would miss most lost records, because the workload erases nearly every user within seconds. Hence the
export after each recovery.

## Bugs found

| | Seen | Cause | Fix |
|---|---|---|---|
| 1 | After a rollback, a purged erasure went from 2 matched records to 0. Its receipt would start "No records matched". | The snapshot preceded the ingest, and the job counted again. | The recovery copies the archived results. |
| 2 | After a rollback and then a restore, `purged_at` went back by 22 s, to a time when the disks held the text (179 violations of P8). | The archive had both purges, and a tie chose either. | The later purge wins. |
| 3 | A purged erasure got another `acknowledged_at` and `first_clean_version`. | `purged` was reported up to 0.25 s before the final record left the metadata store. | The archive gets the record first. |
| 4 | With lost metadata, erasures in progress matched 0 records, and their receipts signed that. | The records were swept, and only the metadata had the counts. | `has_partial_counts`; the receipt omits counts and digests. |
| 5 | Every node was rolled back and the existing etcd was not. Seven acknowledged records that the disks held were gone after the restore. | An unreadable manifest protected its shard's objects, but not the batches that it had replaced. | A store keeps batches until it has read each manifest once. |
| 6 | An erasure sent to a frozen leader got a later `received_at`. This was known before the runs. | Its age was fixed when the gateway sent it. | The gateway sends its clock, which the leader trusts only within its own stall. |
| 7 | Five nodes never resumed after a power loss. Two members had left, a restore had founded etcd anew, and they had joined again. | A former member still had the old etcd's higher start counters, so its peers took their own disks for old copies. | A node that joins forgets its peers' counters. |
| 8 | After a rollback, a wave went from 82 matched records to 0. | The snapshot fell between its retrain and its acknowledgment, so the leader summed its results while loading it, before it had read them. | The sum waits for the first iteration. |

Bugs 1 to 4 all appeared in one run of four faults. A store that exited when its first sweep was late also stopped a five-node
run; that was fixed separately.

**Options for 3.** Hiding `purged` from replies until the archive confirms leaves a window at each failover, since the new leader
cannot know what was reported. Writing first has none. It can leave two records of one erasure, which fix 2 resolves. It
delays `purged` by one archive write and up to 0.3 s; that figure is from the timers, not measured. Without an archive, the
window remains until the ledger has the record.

**Options for 4.** Exact counts would need every job's result in the ledger before its rewrite, which is a write for each shard
on a wave's path. That was not built. The first fix trusted the counts of every erasure that the old metadata knew. Seed 102 broke it:
rolled-back metadata knows the erasure, and lacks its later results. The counts are now trusted only if every object of the old
state still exists. The commit watermark is no such evidence, because an interrupted restore advances it.

**Options for 5.** Keeping batches whenever a manifest is unread would starve purges, since a busy node misses one in most rounds.
Refusing to lead when the ledger is behind misses a rollback without erasures. Until a store has swept each shard once, it
confirms no round anyway, so keeping batches in that time delays nothing.

## Wrong checks

- A second rehearsal lacked the users that the first had erased. It used the same path, and so was the recovery of the first
  copy. That is the safe reading, so the harness and the documents now use a new path.
- A deadline fence emptied the vote, and the cluster was killed before the acknowledgment. The checker found such fences only
  by `first_clean_version`, which was then the restore's. It now also finds them by the erasure's age.
- Two requests for one record waited for a leader, and the later one reached it first, so `received_at` was 6.2 s late for the
  earlier. The check now accepts the time of either. A gateway gives up after 20 s, which the default fence margin of 60 s covers.
- `lose_ledger` met `ledger_rolled_back`, because the crash fell between an entry's commit and its archiving. That is documented.
  The harness now follows the message, and fails unless the restore reports a lost erasure. Cutting a node off from its archive
  just before the crash exercised that path.

## Limits that remain

- An erasure stays `purged` while an old disk awaits its first sweep. A restore and the automatic recovery take the state back
  ([the promise check](promise-check.md)).
- `--allow-lost-ledger` is needed even with an archive, which may lack queued erasures.
- Without any ledger or archive, only a clock could order two restores of one backup, and 8,191 epochs cannot encode one.
- A receipt's digest is checked to be a model of that shard without the records, but not to be the first such model. About 4%
  of the digests belong to models that no census saw.

## Runs

`python -m faults --seed S --fault-count O --operator-fault-count N`, up to five at once on 32 cores with a load average of 30 to 160.
The code changed between runs. Runs that were interrupted for that are left out.

| Seed | Other flags | N | O | Seconds | Result |
|---|---|---|---|---|---|
| 1 | `--kinds lose_metadata roll_back_cluster` | 4 | 0 | 223 | Bugs 1 to 4 |
| 3 | `--backend existing_etcd --kinds rehearse_restore lose_ledger lose_most_disks` | 5 | 0 | 215 | Passed |
| 4 | `--kinds lose_leader outlast_deadline restore_cluster` | 4 | 0 | 193 | Passed |
| 101 | | 16 | 12 | 586 | Wrong checks |
| 102 | `--backend existing_etcd` | 16 | 12 | 573 | Bug 4 |
| 103 | `--node-count 1` | 15 | 12 | 394 | Passed |
| 110 | `--backend existing_etcd --kinds roll_back_most_disks` | 4 | 0 | 511; 305 | Bug 5; passed |
| 111 | | 16 | 12 | 719 | Passed |
| 112 | `--backend existing_etcd` | 16 | 12 | 729 | Wrong check |
| 113 | `--backend s3` | 16; 8 | 12; 8 | 339; 448 | Ended by a wrong check; passed |
| 114 | `--node-count 5` | 16 | 12 | 453 | Bug 7 ended the first run, and the second found bug 8 |
| 115 | `--backend existing_etcd` | 16 | 12 | 602 | Passed |
| 117 | | 16 | 12 | 505 | Passed |
| 118 | `--backend s3 --node-count 1 --kinds lose_ledger` | 14 | 0 | 319 | Passed |
| 119 | `--kinds lose_metadata lose_most_disks roll_back_cluster rehearse_restore` | 7 | 0 | 204 | Passed |
| 120 | `--backend existing_etcd` | 8 | 6 | 176 | Passed |

## Cost

An operator fault is mostly process starts: up to three for each node, and 21 processes for three nodes. Importing a gateway
took 5.3 s of CPU on a loaded machine whose environment had no bytecode cache, and 3.3 s after `python -m compileall`.
