# Exports, large ingests, gRPC calls and waves take gigabytes without a refusal

Status: open.

## Found by

The independent, model-run test of limits.

## How it showed

1. 24 slow readers of 200 MB exports took a gateway to 7 GB.
2. With four ensembles, an Arrow ingest of 246 MiB took 6.5 GB, and got a 503 that no retry passes.
3. 800 gRPC calls of 4 MB took a predictor to 3.9 GiB.
4. Once `default` was replaced, a wave of 8 million ids took each trainer to 1 GB.

## Cause

1. No limit covers a reply between its read and its transmission.
2. The budget counts the body, but the batch has each record once for each ensemble.
3. Every message is read before a limit applies.
4. The tombstone follower keeps the wave in private memory.

## Proposed fix

Count unsent replies, encoded batches and open calls against budgets, and answer 429 or 413 above them. Store the tombstones of a large entry as shared runs.

No fix was attempted, for lack of time. Only the first has a test.

## Tests

- `tests/services/test_concurrent_exports.py::test_unsent_exports_are_bounded`
