# An abandoned request undoes a later change

A gateway is paused during a promotion or a deletion, which fails over. When it resumes, it undoes a later rollback or deletes a new
ensemble of that name.

Status: fixed.

## Found by

The independent tests of the clients and of the models. Reading the code showed the same mistake in creation, `remove-node` and quorum
changes.

## How it showed

After a confirmed rollback to `default`, `next` answered again with no command running.

## Cause

The request carried only a name, and the gateway executed it although its client had closed the connection.

## Fix

Each such request can state what its caller saw, and the SDK always does: the `revision` of the ensembles, a node's `disk_id`, or the
quorum's `generation`. The leader refuses an outdated one with `state_changed`. The repeat of a request that succeeded still succeeds, which
now includes a deletion. A quorum change is polled, so the SDK reads the generation again for each poll.

For plain HTTP without a precondition, the gateway fixes the revision at the start of the request. Before each attempt it makes one call to
the leader and then checks that the client is still connected. That also covers `confirm-retention` and `accept-recovery`, whose
[preconditions](rollback-reports-no-loss.md) came later. It cannot help if a proxy keeps the abandoned connection open, or, for the routes other than those of ensembles, if the
gateway is paused between the check and the call.

The catalog's own revision was rejected as the precondition: the end of any build raises it, and concurrent creations of two ensembles would
refuse each other. The leader keeps a revision for each name instead. A promotion of the promoted ensemble counts as a change, so that it
supersedes an abandoned one that has never run. An expiry time was rejected because it needs the client's clock.

The original scripts pass, which says little: they pause the gateway before the command, and the SDK's new first request then usually
steers it away from that gateway. The tests replay the SDK's own requests instead.

## Cost

One more request for each change, and one small key in the control state for each ensemble name that was ever used. A restore refuses the
preconditions from before it. Of two concurrent promotions of different ensembles, one is refused.

## Tests

- tests/system/test_late_requests.py::test_replayed_change_of_the_ensembles_succeeds_only_until_the_next_one
- tests/system/test_late_requests.py::test_paused_gateway_drops_the_change_of_a_client_that_has_disconnected
- tests/system/test_late_requests.py::test_replayed_change_of_the_nodes_does_not_undo_a_later_one
- tests/control/test_late_changes.py::test_late_promotion_is_refused_after_any_other
- tests/control/test_late_changes.py::test_late_removal_keeps_a_node_that_has_joined_with_a_new_disk
