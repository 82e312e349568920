# A leader that accepts no new connections keeps leading

If a firewall drops only new connections to the leader, no failover follows. A gateway that restarts on another node then accepts no erasure.

Status: open.

## Found by

The independent check of the fixes of the leader and of plug-ins.

## How it showed

With SYN packets to the leader dropped and the other two gateways restarted, both reported `no_leader`. The leader reported
`healthy`, and predictions continued. The test gets the same result from a controller without free file descriptors.

## Cause

`control/reachability.py` counts the calls of grantors and standbys, whose established connections survive.

## Fix

None was attempted. The standbys would have to open a new connection for some probes. That changes when a leader resigns, and
needs the fault tests.

## Tests

- `tests/system/test_leader_connections.py::test_leader_that_accepts_no_new_connections_is_replaced`
