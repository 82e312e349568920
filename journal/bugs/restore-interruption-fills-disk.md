# One interruption of a restore fills the disk

A restore on a disk that was 40% full was interrupted. Every repetition failed for lack of room, and the cluster did not start either.

Status: fixed.

## Found by

The independent test of backup and restore, run by a model.

## How it showed

After Ctrl-C at 70% of the shards, two repetitions failed with "no room" and left the disk 99% full.

## Cause

Each attempt writes under a new epoch, and only a leader's sweep deleted an earlier attempt's objects. Nothing checked the space before the new epoch invalidated the old state.

## Fix

A repetition first deletes the objects of the uncommitted attempt. It does so only if every store has saved that attempt, the backup is the same, and the keys of the older objects
with records are unchanged. Deleting them always was rejected: after the loss of another disk they can be the only copies. Resuming was rejected too, because nothing shows which of them are complete.

A restore also refuses, before its epoch starts, if too few nodes have room for the records and durable checkpoints. That is a lower estimate, so that it rarely refuses a restore that would fit.
One that passes can still run out of room, and then needs more space before it is repeated.

The first version compared the attempts in a set, and crashed on a specification with options. The tests showed that.

## Cost

A repetition lists the disks twice.

## Tests

- `tests/cluster/test_interrupted_restores.py::test_repeated_restore_deletes_the_objects_of_the_interrupted_one_unless_a_source_is_lost`
- `tests/cluster/test_interrupted_restores.py::test_restore_needs_room_on_enough_nodes_to_confirm_a_write`
