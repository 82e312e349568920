# One recovery

## Problem

0.2.0 had three recoveries: `restore`, the start after a rollback of every disk, and the repair of a ledger from its archive. Each
chose its own chain, and two built a control state. Directed faults gave wrong answers that random ones had not. Each was
reproduced on 0.2.0 by the test that now covers it, or by the same steps against the old functions.

| Steps | 0.2.0 | Cause |
|---|---|---|
| Back up 5 records, promote an ensemble with an empty shard, delete the old one, add records, and restore intact disks | The deleted ensemble with 5 records is served | A shard without a manifest counted as lost |
| Start on empty disks, with the archive intact | `status --wait-healthy` exits 0 | Only a log line said that records were lost |
| Erase a user then, and restore a backup | `matched_records` stays 0 | A finished status was never compared with what the restore removed |
| Lose the ledger after a 202, and restore twice | The second lists no lost erasure | The first had replaced the only evidence |
| Roll back to before a retention cutoff | All 8 shards vote with expired records | Only the restore's builder knew about cutoffs |
| Restore a backup that is newer than a rolled-back snapshot | Refused | The backup's marker went back with the ledger |
| Restore from a partial copy whose ensemble was deleted | Its records are dropped | A range was used only by its own shard |

Most rows are a rule that one path had and another lacked.

## The plan

`plan_recovery` takes all evidence and returns the history, the shards, the statuses and the report. A repair of the ledger is
a plan that does not replace the state. A start differs from a restore in its consent, and in keeping the objects.

Whether a shard is lost is known only after reading it, but reading needs the plan's chain and catalog.

| Option | Verdict |
|---|---|
| Verify every object before planning | Not built: it reads everything twice. |
| A second function that completes the plan | Not built: that is how 0.2.0 came to repair a status in four places. |
| **Call the same function again, with the written shards as evidence** | Chosen. If the second plan needs another ensemble, the executor writes that and plans a third time. |

The two old builders disagreed on a purged erasure whose data is back. The start reset `retrained_at` and `purged_at`, and the
restore only `purged_at`. The plan does the latter, which changes less of a receipt.

The two callers write in different orders, on purpose. A restore writes the ledger's new epoch first, so that no controller leads
over half-written shards. A start writes it last, because otherwise a crash would turn an automatic recovery into a manual one.

## Was anything lost?

The archive had only entries and the version. The version also rises for an erasure, which a recovery repeats, so every rollback
would have needed an acceptance.

| Candidate | Why not |
|---|---|
| The last batch number | 0 means "no records" to retention, so a recovery cannot raise it, and the next rollback would report the same loss again. |
| The catalog's revision | A raised one would beat the newer catalog of a backup. |
| **A counter of ingests and ensemble changes** | Chosen. A recovery raises it to the archive's. It is written beside an append, in parallel, so an acknowledgment waits for no second round trip. |

An archive or a snapshot of 0.2.0 has no counter, and any rollback then counts as a loss.

The report is in the control state, not in the ledger, because the health is computed from that state. It is therefore lost with
the metadata. A restore commits it as unseen, prints it, and commits again, so a kill in between leaves a health problem.

For the erasure on an emptied cluster, the first idea was to give null counts to every erasure until the report is accepted. That
costs counts which are right, and misses an operator who accepts first. The restore now compares what it removed with the stored count.

## Lost shards and deleted ensembles

0.2.0 copied every ensemble into every other after each restore. Now only an ensemble with a lost shard is a target, and one
complete ensemble is the only source. A copy job still sends its records to all shards of the target, where duplicates collapse.

Only current metadata proves that a shard without objects is empty. Without it the shard counts as lost, which at worst brings a
deleted ensemble back as a source.

An interrupted restore has raised the watermark, so its repetition took intact metadata for old. The simulation showed that in 1 of
1,200 seeds, and I first excused it as harmless. The fault harness then showed the cost: needless copies into the promoted ensemble,
and null counts for the erasures of those seconds. The restore now writes, with its watermark, the commit that it found current.

A deleted ensemble is never promoted, even if it has the only records. The promoted one then has no voter until the copies arrive.
An operator may have deleted the model for a reason, and can promote it with one command.

## The simulation

The old seeds checked only the first commit of a restore. The new ones stop the cluster, damage it in one of nine ways, and run the
real executor, which crashes in 30% of the runs. A new cluster then continues under faults, and may be recovered again. Half of the
seeds change ensembles and 40% have retention. Their trainers use the real tombstone follower, whose cache survives the recovery.

It found two faults in the new plan, which the tests on real processes had passed:

| First seen in | Fault |
|---|---|
| 1 of 400 seeds | A second restore promoted the deleted ensemble that the first had brought back. The catalog now marks it. |
| 2 of 1,200 seeds | A snapshot between the first batch's write and its commit references no object, so a purge was not reopened, and the batch held the user. 0.2.0 had the same rule. |

2,000 seeds then passed, with 2,644 recoveries and 864 crashes. The general mix detected every planted bug, but one needed 148
seeds, and 862 after an unrelated edit had reshuffled them. Five further ranges of seeds therefore concentrate on the rare paths.

| Planted bug | Seeds until detection: general mix | Its own range |
|---|---|---|
| The follower compares only sequences | 4 | 4 |
| A rollback keeps purges | 6 | 15 |
| A rollback reports no lost records | 9 | 2 |
| A rollback keeps expired records | 17 | 19 |
| A lost shard gets no copy | 19 | 7 |
| A repeated restore forgets the report | 36 | 1 |
| A restore promotes a deleted ensemble | 49 | 4 |
| An empty shard counts as lost | 148 | 5 |

One seed failed the vote floor wrongly. An overdue erasure had no route for an ensemble that was created while it waited for the
ledger, so the deadline fenced all of that ensemble. The checker now reads the routes.

My first 16 failing seeds were faults of the simulation: each new cluster drew another quorum than its state named, and the
checker did not know that the loaded erasures were enforced. A seed took 0.28 s of CPU, against 0.23 s for a leader's, on a busy machine.

## Costs

- **The source did not shrink.** The commit that replaced the three paths added 1,876 lines and removed 1,420. The report, its
  command and the counter are new, and the old rules were mostly needed: they moved, and now exist once.
- **An automatic recovery reads the whole ledger and archive**, where 0.2.0 read their ends. Decoding both and planning took 2.9 to
  4.4 s of CPU and about 370 MB for 100,000 single erasures, on a busy machine. Sharing the decoded items of equal copies gave 240 MB,
  and was not kept. Bounding it needs a chain that starts at a common entry. A start that finds nothing ahead reads only the ends.

## Arrow's padding

A range of a batch is padded with up to 63 bytes of the next shard's rows. Those are accepted rows of the same batch, whose users'
prefixes the leader has, and a partial copy is deleted with its batch. Suppressed rows are removed before the ranges are cut, and
segments and exports are built from exact buffers. So the padding outlives no purge, and it stays.
