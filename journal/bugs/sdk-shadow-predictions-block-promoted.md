# Slow shadow predictions stop a client's promoted predictions

While 256 predictions of one client waited for a slow ensemble, its predictions for other ensembles timed out.

Status: fixed.

## Found by

The independent test of the fixes to gateways, the SDK and predictors. No release had this bug.

## How it showed

One client mirrored 120 predictions a second to a plug-in that manages 60. Of 1,800 promoted predictions, 1,268 failed.

## Cause

The fix in bug-sdk-concurrent-erasures.md used one semaphore for all ensembles.

## Fix

Each ensemble name has its own semaphore, as it has its own queue in a predictor. In the original case all 1,800 succeed, with a median of 2
ms. Releasing the semaphore during the delay after a 429 was rejected: calls that await a reply would still hold it.

## Cost

A client runs up to 256 predictions for each ensemble, so it may open more connections.

## Tests

- tests/client/test_concurrent_calls.py::test_pending_predictions_of_one_ensemble_do_not_block_another
