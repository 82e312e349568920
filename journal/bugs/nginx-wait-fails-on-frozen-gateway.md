# Behind nginx, `wait_until` fails if a gateway freezes

Behind `deploy/nginx.conf`, `wait_until` and `erase` raised `UnavailableError` after 40 s if a gateway froze during their long poll. The erasure proceeded.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

Two of six waits failed after one of three gateways was frozen, although the erasure was purged meanwhile. With the three gateways as its URLs, the client finished all six.

## Cause

`GET /v1/erasures/{id}` has the `proxy_read_timeout` of an audit, which is one hour. The SDK hedges only to another URL.

## Fix

A client with one gateway URL sends a second attempt to it after a third of its timeout, plus the time of the long poll. This covers JSON
ingests and the status too.

## Cost

A single gateway that is silent for 10 s gets a duplicate request.

## Tests

- tests/deploy/test_nginx_long_polls.py::test_wait_behind_nginx_outlasts_a_gateway_that_freezes
