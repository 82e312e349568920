# `ensemble create` builds another model without a word

On a cluster with a plug-in, a file with only `shard_count` builds `subword`, and one with only `[model.options]` builds `logistic`.

Status: fixed.

## Found by

The independent test of the models, which confirmed a known bug of 0.2.0.

## How it showed

The command exited 0, and only the table's MODEL column showed the change.

## Cause

The omitted model keys were completed like those of a new cluster.

## Fix

A file without `name` under `[model]` keeps the promoted model, its version, its options and its aggregation. If it changes a key that would
select another model in a new cluster, it has two readings, and is refused. Inheriting there too was rejected: the options of an old file
for `logistic` would silently tune `subword`.

A file that names a model still gets that model's defaults, and the command without `--config` still moves to the default model. A file
without any key is refused.

## Cost

A file with only layout keys no longer moves a cluster to `subword`; the changelog has the step. The compatibility test that relied on this
now names the model.

## Tests

- tests/cluster/test_ensemble_preparation.py::test_omitted_keys_keep_the_promoted_values
- tests/cluster/test_ensemble_preparation.py::test_ambiguous_model_is_refused
