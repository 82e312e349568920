# A rollout that follows the probes loses the quorum for good

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

Of three members, each returned at a new address, or was replaced by a new name and removed by its termination hook. Both probes passed, so the second stop came 15 to
20 s after the first, whose seat would have moved after 300 s. No leader returned.

## Cause

A node outside the quorum checked nothing of it before it was ready. `remove-node` accepted a member, and left its seat.

## Fix

A member whose name runs at another address, or that was removed, is replaced without the timeout. A removed one that still runs leaves after its successor has joined, and
`remove-node` waits for the change. A starting node is not ready while a vacated seat that it could take is unfilled.

## Rejected options

Readiness alone would hold each step for five minutes, and would not hold a hook that runs after the new node is ready. A refusal of `remove-node` would fail in a termination hook,
which cannot keep the machine.

## Cost

`remove-node` of a member changes the quorum if a successor runs. With `replacement_timeout_seconds = 0`, a readdressed member's gateway is not ready until `quorum add`.
The simulation of replacements now allows a removal before the timeout, only of a machine that no longer exists.

## Tests

- `tests/control/quorum/test_replacement.py::test_seat_of_a_removed_node_moves_at_once`
- `tests/control/quorum/test_replacement.py::test_seat_follows_its_node_to_a_new_address_at_once`
- `tests/control/quorum/test_replacement.py::test_successor_awaits_the_seat_until_it_is_a_member`
- `tests/deploy/test_automatic_replacement.py::test_remove_node_moves_the_seat_of_a_running_member_before_it_exits`
