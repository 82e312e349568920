# A cut link between two followers is `healthy`, and the leader's node may stop

Status: fixed.

## Found by

The independent, model-run test of guards and alarms.

## How it showed

`/health/stoppable` gave 200 on the third node. After its stop, all predictions and erasures got 503.

## Cause

`find_stop_blocker` used only the leader's probes. The stores reported the link, but the status dropped a minority's reports.

## Fix

Each node's `unreachable_nodes` has the running nodes that its store cannot call. Any raises `link_down`, and blocks the stop of every node but the link's two ends,
whose restart may be the remedy. No message is added, since 0.8.0's stores already send the list.

The stores' port stands for the link. A firewall rule that blocks only the grantors' port between two followers still shows only in the predictors' logs.

## Cost

While a link is down, a rolling restart waits at every node but its two ends.

## Tests

- `tests/control/status/test_false_health.py::test_leader_may_not_stop_while_its_followers_cannot_reach_each_other`
