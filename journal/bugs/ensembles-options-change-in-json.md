# `inf` and dates in `[model.options]` are changed without a word

In `ensemble create`, an option of `inf` or `nan` reaches the model as null, and a date as a string.

Status: fixed.

## Found by

A lead of the independent test of the models, which the second test of the clients reproduced.

## How it showed

The command exited 0, and the ensemble's specification had the other values.

## Cause

A specification is sent, stored and hashed as JSON, which has no such values.

## Fix

The SDK, and with it the command, refuses them and names the key. Encoding them was rejected, because it would change the format of
specifications.

A new cluster's own configuration file takes the same path, and gets the same check.

## Cost

Such an option must be written as a string.

## Tests

- tests/cluster/test_ensemble_preparation.py::test_new_cluster_refuses_an_option_that_json_would_change
- tests/client/test_ensemble_changes.py::test_option_that_json_would_change_is_refused
