# One flipped bit in one etcd member's file made every store delete a shard

If a bit of a manifest's key was flipped on one member and that node then led, all three nodes deleted the shard's records.

Status: fixed.

## Found by

The independent, model-run test of the data path, on release 0.3.0.

## How it showed

`shard-3/` became `rhard-3/` in node-0's `etcd/member/snap/db`. Seconds after node-0 took over, no node had a segment of shard 3, and its 295
acknowledged records were gone.

## Cause

The control log had no checksum, and a controller read it from one member. The stores then found nothing that referenced the shard's group.

## Fix

Each entry has a checksum of its key and contents. Each commit also stores a checksum of the whole state, which is updated with every change.
The second reveals an entry that a damaged key has moved out of the log, and covers the entries of earlier releases from the first takeover on.
The first is still needed, because a standby that follows a busy leader is never at the last entry.

After a mismatch the controller reads each member in turn. If it leads, it compacts the log, which replaces the damaged entry. If no member has
a valid log, or SQLite's is damaged, the controllers refuse with `metadata_rolled_back`, and name `restore --from-disks`. In the first attempt
that command failed with the same message, which the test that follows the advice found.

Rejected: comparing a key's group with its shard index in the store, which covers only this bit.

## Cost

17 bytes for each entry, one more key in each commit, two hashes for each changed value, and one more read whenever the log is read. Earlier
releases cannot read the new entries. [The keys outside the log](etcd-damaged-commit-number-splits-cluster.md) are protected otherwise.

## Tests

- `tests/storage/test_corrupt_commit_log.py` flips every bit of a small log, and one in the file of a real member.
- `tests/system/test_partial_rollbacks.py::test_corrupt_control_log_is_refused_and_restored`
