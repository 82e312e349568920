# One restore

## Problem

The first restore took records only from a backup, and erasures only from the nodes. Lost metadata without a backup was final,
and records that a surviving disk held were discarded. Two further faults were reproduced with one script, on one node:

| Steps | 37dd66a | Now |
|---|---|---|
| Back up, erase until `purged`, SIGKILL, delete the node's directory and any archive, restore with `--allow-lost-ledger`, repeat the erasure | `purged`, and one file still holds the user | The restore names the lost erasure. After the repeat, no file holds the user. |
| An old ledger, and an exclusive lock on the SQLite file | Exit 0: the metadata is deleted, and the erased user's records are restored | Exit 1, "database is locked" |

## Records from the disks

Only the last option was built.

| Option | Why not |
|---|---|
| Use each shard's newest manifest | It may belong to a job that never committed, and it lists no unfolded batch. |
| Reference the old objects in place | They may hold records of erasures that are already `purged`. |
| **Take the union of all segments and batches, and apply the whole ledger** | Chosen. Every stored record was sent by a client, and duplicates collapse. |

The union becomes one batch in memory on top of the backup's manifest, so the existing shard copy does the filtering, the
counting and the choice of checkpoints. The cost is memory for a whole shard. Segments that the backup holds byte for byte are
not read. The time of the new restore was not measured.

Without references there are no digests. A batch is checked against its own index, and a segment by recomputing each record's
hash. A test flips one bit in every byte of each kind, and no flip yields a changed record.

`--backup` alone could have kept its old meaning, or refused when the disks hold newer records. The first loses data by
default, and the second breaks recovery scripts. A merge can be undone with `--discard-newer-records`; a discard cannot.

## Unread data

A marker on each disk that a restore has read would be lost with an old snapshot of that disk, which would then block purges
for no reason. The control state lists the ids of the disks that were read instead. If the old metadata is current and every
segment and batch that it references was merged, nothing acknowledged is missing, so one absent node blocks nothing.

## Ledgers

An entry of a deposed leader looks exactly like a fork of one entry. Both are merged: the erasure was requested, and its caller
was told that it may have been applied.

The ledger only grows, so the record of a finished erasure cannot be deleted when its entry is lost. Ranks now include the epoch,
and a restore overwrites such a record with an empty one. It does the same for an erasure without which a later version may have
been served. Revocations and the new commit watermark are one write, because the old watermark is the evidence for some of them.

## What failed

- The search for a gap stopped at a head that was also required, and so missed a gap directly below the commit watermark. The
  property test did not cover that. The older test on real processes did, because the error named the wrong sequence.
- Corruption of the SQLite file was first read from the cause of the startup error, which the supervisor replaces. The restore
  now runs `PRAGMA quick_check` before it starts the store.
