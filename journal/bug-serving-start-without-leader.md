# Without a leader, a restarted predictor may not start serving

If every controller stops between the commit of a version and its activation, a predictor that restarts gives 503 until
a leader returns. Running predictors continue.

Status: open.

## Found by

The independent review of the code, on real processes.

## How it showed

With etcd, the stores and the grantors running, the restarted predictor still gave 503 after 25 s. Without the inactive
version, it answered after 4 s.

## Cause

The metadata store holds only the latest committed version. A predictor may not propose that before its activation, and
cannot learn the voters of the active one.

## Fix

None was built. Letting the predictor propose the committed version is safe for P2 and P3, but it obliges every other
predictor to load that version. If they cannot, one restart stops them all, and no leader is there to replace the
version.

A sound fix keeps the active version's pages in the metadata store, or fetches them from another predictor. The first
changes a stored format and enlarges each version's transaction, which has a size limit. The second needs an internal
endpoint that predictors lack.

## Cost

The predictor is not ready, so the proxy and the SDK use the others.

## Tests

- `tests/services/test_predictor_isolation.py::test_predictor_starts_without_a_leader_while_the_committed_version_is_inactive`
