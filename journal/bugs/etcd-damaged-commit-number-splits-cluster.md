# One flipped bit of the commit number in one etcd member gives two leaders

If a bit of the commit number is flipped in one etcd member's file, that node's controller leads beside the real leader, and every predictor refuses requests. With SQLite, the controllers and the restore crash.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

`108` became `908` on a stopped member. After its start, its controller won an election on that member alone, and gave its grantor a version that no
predictor had. The member stayed diverged. With SQLite, `71` became `w1`, and `restore --from-disks` ended in a `ValueError`.

## Cause

Each etcd member evaluates a transaction's comparisons on its own copy, and a controller trusted one member's answer. The checksums of the control log
do not cover the leader's key and the commit number.

## Fix

- A majority of the members must confirm the position from which a term or a restore starts (`confirm_position`). No transaction then expects a damaged value.
- The supervisor compares its managed member's revision and keys with the peers', at its start and every 10 s (`storage/etcd_divergence.py`). A member that
  differs from a majority is wiped, and rejoins. This covers every key outside the log.
- An invalid commit number in the only copy is `metadata_rolled_back`, which names `restore --from-disks --replace-metadata`.

Rejected: etcd's own check at a start, which needs running peers with the same compaction revision, and a checksum inside the commit number, which would
keep release 0.3.0 from restoring its backup in place.

## Cost

An election opens a connection to each member, and reads twice more. If `etcd_endpoints` lists no majority of running members, it waits up to 3 s for them.
Each supervisor makes eight reads every 10 s, which write nothing. A diverged member of your own etcd is not repaired, and its controller does not lead.

## Tests

- `tests/storage/test_corrupt_commit_log.py`
- `tests/system/test_partial_rollbacks.py::test_invalid_commit_number_is_refused_and_restored`
