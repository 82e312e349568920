# Without a leader, a restarted predictor waits if the metadata store lacks the active version

The metadata store lacks the active version if a new leader commits a version before it has activated one, or if several thousand shards
differ in the latest. If every controller then stops, a predictor that restarted gave 503 until a leader returned.

Status: fixed.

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
That left the case in which all restart. Two attempts to keep the active version in the store failed:

1. A new leader keeps its predecessor's earlier versions until its first activation. The predictor then found version 3, but still gave 503,
   because the new leader's sweep had deleted one of its models.
2. The sweep also retains those versions' models. That breaks P8, because the predecessor may have activated a later version after its last
   write of the key. In a run of the control state machine, an erasure that was `retrained` before the failover became `purged` while the sweep
   retained the model that was trained on its user.

Holding every purge until the first activation would let one unloadable version stall them, and would leave the size limit.

The fix gives up the active version instead. A predictor could not propose the committed one because that obliges the others to load it, and here there are no others. The grantors know that: one without an
unexpired grant names its committed version in each reply. A predictor that has heard from no leader, and holds no version that the grantors require, proposes a loaded version up to that of a majority.
Those that start later find it required. Any committed version is safe for P2 and P3, as it is for a restarted grantor.

The limit is one above the grantor's committed version, because the last leader may have stopped between a commit and its update. Without any limit, a metadata store from another history could supply the version.

## Cost

The first predictor waits until the dead predictors' leases have ended, which for a long lease takes minutes. A lease reply has one more integer.

## Tests

- `tests/services/test_predictor_isolation.py::test_predictor_starts_without_a_leader_and_a_peer_although_the_store_lacks_the_active_version`. It replaces a test that required the store to have that version.
- `tests/control/quorum/test_lease.py::test_starting_predictor_proposes_an_inactive_version_only_once_no_other_has_a_lease`
- The simulation checks that no running predictor has a grant from a grantor that claims to have none.
