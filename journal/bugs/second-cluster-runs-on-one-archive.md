# A second quorum runs beside the cluster, on its archive

Status: fixed.

## Found by

The independent, model-run test of the operator's tools.

## How it showed

- Two of three members were cut off, and the third was restored with two new nodes, without `--replace`. The two kept serving erased users, and an erasure that they acknowledged was lost.
- Three drained and emptied nodes started while the current members were paused. They founded a quorum, and acknowledged an erasure that never reached the real cluster.

## Cause

The restore's uncommitted quorum passed for a change that the archive had missed. Empty disks counted the claim's members as their own if those were merely configured. Neither raised the incarnation, so nothing was fenced.

## Fix

A restore without `--replace` needs most of the claim's members among its nodes. A start that counts nodes outside its quorum waits until they report that quorum as theirs. With `--moved`, it raises the incarnation instead.

Drained nodes still found their quorum, which then never leads. They must be emptied again.

## Cost

After a loss or a rollback of the disks, a start needs most of the last members, or `--moved`.

## Tests

`tests/identity/test_previous_members.py`, `tests/system/test_member_from_abandoned_history.py::test_member_that_was_added_after_the_snapshot_leaves_the_recovered_quorum_intact`, `tests/identity/test_restores.py::test_restore_that_replaces_most_members_needs_a_declaration`
