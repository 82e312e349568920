# A replaced machine and its successor expel each other from etcd

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

A member's machine was replaced under its DNS name, and became reachable again. Each removed the other's etcd member about every 5 s, and a cut between the other two members then stopped erasures.

## Cause

A node whose member is gone removes any member at its address before it adds itself.

## Fix

It first asks its peers which supervisor a new connection to that address reaches, and waits while that has another `start_id`.

## Rejected options

The node's own lookup proves nothing, because a pod's hosts file has its own name. A stop whenever that lookup fails would turn an outage of DNS into one of the cluster.

## Cost

A rejoin takes up to 2 s longer while a peer is unreachable.

## Tests

- `tests/cluster/test_replaced_machine.py::test_only_the_machine_that_its_peers_reach_may_rejoin_etcd`
