# Exports, large ingests and gRPC calls take gigabytes without a refusal

Status: fixed.

## Found by

The independent, model-run test of limits.

## How it showed

| | Case | Peak before | Peak after |
|---|---|---|---|
| 1 | 24 slow readers of exports of 200 MB | 7.3 GiB | 2.0 GiB, and 20 got 429 |
| 2 | An Arrow ingest of 246 MiB into four ensembles | 6.4 GiB, and a 503 that no retry passes | 1.3 GiB, and 200 |
| 3 | 800 gRPC calls of 4 MB | 2.5 to 3.9 GiB | 0.75 GiB |

## Cause

1. No limit covered a reply between its read and its transmission. Lists of receipts had the same fault.
2. The budget counted the body, but the batch has each record once for each ensemble. It exceeded the 2 GiB of a frame.
3. Every message was read before a limit applied. gRPC's core also receives a stream's window of a message before its read, and sizes that by the link.

## Fix

1. A reply's size is unknown before it is built. So [few are built at once](gateway-exports-deadlock-executor.md), and none starts while the unsent ones of its kind exceed 512 MiB or 1/16 of the node's memory.
2. A body counts once for each ensemble, and a table is stored in batches of about 256 MiB. Once one is committed, the request can no longer be refused: it waits up to 60 s for the leader's capacity, and then gets 503.
   A 413 would have been simpler, but the manual promises 256 MiB of Arrow.
3. The window of a stream is fixed at 128 KiB. The predictor [bounds the messages that it reads at once](stalled-grpc-client-holds-all-reads.md). It refuses a call above 8,192 open ones, and a message of over 32 KiB while it holds 128 MiB of those.

## Cost

A client that reads a large export slowly makes that gateway refuse other exports of the same kind. With four ensembles, a gateway reads a quarter as much of an import at once.

A small gRPC call costs the same CPU time, within the noise of 10%. The fixed window costs round trips. Through a proxy that adds 20 ms to each, one run gave:

| Calls on one connection | Before | Window of 32 KiB (rejected) | Window of 128 KiB |
|---|---|---|---|
| 256 of 4 kB at once | 236 ms | 699 ms | 235 ms |
| One of 100 kB | 29 ms | 47 ms | 25 ms |
| One of 4 MB | 60 ms | 149 ms | 140 ms |

The windows of 32,768 calls that wait in gRPC's core could still add up to 4 GiB. A lower limit would [cancel bursts](grpc-refusals-are-not-retried.md) of small calls.

## Tests

- `tests/services/test_concurrent_exports.py::test_unsent_exports_are_bounded`
- `tests/services/test_gateway_large_ingests.py`
- `tests/services/test_gateway_ingest_budget.py::test_arrow_body_reserves_its_decoded_size`
- `tests/services/test_grpc_limits.py`
