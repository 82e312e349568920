# Without a leader, a restarted predictor may not start serving

If every controller stops between the commit of a version and its activation, a predictor that restarts gives 503 until
a leader returns. Running predictors continue.

Status: fixed.

## Found by

The independent review of the code, on real processes.

## How it showed

With etcd, the stores and the grantors running, the restarted predictor still gave 503 after 25 s. Without the inactive
version, it answered after 4 s.

## Cause

The metadata store held only the latest committed version. A predictor may not propose that before its activation, and
could not learn the voters of the active one.

## Fix

Each version's transaction also writes `serving/earlier-versions`: the active version and those that may become active, as
deltas from the committed one. A predictor loads the one that the grantors require. The rules of leases are unchanged.

Letting the predictor propose the committed version was rejected. It obliges every other predictor to load that version,
so one restart could stop them all.

## Cost

A version's transaction grows by up to five headers and the voters that differ. The key is omitted if it and the changed
pages exceed 1 MiB, which takes several thousand changed shards. A new leader does not know its predecessor's active
version, so it retains none before its first activation. If every controller stops in either state, a starting predictor
[waited for a leader](serving-store-lacks-active-version.md).

## Tests

- `tests/services/test_predictor_isolation.py::test_predictor_starts_without_a_leader_while_the_committed_version_is_inactive`
- `tests/control/test_earlier_versions.py`
