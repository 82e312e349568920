# Behind nginx, an ingest gets 504 if its gateway freezes

If a gateway froze during a `POST /v1/records`, nginx answered 504 and tried no other node. If it died after more than 9 s, nginx answered 502.
The SDK repeats both, so only other clients saw them.

Status: fixed.

## Found by

A review of the fix for [an ingest without a leader](nginx-ingest-hides-leader-loss.md).

## How it showed

A TLS listener replaced one of three gateways, and accepted a 5 MB ingest. The client got 504 if it stayed silent, and 502 if it closed late.

## Cause

That fix limited nginx's retries to a request's first 9 s, and the read timeout is 2 minutes. Unlike `/`, the route had no `error_page`.

## Fix

An `error_page` fixed it at first. [The next fix](nginx-ingest-fails-on-isolated-gateway.md) removed both that and the limit.

## Cost

An ingest that is silent for over 2 minutes is sent to the next gateway.

## Tests

- `tests/deploy/test_nginx_ingest_late_failure.py`
