# A restore from the bucket alone changed an upgraded cluster's model

With S3, `restore --from-disks` after the loss of every disk gave omitted keys the defaults of a new cluster, without a warning. A cluster from
0.2.0 then served version 2 of `subword`, with other scores.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

A cluster of 0.2.0 was upgraded with its file unchanged, and kept version 1. After the restore it had all its records and was `healthy`, but one
text's score was 0.623 instead of 0.669. A cluster that this release had founded kept its score.

## Cause

The restore read the specification from the nodes' directories. Neither the bucket nor the ledger archive had the founding model.

## Fix

Each store writes the cluster's specification and model version to `identity.json` in the bucket, in its first sweep. A restore of
`expunge node` without a backup takes omitted keys from there. If neither the bucket nor a disk has them, and the default is `subword`, it
refuses and says what to set.

Rejected: the founding catalog as that copy. Its write precedes the first sweep, so an outage of the bucket would delay each store's start.

## Cost

One PUT at each start of a store, and one more object under the prefix. Without a ledger archive, a start on empty disks founds a new cluster,
which replaces the copy. A restore of `expunge up` does not read it.

## Tests

- `tests/system/test_restore_from_bucket_model.py::test_restore_onto_empty_disks_keeps_an_omitted_model_version_or_refuses`
