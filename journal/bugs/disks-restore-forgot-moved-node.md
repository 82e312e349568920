# A restore forgot the old disk of a node with a new address

A node got a new address and disk just before a restore. Erasures then became `purged` while its old directory had the text.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

`purged` without a warning, with 18 erased texts in the old directory. The same move without a restore gave `unswept_directory`.

## Cause

The restore replaced the member's record, and dropped that node's previous directories, because it took any new address for a rehearsal.

## Fix

Only a restore without any old address is a copy. Any other stores the old record as a previous directory, which the node's first poll clears if it
has the same disk and path. Without the old metadata, the [stores have the list](disks-forgotten-with-the-metadata.md).

## Cost

None beyond the documented step for the old directory.

## Tests

tests/control/test_membership.py::test_restore_remembers_the_disk_of_a_node_that_has_a_new_address
