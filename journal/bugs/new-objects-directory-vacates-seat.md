# A new objects directory vacates a member's seat, and predictions stop

Status: fixed.

## Found by

The independent, model-run test of the membership fixes. No release had the bug.

## How it showed

One of three members was down, and another lost only its `objects` directory. Every prediction then failed, although two grantors, ledgers and etcd members ran. 0.8.0 kept serving.

## Cause

A seat belonged to the store's disk id, which also covers the objects directory. The leader took the member for a new machine, and waited for the member that was down to exclude the old one.

## Fix

A seat belongs to the id in the node directory's file `disk_id`, which the store reports as `node_disk_id`. The seat also records the store's last disk id,
because only the declaration of that one shows that a predecessor is gone.

## Rejected options

Ending the wait after a timeout would let a predecessor that does run form a second majority.

## Cost

One more field in each poll of a store, and in each seat.

## Tests

- `tests/control/nodes/test_seat_disks.py::test_new_objects_directory_keeps_the_seat_while_another_member_is_down`
- `tests/control/nodes/test_seat_disks.py::test_declaration_of_an_earlier_objects_directory_does_not_end_the_wait`
- `tests/control/nodes/test_membership.py::test_node_disk_id_does_not_change_with_the_objects_directory`
