# After a restore onto empty disks, an existing etcd imposes the lost members

With your own etcd, a cluster that was restored before stays down if it loses every disk and is restored with most, but not all, members at new
addresses. The restore succeeds, and the nodes then adopt the lost members from etcd. Give the restore a new `etcd_prefix`.

Status: open.

## Found by

The independent test of quorum records after rollbacks and restores.

## How it showed

A cluster of a, b and c had been restored once. It lost every disk, and its backup was restored with b and c at new addresses. The restore exited with 0.
After the start, every `quorum.json` had the old addresses, and the health was `down` with `no_leader`. Without the earlier restore, the cluster served.

## Cause

After the first restore, the leader commits the quorum record with the epoch as its `history_number`. A restore does not replace that key. The empty nodes found a
quorum with `history_number` 0, so `QuorumDriver._read_quorum` ranks the stored record higher, and the first leader publishes it.
`replace_lost_members` reads only the supervisors' records.

## Fix

None was attempted.

## Tests

Expected to fail:

- tests/system/test_restore_with_stored_quorum.py::test_second_restore_onto_empty_disks_keeps_the_configured_members
