# Cancelled requests leak their pins

Status: fixed. No release had it.

## Found by

The independent, model-run test of [the fix that cancels abandoned requests](gateway-exports-deadlock-executor.md).

## How it showed

After previews whose clients had timed out, an erasure was purged in 58 s, not 0.2 s. Four such clients took all 256 pins in 45 s, and previews and exports then got 429.

## Cause

`ShardService.pin_shard` awaited the release in a `finally` clause, which a cancellation could interrupt. `read_shards` cancels each worker twice, and one cancellation during the release was enough too.

## Fix

A shielded task waits for the pin, releases it, and only then frees its slot. So abandoned requests cannot take more pins than attended ones. After 1,451 abandoned previews, the purge took 0.4 s.

The gateway's other new limits release without an `await`: the slot of a query, the bytes of an unsent reply, and the reservation of an ingest.
Unsent replies still count while their client is stalled, for up to 60 s, because [they do occupy memory](memory-has-no-bound.md).

## Cost

One more task for each pin.

## Tests

- `tests/services/test_gateway_queries.py::test_cancelled_reader_releases_its_pin`
