# Behind nginx, an import or a preview hangs for an hour on a frozen gateway

If a gateway froze while it held an Arrow ingest, a preview, an export or an audit, the SDK waited until nginx's timeout of an hour.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

An import and a preview through `deploy/nginx.conf` did not return after one node was suspended.

## Cause

The SDK waits for such a request while its URL answers liveness probes, and nginx sends those to the other gateways.

## Fix

nginx waits 2 minutes, and then sends the request once more with the timeout of an hour. A streamed ingest cannot be repeated by nginx, so it
gets 504 and the client repeats it.

Rejected: a second attempt by the SDK, [as for short requests](nginx-wait-fails-on-frozen-gateway.md). These two would run at once.

## Cost

A request that is silent for over 2 minutes, such as the audit of a slow model, starts a second time. A second freeze still takes the hour.

## Tests

- `tests/deploy/test_nginx_long_polls.py::test_request_of_a_gateway_that_freezes_reaches_another_one`
