# Behind nginx, an ingest without two stores reports a timeout of the gateways

While two of three stores are frozen, an ingest through nginx gets its 503 after about 30 s. The SDK can time out first, and report that no
gateway answered.

Status: open.

## Found by

The independent test of the fix for [an isolated gateway](nginx-ingest-fails-on-isolated-gateway.md).

## How it showed

The 503 took 29 s. With the `nginx.conf` of 0.6.0 it took 15 s, and the SDK named the stores.

## Cause

That fix removed `proxy_next_upstream_timeout` from `/v1/records`, so three gateways wait for the stores in turn.

## Why it remains

nginx sees only the status, and must repeat the 503 of an isolated gateway. A time limit on its tries does not suffice: a gateway with open connections to the frozen
stores alone waits 15 s for its write, which is the SDK's default timeout. A fix must make the gateway refuse sooner, without refusing writes to a slow disk.

## Tests

- `tests/deploy/test_nginx_ingest_refusals.py::test_ingest_reports_paused_stores`
