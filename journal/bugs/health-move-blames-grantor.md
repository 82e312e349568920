# During the wait of `--moved`, the health blames the grantors

Status: fixed.

## Found by

An independent, model-run test, as an unconfirmed lead.

## How it showed

For 30 s after `up --moved`, `no_leader` said "node-0 is a standby, and gets no answer from: grantor on node-0". Only the controller's log had the reason.

## Cause

A grantor answers probes only once it has reached a leader, and a controller that does not lead yet listed every failed probe.

## Fix

While a controller waits for the leases of the earlier incarnation, its refusal says so.

## Cost

None.

## Tests

- `tests/system/test_cluster_identity.py::test_moved_cluster_says_that_it_waits_for_the_earlier_leases`
