# With seeds, a restore forgets a node that is off

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

etcd was lost while a node that is no seed was off. After `restore --from-disks`, an erasure was `purged` while that node's disk had the text.

## Cause

The leader took a configured node that is no member for a removed one. With seeds, discovery fills the configured nodes from the disk list.

## Fix

Only a stored removal makes a name removed.

## Cost

None.

## Tests

- `tests/control/nodes/test_membership.py::test_listed_disk_of_a_discovered_node_is_awaited_after_a_restore_without_that_node`
