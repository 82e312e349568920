# In an outage of the bucket, one erasure stops all predictions

Status: fixed.

## Found by

The independent, model-run test of buckets.

## How it showed

With the `s3` store answering 503, one erasure stayed `queued`. Near its deadline, the leader dropped most clean shards, or every predictor answered 503.

## Cause

No node kept the models of a fused ensemble. The sum without one shard needs that shard's model or all others, and both came from the bucket.

## Fix

The store that uploads a model keeps a copy, in memory and after 20 s in a file. The model's first two owners fetch theirs once it has been referenced for 10 to 20 s. A read of a model
that the bucket fails, or has not answered in 0.5 s, also asks the stores. The copies are cached objects, so the sweep covers them, and they leave the disk's reserve alone.

| Option | Why not alone, or not at all |
|---|---|
| Only the owners fetch copies, as the report proposed | Under steady ingest, some model is always newer than the last fetch when the outage begins. Fetching each at once would double the bucket's reads. |
| Only the uploader keeps one | An upgraded or restored cluster would have none, and a replaced node would lose its share for good. |
| The reducers keep every model in memory | That ends at 384 MiB and at each restart. |
| Read the stores before the bucket | Nobody knows the uploader, so each new model would be searched on up to every node. |

The bucket's answer that a model is absent stays final, so that the model is retrained and a restore finds it.

## Cost

Up to three copies of each model on the nodes: 0.5 MB each for the default model. A model that lives for 20 s costs up to two more reads of the bucket. In an outage, a read of a model that is in no local file takes 0.5 s longer.
A model is still unreadable if its uploader and the bucket both fail in its first 20 s, or if the disks are at their reserve.

## Tests

- `tests/services/test_sums_in_bucket_outage.py`
