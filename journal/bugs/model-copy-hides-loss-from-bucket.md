# A node's copy of a model hides its loss from the bucket

Status: fixed.

## Found by

An independent tester, by reading the code of the nodes' model copies.

## How it showed

In a test with one store. A model was deleted from the bucket, the store's listing missed it, and the leader never got a report. The model then existed only in a cache.

## Cause

`BucketVerifier` read a suspect key as any client does: from the local copy first, and from other nodes if the bucket failed. `Repairer.list_lost_keys` also dropped each key of which the node had a copy.

## Fix

The verifier reads a durable object from the bucket alone, and with `s3` a local copy cancels no report. That read does not report its failure to the store, which would invalidate the intact copy.

The same reading found that a draining disk fetched models again if a member had its node's name. It now fetches none.

## Cost

One read from the bucket for each suspect model, every 10 s until it is retrained.

## Tests

- `tests/services/store/test_model_copies.py`
