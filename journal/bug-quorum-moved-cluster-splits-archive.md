# A cluster that moves as a whole starts a second archive

With your own etcd, a cluster whose members all change their addresses writes a new ledger archive. Snapshots and backups from before the move then bring back
the users who were erased after it, so replace them.

Status: open.

## Found by

The independent test of [the fix for edited addresses](bug-quorum-configuration-moves-members.md).

## How it showed

After a move and an erasure, the earlier snapshots served the purged user without any problem in the status. So did an earlier backup that was restored
elsewhere.

## Cause

Moved disks look like a copy of a stopped cluster, which must not take its original's archive or bucket prefix.

## Fix

None yet. Raising the quorum's generation keeps the archive, but gives a copy its running original's archive and prefix, which is worse. The move needs an
explicit step, like `adopt-prefix`.

## Cost

None yet.

## Tests

tests/cluster/test_quorum_keeper.py::test_cluster_that_moves_as_a_whole_keeps_its_archive is expected to fail.
