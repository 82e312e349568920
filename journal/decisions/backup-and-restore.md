# Backup and restore

## Problem

A backup is older than the ledger. Copying it back and letting the normal erasure path catch up satisfies P2, but breaks P8:
an erasure that is already `purged` would have its records on three disks again, until the next sweep.

## Options (only the last was built)

| Option | Why not |
|---|---|
| Copy the objects and a metadata snapshot; fence, retrain and purge afterwards | Breaks P8 for as long as a retrain and a purge take. |
| Back up only the records, and import them | No shard votes until it is trained from nothing: 72 hours of work for the slow model. |
| Let the restore act as the leader, so that the stores accept its writes | It would have to issue sweep views, and a wrong one deletes the old objects before the new commit exists. |
| **Filter in memory, write under a new epoch, replace the state in one commit** | Chosen. |

One function, `training/shard_copy.py`, does both directions: it is the rewrite job, reading from one object store and
writing to another. So a backup is filtered too, and holds nothing that was acknowledged before it. No rule about tainted
checkpoints was needed: those whose key is in the chain of the remaining records are kept (I2). Stores run without a leader
during a restore, and so never sweep.

The mark of the new epoch doubles as the crash guard. Once it is in the ledger, the old metadata is "rolled back" by the
existing check, so a half-restored cluster has no leader and registers no predictor. The tests exit at three points.

## Holes found while writing it

1. **Empty ledgers look like a cluster without erasures.** Three emptied nodes initialize each other, and one start gives
   them a mark. Comparing commit numbers fails once the new cluster has run longer than the old one. Now each backup adds a
   random key to the ledger, and a restore requires it.
2. **An emptied ledger node copies its peers when it starts**, so "all three answered" proves nothing afterwards. For `up`, the
   files are checked before any process starts. On several machines this remains open, and the docs say so.
3. **The restore removes the records, so the next train job matches none**, and a queued erasure would report
   `matched_records = 0`. The restore now stores its own counts, and the train job adds only the model's digest.
4. **A `purged` erasure that is still in the control state** would be tracked against a fenced shard and purged a second time.
   It is moved to the ledger instead.
5. **Unfinished erasures live only in the metadata store.** Their state is taken from the old store if it can be read (a
   rolled-back one is old, not wrong), else from the backup, else the restore acknowledges them. On several machines it
   first removes the registrations and waits one lease (I6).
6. **With a lost ledger the last epoch is unknown**, and stores never sweep objects of attempts that look like future ones.
   That restore skips 32 epochs.
7. **Three ledgers rolled back to just after the backup have no gap.** Found while writing the limits in the docs. The restore
   now also compares the chain with the head in the old metadata store, if that survives.

## Measurements

`experiments/backup_timing.py`: 3 million records, 32 shards, three nodes on one disk. The backup is 909 MB, of which about
385 MB are segments and the rest checkpoints and models. The 32 cores had a load average of 230 to 320 from other work, so
only the ratios mean much.

| | Seconds |
|---|---|
| Import until trained | 55.1 |
| Backup, three runs | 7.0, 4.2, 4.9 |
| A local copy of the same files with fsync, after each | 3.7, 2.0, 2.4 |
| Restore without later erasures, two runs (segments are written three times) | 9.6, 10.5 |
| Restore after 5,000 uniform erasures, which name every shard | 17.0 |
| Backup and restore with 20,000 unfinished single erasures (another run) | 11.5 and 9.8 |

About 3 s of a restore are fixed: imports, starting the stores, and 0.6 s of watching for a leader. Verifying the whole backup
first was expected to be the worst gap, and takes 0.2 to 0.4 s from the page cache. The rest is the copy. When every segment is
rewritten it costs 3 µs of CPU a record in the command, and a profile shows no hot spot beyond Parquet's own encoding (35%) and
decoding (17%). Nothing was optimized: at this load, no change could have been measured.

## Export, local audit, backup and restore at small and medium

`experiments/compare_commands.py export`, with three nodes on one disk of a virtual machine with 32 AMD EPYC CPUs. 8ffc87a
alternated with the same tree without the two changes below. The host was contended: the CPUs waited for it 69 s during the
medium runs. The small runs had 8 CPUs, beside two other benchmarks, and 143 s of such waiting for all three.

| Seconds | Small, before | Small, after | Medium, before | Medium, after |
|---|---|---|---|---|
| `export`; after: no compression or statistics (4b7ad21) | 2.2, 1.8, 1.6 | 2.2, 1.9, 1.6 | 23.1, 22.1, 22.0 | 19.0, 11.9, 12.7 |
| The exported file, MB | 28 | 34 | 2,938 | 3,609 |
| `audit --records`; after: partitions in threads (bf36dce) | 3.4, 3.3, 2.9 | 3.1, 3.3, 3.1 | 15.7, 16.2, 10.9 | 15.1, 15.4, 13.8 |
| `backup`, one run | | 1.4 (141 MB) | | 8.0 (7,110 MB) |
| `restore` without later erasures, one run | | 5.0 | | 20.5 |

The export is 1.2 to 1.9 times as fast at medium, for a file that is 23% larger; real text may compress better than this
synthetic text. **The audit's threads show no gain**, and the fastest run was without them. Both audits read the same file.
