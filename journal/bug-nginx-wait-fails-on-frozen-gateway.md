# Behind nginx, `wait_until` fails if a gateway freezes

Behind `deploy/nginx.conf`, `wait_until` and `erase` raise `UnavailableError` after 40 s if a gateway freezes during their long poll. The erasure proceeds. Repeat the call.

Status: open.

## Found by

The independent test of the clients.

## How it showed

Two of six waits failed after one of three gateways was frozen, although the erasure was purged meanwhile. With the three gateways as its URLs, the client finished all six.

## Cause

`GET /v1/erasures/{id}` has the `proxy_read_timeout` of an audit, which is one hour. The SDK hedges only to another URL.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/deploy/test_nginx_long_polls.py::test_wait_behind_nginx_outlasts_a_gateway_that_freezes
