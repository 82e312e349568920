# Behind nginx, the log of an access request names only the proxy

With the shipped nginx configuration, the log line of a user's export has the proxy's address and not the client's.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

A client on 127.0.0.9 was logged as 127.0.0.1.

## Cause

nginx passed no address on, and the gateway read none.

## Fix

nginx sets `X-Forwarded-For`, replacing the client's own, and the line has `forwarded_for`. A value that is no IP address is logged as null.

`client_address` remains the peer of the connection. Replacing it was rejected: a caller that reaches a gateway directly could then hide its address,
unless a new setting listed the trusted proxies.

## Cost

An existing nginx configuration needs one more line.

## Tests

- `tests/deploy/test_nginx.py::test_access_request_is_logged_with_the_address_that_the_proxy_saw`
