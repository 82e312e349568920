# Behind nginx, an ingest without a leader reports a timeout of the gateways

Without a leader, a `POST /v1/records` through nginx gets its 503 after 30 to 50 s. The SDK can time out first, and report that no gateway
answered. `expunge status` gives the reason.

Status: fixed.

## Found by

The independent test of the fix for [an ingest whose gateway dies](nginx-ingest-is-not-repeated.md).

## How it showed

With every controller paused and two clients, a 5 MB ingest got 503 after 42 and 52 s.
Before that fix it took 10 s, and the SDK reported "no leader answered".

## Cause

nginx can now repeat a large body, and does so after a 503 too. Each gateway waits 10 s for a leader. Unlike `/v1/status`, the route has
no `proxy_next_upstream_timeout`.

## Fix

nginx repeats an ingest only within its first 9 s.

## Cost

The limit made ingests fail on a [frozen](nginx-ingest-fails-on-frozen-gateway.md) or an
[isolated](nginx-ingest-fails-on-isolated-gateway.md) gateway. The fix for the latter replaces it.

## Tests

- `tests/deploy/test_nginx_ingest_without_leader.py`
