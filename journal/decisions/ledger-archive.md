# The ledger archive

## The problem

Copy a data directory, erase a user until `purged`, put the copy back and start: release 0.1.0 served the user again, at
lower versions, without a warning. Every witness of the erasure was on the disks that went back. With only the ledgers
rolled back, the leader appended after a gap, because it checked just one direction.

The options below were compared by reasoning. Only the chosen design was built and measured.

## Recovery: a restore, or one commit

| Option | Cost |
|---|---|
| Run the restore by itself | Needs every node in restore mode, so supervisors would have to coordinate. Copies every record. |
| **One commit by a controller** | Valid only if the objects went back with the metadata. |

Disks that went back together are a consistent cluster, so the controller appends the missing entries, fences their shards
and jumps to a new epoch. The same code serves `up` and several machines.

The first plan missed that a bucket, or a node left out of the rollback, keeps later objects, which the old state would sweep.
The controller now asks every store for its highest attempt id and for the state's manifests and batches. Stores answered
nothing before their first sweep, so that took a new call. On a mismatch it refuses, and `restore --from-disks` keeps those
records. A fork goes the same way, which leaves one implementation of the merge.

## When to read the archive

Reading it at every election would turn an outage of the archive into one of the cluster at the next failover. A controller
that has seen a leader commit knows that the cluster was not at rest, and skips the check. Each leader still compares the
archive with its state before its first write, in the background, and steps down if the archive is ahead.

An unmounted directory looks like an empty archive. The ledger therefore records which archive it has written, and a
configured archive that has vanished stops a cold start. The default location of `up` is exempt: a container whose data is on
a volume loses its home directory at every replacement, and worked with 0.1.0.

## The bound on the version

Reserving versions ahead would give a strict bound, but then every cold start has to jump past the reservation, and the
history of voters needs consecutive versions. The archive instead gets the version after its commit, at most four times a
second. Any one such write after the snapshot reveals the rollback, and the new epoch then exceeds every lost version.

Archiving the entry alone is not enough for an acknowledgment. A snapshot taken while the erasure was queued has the entry
too, looks current, and serves the user until the deadline. Acknowledgments and purges therefore also wait for the enforcing
version. The simulation has this as the planted bug `rollback_check_ignores_version`.

## The layout

One mutable head object would need conditional writes against deposed leaders, and a second write for each erasure. Instead a
file's name holds its sequences, digest and version, so an append is one write and a late one is harmless. Files are grouped
in blocks of 1,000 sequences, and a full block is compacted.

| Entries in a directory archive | Opening it, 5 runs | Median append |
|---|---|---|
| 1,500 | 4.7 to 7.1 ms | 4.9 ms |
| 1,000,500 | 1.6 to 2.4 ms | 3.6 ms |

The last 500 entries had a file each. The difference is noise from other work on the machine.

## A ledger behind the metadata

Checking for the head's entry fails when the ledgers are emptied beneath a running leader: it appends the next entry, and the
head is present above a gap. Reading the whole chain at each start does not scale. The ledger holds the sequence through
which its chain was verified. That item goes back with the entries, so the check reads only what follows it.

## The cost of an acknowledgment

`python benchmarks/archive_latency.py --erasure-count 60`, on 32 cores that were overloaded by other work, with etcd and the
archive on one disk. The two clusters got erasures alternately.

| Load average | p50 without | p50 with | p90 without | p90 with |
|---|---|---|---|---|
| 71 | 47.5 ms | 54.0 ms | 63.2 ms | 80.1 ms |
| 64 | 39.9 ms | 43.2 ms | 58.7 ms | 59.3 ms |
| 40 | 24.5 ms | 25.8 ms | 34.5 ms | 42.2 ms |

The append could start with the ledger's, before the commit, and hide completely. An archive that is ahead would then no
longer prove a rollback, so it does not. A remote bucket was not measured; its PUT will set the latency.

## A backup from before the archive

A backup names its cluster's archive, but one of release 0.1.0 cannot. Restored into a new directory, it brought back three
users whose erasures were in the archive at the same location. Reading every archive there would apply a rehearsal's erasures
to the recovered original. A restored copy starts 32 epochs after its backup, so the restore now reads the archives that start
within 16 epochs of the backup, if the nodes have no record of the backup and no archive of their own has an entry. A copied
data directory from before the archive cannot be told from its original, so the erasures of both apply.
