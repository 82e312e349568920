# The status of a copy advises deleting the directory of its original

If a copy of the data directories of `expunge node` starts at other paths, its status can say that purges wait for a
directory of the original, and "Delete it". That would destroy the data of the original.

Status: fixed.

## Found by

The independent test of the identity fixes, run by a model.

## How it showed

It was seen once, in a copy of two nodes. A copy of an `expunge up` directory did not show it.

## Cause

The copied metadata names the directories of the original, and `_describe_previous_directory` assumes that no cluster
uses a previous directory.

## Fix

The message says that the directory must stay if this cluster is a copy, and advises the deletion only otherwise. `remove-node NAME@ID`
releases the purges in both cases, and deletes nothing.

The leader cannot decide this itself. A node that was moved with `cp` and a copy of that node report the same disk id at a new path,
and in both cases the old directory still exists. Not waiting for it would report `purged` while a moved node's old files remain.

## Cost

None.

## Tests

- `tests/cluster/test_two_node_copy.py::test_status_does_not_advise_unconditional_deletion_of_a_previous_directory`
