# nginx does not repeat an ingest whose gateway dies

With the shipped nginx configuration, a `POST /v1/records` that is in progress on a killed node gets 502 (OP21).

Status: fixed.

## Found by

A report of one 502 after the kill of a node, which did not name the route.

## How it showed

Three kills under small requests to five routes gave no error in 2,751 requests. An upstream that closed the connection during a
5 MB ingest gave 502. The SDK and `import` repeat such a request themselves.

## Cause

That route had `proxy_request_buffering off`, and nginx cannot send a streamed body again.

## Fix

nginx holds the body in memory, as it does for the other routes.

## Cost

nginx needs memory for each ingest body in progress, up to 256 MiB, and a gateway gets a request only once nginx has all of it.

## Tests

- `tests/deploy/test_nginx_ingest_retry.py`
