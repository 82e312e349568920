# Behind nginx, an ingest without two stores reports a timeout of the gateways

While two of three stores are frozen, an ingest through nginx got its 503 after about 30 s. The SDK could time out first, and report that no
gateway answered.

Status: fixed.

## Found by

The independent test of the fix for [an isolated gateway](nginx-ingest-fails-on-isolated-gateway.md).

## How it showed

The 503 took 29 s. With the `nginx.conf` of 0.6.0 it took 15 s, and the SDK named the stores.

## Cause

That fix removed `proxy_next_upstream_timeout` from `/v1/records`, so three gateways wait for the stores in turn.

## Fix

With `Expunge-Probe-Leader`, a gateway also pings the stores, and refuses the ingest unless a quorum in different zones answers within 3 s. Three tries thus end after 9 s.
A store answers a ping on its event loop and on the connection for small calls, so a slow disk or a large write does not fail the probe.

Rejected:

- A time limit on nginx's tries. nginx must repeat the 503 of an isolated gateway, and one gateway alone waited 15 s for its write, which is the SDK's default timeout.
- A shorter timeout of the write. It would refuse writes to a slow disk.
- Pings during the write. An ingest also waits for the groups before it, and each try would open an attempt at the leader.

## Cost

An ingest through nginx takes one more round trip. On loopback, both probes together added 1.4 to 2.4 ms to about 30 ms, and that of the leader alone 1.0 ms.
If two of three stores pause for 9 to 15 s, a client that does not retry now gets 503 in place of a late 200. An ingest that has passed its probe when the stores freeze still waits 15 s.

## Tests

- `tests/deploy/test_nginx_ingest_refusals.py::test_ingest_reports_paused_stores`
- `tests/services/test_gateway_store_probe.py`
