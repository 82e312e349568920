# The status of a copy advises deleting the directory of its original

If a copy of the data directories of `expunge node` starts at other paths, its status can say that purges wait for a
directory of the original, and "Delete it". That would destroy the data of the original.

Status: open.

## Found by

The independent test of the identity fixes, run by a model.

## How it showed

It was seen once, in a copy of two nodes. A copy of an `expunge up` directory did not show it.

## Cause

The copied metadata names the directories of the original, and `_describe_previous_directory` assumes that no cluster
uses a previous directory.

## Fix

None has been tried. The advice must distinguish a move from a copy.

## Cost

None.

## Tests

`tests/cluster/test_two_node_copy.py` has the expected failure.
