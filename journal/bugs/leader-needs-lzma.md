# On a Python without `lzma`, three large ensembles end every leader

Status: open.

## Found by

The model-run review of the design of 0.8.0.

## How it showed

In process only. The commit of a version with three ensembles of 4,096 shards raises `ImportError`, as it would in each successor. Debian's Python, and so the image, has the module.

## Cause

A page of voters above 16 KiB is [compressed with xz](leader-transaction-limit.md), and Python can be built without it.

## Why it remains

zlib needs 65 bytes for a voter, where a transaction has room for 63. A refusal at the start would stop small clusters that work. A refusal of `ensemble create` needs a report from every controller, predictor and worker.
A package with its own xz would end it, and was not tried.

## Tests

`tests/storage/metadata/test_largest_version.py::test_three_largest_ensembles_are_committed_by_a_python_without_lzma`, which is expected to fail
