# A predictor that lags waits for etcd while the leader's node is frozen

If the leader's node freezes while a predictor is a version behind, that predictor holds requests for up to 1.2 s. The SDK sends them to another one after 50 ms.

Status: fixed.

## Found by

The independent check of the promises. It paused a predictor for 0.5 s during an erasure, and then froze the leader's node.

## How it showed

A request without a version token took up to 1.2 s.

## Cause

The grantors require the newer version, which only the leader and the metadata store supply. The read of the store needs consensus, so it waits for an election if the frozen node
also led etcd. This is inferred from the code and from the length of the wait.

## Fix

After 0.15 s it [copies the version from another predictor](../decisions/versions-from-peers.md). A local read of one etcd member was rejected, because a member that has returned with an old disk could
supply other voters under the same version number. A predictor with a lease cannot.

## Cost

That of [the copies](serving-late-sums-refuse-requests.md#cost).

## Tests

- `tests/services/test_predictor_lag.py::test_lagging_predictor_answers_while_the_metadata_store_elects_a_leader`, which now starts a second predictor
