# A copy of two nodes that keeps one address writes the archive of its original

A stopped cluster of two nodes with external etcd is copied, and the copy starts with one old and one new address,
without `--moved`. Its erasures then reach the original (P7). It may also own the S3 prefix of the original.

Status: fixed.

## Found by

The independent test of the identity fixes, run by a model.

## How it showed

In one run, the original suppressed a user whom only the copy had erased. The effect on S3 follows from the code and
has not been reproduced.

## Cause

`Deployment.read_quorum` treats an edited address as a move below three nodes, and raises the generation.
`is_archive_owner` accepts any overlap of addresses, and `is_prefix_owner` accepts the higher generation.

## Fix

An edited address moves a member of `expunge node` only with `--moved`, in a cluster of any size. With two nodes, the one that keeps
its address is refused too, because it would otherwise form a quorum with the original's other node.

## Cost

To [move one of two nodes](quorum-two-nodes-cannot-move.md), both start once with `--moved`.

## Tests

- `tests/cluster/test_two_node_copy.py::test_edited_address_without_moved_flag_does_not_own_the_archive`
- `tests/cluster/test_quorum_keeper.py::test_one_of_two_nodes_moves_only_with_the_flag`
