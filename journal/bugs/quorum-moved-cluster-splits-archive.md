# A cluster that moves as a whole starts a second archive

With your own etcd, a cluster whose members all change their addresses writes a new ledger archive. Snapshots and backups from before the move then bring back
the users who were erased after it, so replace them.

Status: fixed.

## Found by

The independent test of [the fix for edited addresses](quorum-configuration-moves-members.md).

## How it showed

After a move and an erasure, the earlier snapshots served the purged user without any problem in the status. So did an earlier backup that was restored
elsewhere.

## Cause

Moved disks look like a copy of a stopped cluster, which must not take its original's archive or bucket prefix.

## Fix

The disks cannot tell a move from a copy, so the operator does. A node whose quorum has lost all its addresses refuses to start until
`node --moved`. That raises the quorum's generation, by which the cluster keeps its archive and its bucket prefix.

Raising the generation without a flag was rejected: it gives a copy its running original's archive and prefix.

## Cost

A move needs one start with the flag on every node. Copied disks of `expunge node` no longer start at other addresses, as with managed etcd.
Rehearse with a backup instead.

## Tests

- `tests/system/test_cluster_identity.py::test_snapshot_from_before_a_move_to_other_addresses_gets_the_later_erasures`
- `tests/cluster/test_quorum_keeper.py::test_cluster_that_moves_as_a_whole_keeps_its_archive_and_prefix`
