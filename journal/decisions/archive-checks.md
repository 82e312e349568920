# Checking the archive like a replica

## The problem

Release 0.2.0 wrote the [ledger archive](ledger-archive.md) and read it only after a disaster, so nothing noticed when it was
useless. `tests/system/test_ledger_archive_checks.py` reproduces four cases on that release:

| Case | Result on 0.2.0 |
|---|---|
| Three members with the same path and separate directories | No problem reported |
| One erasure's files deleted | Not reported or repaired within a minute |
| A snapshot from before a move, started with its old setting | Version 5 served after version 7, without the erasure |
| Every disk deleted, and `user_id_type` omitted for a cluster with `string` ids | The erased user's record accepted |

The options below were compared by reasoning. Only the chosen ones were built.

## Which directory is the archive

The archive's id is a hash of the hosts, so that founding members agree on it without talking. For the same reason, three members
with separate directories each created a valid archive, and whichever led after a rollback found its own, without the erasure.

| Option | Why not |
|---|---|
| The leader writes a new token for each check, and the members read it | A write every 5 s, which a versioned bucket keeps for ever. It only reports: the wrong member can still lead. |
| Compare the archive's device with the data directory's | A mount of another empty export passes, and a bucket has no device. |
| **A random marker file, named in the ledger** | Chosen. It is written once. |

Only a leader writes the marker, so several controllers that start at once cannot each record their own. A member without the
marker cannot lead a cluster at rest, which is the fix. The report comes from the leader, which asks each member to read the marker
and to reach the leader's sequence and version. The second part exposes a copy of the directory, and takes listings only after
the archive has changed.

A directory below an empty mount point is usually on the disk that a snapshot restores, and then nothing can reveal the rollback.
`purged` therefore waits while some member denies the archive and none confirms it. Acknowledgments do not wait for any check.

## Gaps

File names hold their sequences, so one listing shows a lost entry in the newest block, where a rollback needs them. Damaged
files and lost final records show only in the content. The leader reads one block at a time, and then pauses for 2 s a file and
1 s for every 10 KB. The same task compacts, because a compaction between a listing and its reads would look like damage.

The first scrub asked the ledger only for erasures of which the block had no record. Fault seed 2004 showed that this is too little:
a failover had purged one erasure twice, the later record was truncated, and after the loss of the ledger the receipt had the earlier
time. The scrub now compares every erasure's time of purge with the ledger's.

Readers now skip what is lost. My first comparison assumed that the cluster's own entry fills a gap with its sequence. That is
wrong after a restore, which gives the entries after a gap lower sequences: the archive would have stayed "ahead" for ever. The
comparison jumps to the next intact entry instead.

## Moves

A pointer in the old archive is not enough by itself. A rollback combined with an edit of the setting, which the old error message
advised (`"none"`), never opens the old archive. The search therefore starts from the ledger's record, whatever the setting is.

| Case | Decision |
|---|---|
| The old directory is absent | It may be unmounted, and misleads no start meanwhile. The leader retries the pointer silently. |
| The old location is the default of `up` | A start accepts its absence, so the leader creates it to hold the pointer. |
| The cluster returns to an old location | The pointers are reversed after the back-fill. Before it, a second rollback would miss erasures. |
| The old bucket has static keys that the new setting lacks | Reported until the operator deletes it. Sealing the keys in the ledger would put them into every backup. |

## Id rules

The supervisor of an empty directory reads them before it stores its specification, because that cannot change afterwards. It
inherits only the id rules: a user who deletes the data and the `[model]` table expects the default model. An archive of 0.2.0 has
none, and either default may have been in force, so the operator must then state `user_id_type`.

## Cost

`PYTHONPATH=. python journal/experiments/archive_idle_cost.py` runs three idle nodes on SQLite, with ten purged erasures and the
archive in a mock bucket.

| In one minute | GET | LIST | PUT | Written to the disks |
|---|---|---|---|---|
| 0.2.0 | 12 | 0 | 0 | 170 KB/s |
| With the checks | 59 | 17 | 0 | 170 KB/s |

The checks write nothing. The 170 KB/s are the leader's heartbeat commits and the three ledgers' writes; on etcd they are 920 KB/s.
`python benchmarks/archive_latency.py --erasure-count 60`, at a load average of 45 on 32 cores, gave a median acknowledgment of
25.9 ms without an archive and 25.5 ms with one, and 42 and 39 ms at p90.
