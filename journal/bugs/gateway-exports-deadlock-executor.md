# Concurrent exports deadlock a gateway, and abandoned receipts stall it

Status: fixed.

## Found by

The independent, model-run test of limits.

## How it showed

On 4 CPUs, eight exports of shards on other nodes never ended, and neither did any later ingest at that gateway. 256 abandoned requests for 20,000 receipts each stalled its ingest for minutes. It stayed ready in both cases.

## Cause

Each export blocked a thread of the default executor on a read, whose digest needs a thread of the same executor. Previews, exports of users and searches read in the same way.
Receipts, results, reports and lists of ids queued there without a limit, and ran after their clients had left.

## Fix

- Every blocking read of a shard runs in `ShardService.run_reader`, whose executor has a thread for each pin.
- A `QueryLimiter` runs two requests of each costly kind at once, and three exports of shards. Up to 256 others wait for 5 s, and then get 429.
- `cancel_on_disconnect` ends the handler of every such route once its client has left. A cancelled request [still releases its pins](cancelled-requests-leak-pins.md), which would delay purges.

After the same flood, an ingest took 0.1 s and an erasure of 1,000 ids 0.5 s. The gateway peaked at 0.3 GB, not 1.7 GB.

Rejected:

- An executor for receipts with a bounded queue. A request has several steps in threads, so all queued ones would advance together, and all miss their clients' timeouts.
- Freeing the slot of a cancelled request. Its thread cannot be interrupted, so clients with a short timeout would again fill the executor.
- One limiter for all kinds. An export of one user would wait for the receipts of a wave.

## Cost

A burst of these requests can get 429, which the SDK waits out. A report and a list of receipts make one more call to the leader before they queue, so that they get 503 without one.

## Tests

- `tests/services/test_concurrent_exports.py`
- `tests/services/test_gateway_queries.py`
