# An export with two lengths of `features` does not import

After `extra_feature_count` had changed from 2 to 3, no cluster accepted the cluster's export.

Status: fixed.

## Found by

The independent, model-run test of suspected losses and wrong answers.

## How it showed

`import` refused the older rows with "must have 3 values".

## Cause

A cluster keeps the vectors of a deleted ensemble, but accepted only the declared length.

## Fix

`import` keeps every vector of an export that has several lengths, and tells the gateway so in the stream's metadata. An export with one other length is still refused, because it shows a wrong setting.

Fixing the length for the cluster's life was rejected: it forbids a documented change, and repairs no existing export.

## Cost

Such a file is read once more. A gateway of 0.8.0 still refuses it.

## Tests

- `tests/cli/test_import_records.py::test_export_with_two_vector_lengths_imports_whole`
