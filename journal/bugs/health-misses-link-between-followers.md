# A cut link between two followers is `healthy`, and the leader's node may stop

Status: open.

## Found by

The independent, model-run test of guards and alarms.

## How it showed

`/health/stoppable` gave 200 on the third node. After its stop, all predictions and erasures got 503.

## Cause

`find_stop_blocker` uses only the leader's probes. The stores report the link, but the status drops a minority's reports.

## Proposed fix

Raise a problem for any `unreachable_nodes` between members, and let it block the stop of the others.

No fix was attempted, for lack of time.

## Tests

- `tests/control/status/test_false_health.py::test_leader_may_not_stop_while_its_followers_cannot_reach_each_other`
