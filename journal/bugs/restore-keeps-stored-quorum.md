# After a restore onto empty disks, an existing etcd imposes the lost members

With your own etcd, a cluster that had been restored before stayed down if it lost every disk and was restored with most, but not all, members at new
addresses. The restore succeeded, and the nodes then adopted the lost members from etcd.

Status: fixed.

## Found by

The independent test of quorum records after rollbacks and restores.

## How it showed

A cluster of a, b and c had been restored once. It lost every disk, and its backup was restored with b and c at new addresses. The restore exited with 0.
After the start, every `quorum.json` had the old addresses, and the health was `down` with `no_leader`. Without the earlier restore, the cluster served.

## Cause

After the first restore, the leader commits the quorum record with the epoch as its `history_number`. A restore did not replace that key. The empty nodes found a
quorum with `history_number` 0, so `QuorumDriver._read_quorum` ranked the stored record higher, and the first leader published it.
`replace_lost_members` reads only the supervisors' records.

## Fix

With an existing etcd, the restore of `expunge node` replaces a stored record that has other members or another change with the record under which it ran.
It does so after its checks, so a refused restore leaves the record of the prefix's owner intact.

## Cost

One more read and at most one commit for each restore.

## Tests

- tests/system/test_restore_with_stored_quorum.py::test_second_restore_onto_empty_disks_keeps_the_configured_members
