# `drain` deletes unread records

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

The members returned to snapshots, and a node without one started afterwards. Its drain exited 0 in 2 s, and deleted the only copies of 70 users' records.

## Cause

A drain ended with the request of `remove-node`, which declares the disk destroyed. A draining store hands over only referenced objects.

## Fix

The request says that it is a drain, and the leader refuses it while the store reports unread data. It waits until the store has swept a view that was made after its
first poll, because an earlier view does not yet mark the disk's later attempt ids as unread.

## Rejected options

A check in the command reads a status that may be outdated. A store that keeps unread data after `remove-node` too would contradict the operator's declaration.

## Cost

A drain waits for one sweep of a store that has just started. A gateway of 0.8.0 refuses the new command's request, and a leader of 0.8.0 makes no check.

## Tests

- `tests/control/nodes/test_drain_checks.py::test_disk_with_unread_data_is_not_drained`
- `tests/control/nodes/test_drain_checks.py::test_sweep_of_a_view_from_before_the_first_poll_does_not_rule_out_unread_data`
