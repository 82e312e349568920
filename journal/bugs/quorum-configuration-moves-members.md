# With your own etcd, one node's configuration replaced the quorum on every node

A node that restarted with wrong addresses for two members made every node store them, which stopped the cluster. A copy of all
disks at other addresses did the same to its original.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

An untouched member stored the wrong addresses. There was no leader, and predictions got 503, in two of two runs of each variant.

## Cause

Without managed etcd, any edited address of a member gave the node's record a higher generation. Its peers adopt the highest.

## Fix

The configuration moves the quorum only if no member keeps its address. On several machines the generation stays, so the edit
affects only that node. A supervisor also refuses a caller's record in which no member is in its own record or configuration,
so a copy's later changes do not reach its original.

The first attempt still raised the generation for a whole move. The finder's script passed, but the original reported
`archive_repaired`: a higher generation counts as ownership of the archive and of the bucket prefix, so the copy had taken the archive.

Refusing every move, as with managed etcd, was rejected: a cluster whose machines are all renumbered would need a backup.

## Cost

An edit no longer moves a single member. `quorum add NAME`, the documented step, does. A whole move needs the new
configuration on every node. By reading, it fails if etcd has a later record than every node's disk, as in a snapshot during a change.

## Tests

Both variants of the finder's script pass, and both tests failed before the fix.

- `tests/cluster/test_quorum_keeper.py::test_configuration_does_not_move_single_members`
- `tests/cluster/test_quorum_keeper.py::test_moved_copy_takes_nothing_from_its_original`
