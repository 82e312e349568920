# A promise outdates a copied version, and the next copy starts late

A lagging predictor that promised a version while it copied an earlier one could answer nothing from that copy. It then waited 0.15 s before it asked for another.

Status: fixed.

## Found by

The measurements of [copied versions](../decisions/versions-from-peers.md), in which single requests to a healthy predictor took 1.7 to 1.9 s while a zone returned.

## How it showed

Two traced runs of that scenario had 12 nodes on four saturated CPUs. None of 4,639 requests failed while the zone returned, and the slowest of each run took 0.89 and 1.45 s.
The waits of 1.7 to 1.9 s did not recur. The one of 1.45 s consisted of:

| Step | s |
|---|---|
| The end of an earlier fetch, and the delay in which the predictor's own load may finish | 0.46 |
| The first copy. The first node did not answer, and the second did after 0.24 s | 0.54 |
| The delay again | 0.19 |
| The second copy | 0.26 |

## Cause

After 50 ms without an answer, a predictor promises the version that an acknowledgment waits for. Here that was one version later than the copy in progress, so the waiting requests
needed a second copy. The delay before it served no purpose, because the predictor's own load had just lost against a copy.

The five next longest waits, of 0.8 to 1 s, had one copy each. They consist of the delay, of 0.15 to 0.4 s, and of calls that stayed unanswered for 0.3 s or more, probably for lack of CPU time.

## Fix

If a copy is below the promised version, the next fetch starts at once. That removes only the third row. The others remain: a shorter delay or more concurrent calls would add copies
where CPU time or the links are already short, and without the promise every acknowledgment would wait for the slowest predictor.

In one run with the fix, none of 2,269 requests failed, and the case did not occur, so only the test shows the gain. The slowest request still took 1.2 s: 0.25 s of delay, 0.6 s in
which four nodes sent no copy, and 0.35 s for the copy of the fifth.

## Cost

At most one earlier copy for each promise.

## Tests

- `tests/services/test_predictor_lag.py::test_version_that_is_promised_during_a_fetch_is_fetched_without_a_delay`
