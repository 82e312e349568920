# Two restores at once lose records

Two operators restored one cluster from two machines, and both succeeded. If only the first had a backup, the second committed shards without its records.

Status: fixed.

## Found by

A run of the fault harness, which ended with null counts. A test of the suspected order then showed the loss.

## How it showed

A whole restore of a backup ran between two steps of a restore from the disks. The cluster then had none of the records.

## Cause

A restore listed the disks, and read the metadata's position afterwards. The loser also raised the ledger's epoch before it learned that it had lost, which made the winner's commit look rolled back.

## Fix

The position is read first, so that any commit of the other restore fails this one. A restore takes the leader's key before its first other write.

Comparing the ledger's watermark around the listing was rejected: the other restore may have raised it before both reads, and commit after them.

## Cost

One more write to the metadata store. If etcd does not answer, other errors appear only after its timeout of 20 s.

## Tests

- `tests/cluster/test_concurrent_restores.py::test_restore_that_another_one_overtakes_changes_nothing`
