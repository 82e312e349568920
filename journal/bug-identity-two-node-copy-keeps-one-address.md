# A copy of two nodes that keeps one address writes the archive of its original

A stopped cluster of two nodes with external etcd is copied, and the copy starts with one old and one new address,
without `--moved`. Its erasures then reach the original (P7). It may also own the S3 prefix of the original.

Status: open.

## Found by

The independent test of the identity fixes, run by a model.

## How it showed

In one run, the original suppressed a user whom only the copy had erased. The effect on S3 follows from the code and
has not been reproduced.

## Cause

`Deployment.read_quorum` treats an edited address as a move below three nodes, and raises the generation.
`is_archive_owner` accepts any overlap of addresses, and `is_prefix_owner` accepts the higher generation.

## Fix

None has been tried. The edit could require `--moved`.

## Cost

None.

## Tests

`tests/cluster/test_two_node_copy.py` has the expected failure.
