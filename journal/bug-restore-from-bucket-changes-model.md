# A restore from the bucket alone changes an upgraded cluster's model

With S3, `restore --from-disks` after the loss of every disk gives omitted keys the defaults of a new cluster, without a warning. A cluster from
0.2.0 then serves version 2 of `subword`, with other scores. Set `[model] version = 1` first, or add `--backup`.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

A cluster of 0.2.0 was upgraded with its file unchanged, and kept version 1. After the restore it had all its records and was `healthy`, but one
text's score was 0.623 instead of 0.669. A cluster that this release had founded kept its score.

## Cause

`_fetch_disk_specification` reads the specification from the nodes' directories. Neither the bucket nor the ledger archive has the founding model.

## Fix

None was attempted.

## Tests

Expected to fail:

- tests/system/test_restore_from_bucket_model.py::test_restore_onto_empty_disks_keeps_an_omitted_model_version_or_refuses
