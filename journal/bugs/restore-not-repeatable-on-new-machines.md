# An interrupted restore of an upgraded cluster cannot be repeated on new machines

The repetition was refused for "another specification". The advised `--from-disks` then dropped most records and changed the model.

Status: fixed.

## Found by

The independent test of backup and restore, run by a model.

## How it showed

Three empty nodes, a file that omits `[model] version`, and one kill. `--from-disks` exited 0 with 144 of 998 records.

## Cause

A node that starts on an empty disk has a new cluster's defaults, and its store reported them as the specification of the restored objects. Nothing recorded that those objects were only a part of a backup.

## Fix

Before its first object, a restore has every store save `restore-attempt.json`, with the specification and the backup's identity. The store reports that specification until it
reaches a leader. While the attempt of a backup is uncommitted, a restore without a backup is refused, unless `--discard-unread` accepts the loss. A start after an
interruption also advised `--from-disks`, and now says to repeat the command.

Taking the specification from the metadata store was rejected: it would also vouch for a disk of another cluster.

## Cost

Two fsyncs on each node for each restore.

## Tests

- `tests/cluster/test_interrupted_restores.py::test_restore_on_a_new_machine_is_repeated_with_the_specification_of_the_backup`
