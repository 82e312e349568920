# `drain` moves the seat and then fails at a gateway of 0.8.0

Status: fixed.

## Found by

The independent, model-run test of the membership fixes.

## How it showed

Against five nodes of 0.8.0, `prepare-rollout --node-count=4` removed the last node from the quorum, and exited 1 with
`unknown query parameter`. `drain` runs the same code. A `helm upgrade` that changes the image and shrinks the cluster runs that command.

## Cause

The drain's removal had the new query parameter `drain`, and a gateway refuses an unknown parameter of any method but GET.

## Fix

The header `Expunge-Drain` replaces the parameter. A gateway of 0.8.0 ignores it, and a leader of 0.8.0 the request's `is_drain`, so either executes
`remove-node`, as the drain of 0.8.0 did. Below cluster version 2, the client therefore refuses a drain while the status shows unread data or a previous disk of the node.
The command checks that before it moves the seat.

The other requests that the clients have gained since 0.8.0 were read for the same mistake. They use headers, or their callers handle the refusal of the route or the field.

Rejected: refusing every drain before the finalization, which fails that `helm upgrade`, and omitting the parameter below cluster version 2, which disables the checks of a new leader.

## Cost

No further request. Nodes of 0.8.0 still neither serialize overlapping drains nor hand over a base, and the manual says so.

## Tests

- `tests/client/test_drain_requests.py`
- `tests/cli/test_drain.py::test_drain_checks_for_unread_data_itself_until_the_upgrade_is_finalized`
