# `plan` underestimates a wave's writes

Status: fixed. No release had it.

## Found by

[The timing of the fixes](../decisions/cost-of-fixes-0.9.0.md).

## How it showed

A uniform wave of the medium profile and its purge wrote 11.8 GB. The estimate matched the 7.0 GB of 0.8.0.

## Cause

It lacked [the page log](purge-overwrites-all-copies-at-once.md).

## Fix

The purge's bytes are multiplied by 1.6, the ratio of that wave's writes with and without the log: 11.8 and 7.6 GB. It is fitted to this one size, and was checked against no other.

## Cost

None.

## Tests

- `tests/cli/test_plan.py::test_fast_checkpoints_need_memory_and_slow_ones_need_bandwidth`
