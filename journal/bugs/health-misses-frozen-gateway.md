# A frozen gateway is `healthy`, and the node with the last working one may stop

Status: fixed.

## Found by

An independent, model-run test, as an unconfirmed lead.

## How it showed

On three real nodes, two gateways were stopped with SIGSTOP. After 15 s the health was `healthy`, and `/health/stoppable` gave 200 on the third node, without which no erasure could be sent (OP6).
The supervisor restarts a killed gateway at once, but not a frozen one.

## Cause

No call of a gateway named its node, and the leader did not know which nodes run one.

## Fix

Each gateway already asks the leader for the activity every second. That request now names the node, and the store's poll says whether the node runs a gateway.
After 10 s without a call beside a running store, the health has `gateway_down`, and no other node may stop. The 10 s begin again with a new leader, and when a store returns after 5 s.

## Cost

Two appended fields, which 0.8.0 ignores. Its gateways are not watched. Nor is a gateway that calls the leader, but whose own port clients cannot reach.

## Tests

- `tests/control/status/test_false_health.py::test_gateway_that_does_not_call_the_leader_is_reported`
- `tests/system/test_health.py::test_frozen_gateway_is_reported_and_keeps_the_other_nodes_running`
