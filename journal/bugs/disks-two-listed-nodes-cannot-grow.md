# A node that had started with two entries in `nodes` refused a third

A node restarted while a lost member was missing from `nodes`. It then refused to start with the list that had the replacement.

Status: fixed.

## Found by

The independent test of operations.

## How it showed

Exit 1 with "has fewer than 3 nodes, and cannot change them", in a healthy cluster of three.

## Cause

The rule that a cluster of one or two nodes cannot grow looked only at the last stored list.

## Fix

It does not apply if the stored quorum has three members, or has two after a change. Rejected: refusing the list of two, which would not help a node
that has already stored it.

## Cost

A cluster that was founded with two nodes, without managed etcd, passes the check too once its addresses have been edited. That growth is untested.

## Tests

tests/cluster/test_deployment.py::test_two_listed_nodes_can_grow_unless_they_founded_the_cluster
