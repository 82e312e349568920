# Concurrent exports deadlock a gateway, and abandoned receipts stall it

Status: open.

## Found by

The independent, model-run test of limits.

## How it showed

On 4 CPUs, eight exports of shards on other nodes never ended, and neither did any later ingest at that gateway. 256 abandoned requests for 20,000 receipts each stalled its ingest for minutes. It stayed ready in both cases.

## Cause

Each export blocks a thread of the default executor on a read, whose digest needs a thread of the same executor. Receipts queue there without a limit.

## Proposed fix

Give blocking reads and receipts their own executors. Bound the queue of receipts with 429, and drop a request whose client has left.

No fix was attempted, for lack of time. The receipts have no test.

## Tests

- `tests/services/test_concurrent_exports.py::test_exports_that_occupy_every_default_thread_read_their_segments`
