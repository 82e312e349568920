# A leader that accepts no new connections keeps leading

If a firewall drops only new connections to the leader, no failover follows. A gateway that restarts on another node then accepts no erasure.

Status: fixed.

## Found by

The independent check of the fixes of the leader and of plug-ins.

## How it showed

With SYN packets to the leader dropped and the other two gateways restarted, both reported `no_leader`. The leader reported
`healthy`, and predictions continued. The test gets the same result from a controller without free file descriptors.

## Cause

`control/reachability.py` counts the calls of grantors and standbys, whose established connections survive.

## Fix

Every 2 s, each controller opens a new connection to the others (`services/controller/connection_probe.py`). A standby tells the leader
when only the connection to it fails. After 10 s of that, its member no longer counts for the leader's majority. A standby that can connect
to nobody reports nothing, because the fault may be its own, and an election would not help.

## Cost

One TLS handshake every 2 s for each ordered pair of controllers, and one more field in `WatchLeader`.

## Tests

- `tests/system/test_leader_connections.py::test_leader_that_accepts_no_new_connections_is_replaced`
- `tests/control/test_reachability.py`
