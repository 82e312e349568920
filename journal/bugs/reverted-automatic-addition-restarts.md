# The leader repeats an addition that the operator has reverted

Status: fixed.

## Found by

The independent, model-run test of the membership fixes.

## How it showed

After `remove-node` of a running member, the leader began to add a node without etcd to the quorum. `quorum remove` reverted that, and the leader
began it again at once. `quorum add` of another node waited behind that change, and timed out.

## Cause

The seat of a removed member moves without a timeout. A member that still answers keeps its seat until the successor has joined, so the same conditions
held after the reversal. The planner counted only its own reversals, and chose the same node.

## Fix

The planner also counts an operator's reversal, which ranks that node last. It then adds no successor for a running member for one `replacement_timeout_seconds`.
The removed member still leaves as soon as the operator's successor has joined.

Rejected: starting the next candidate at once, because the operator may want a third one, and never trying again, which leaves a removed node in the quorum.

## Cost

The planner's state lasts for one term, so a new leader may repeat the addition, and need another `quorum remove`.

## Tests

- `tests/services/test_quorum_driver.py::test_reverted_addition_for_a_removed_member_waits_for_the_timeout_and_ranks_last`
