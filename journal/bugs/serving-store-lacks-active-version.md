# Without a leader, a restarted predictor waits if the metadata store lacks the active version

The metadata store lacks the active version if a new leader commits a version before it has activated one, or if several thousand shards
differ in the latest. If every controller then stops, a predictor that restarts gives 503 until a leader returns, unless another still serves.

Status: open.

## Found by

A comparison of the guarantees with those of 0.3.0, in which the metadata store suffices for a start.

## How it showed

With the reducers and trainers frozen, an erasure committed version 4 while version 3 stayed active. The leader was killed, and the next one
committed further versions. Then every controller was frozen, the reducers resumed, and one predictor was killed. It still gave 503 after 30 s.
Without the leader's kill, it answered after 3 s. The size limit was shown only in a unit test.

## Cause

[The earlier fix](serving-start-without-leader.md) stores the active version beside the committed one. Activations are not durable, so a
new leader does not know which version to store. The key must also fit into the version's transaction.

## Fix

A restarted predictor now [copies the version from one that serves](../decisions/versions-from-peers.md) (`test_starting_predictor_gets_the_active_version_that_the_metadata_store_lacks`).
The bug remains if all restart. Two attempts at that failed:

1. A new leader keeps its predecessor's earlier versions until its first activation. The predictor then found version 3, but still gave 503,
   because the new leader's sweep had deleted one of its models.
2. The sweep also retains those versions' models. That breaks P8, because the predecessor may have activated a later version after its last
   write of the key. In a run of the control state machine, an erasure that was `retrained` before the failover became `purged` while the sweep
   retained the model that was trained on its user.

Holding every purge until the first activation would let one unloadable version stall them, and would leave the size limit.

## Cost

None.

## Tests

Expected to fail:

- `tests/control/test_earlier_versions.py::test_store_has_the_active_version_after_a_failover`
