# `rotate-secrets retire` reports success without a rotation

Without `add` and `switch`, `retire` said that the old values are refused, and left the token valid.

Status: fixed.

## Found by

The independent test of the operator's tools, run by a model.

## How it showed

Exit status 0 and "The old values are then refused", with the same token in the file.

## Cause

A file without a rotation and a file after one looked the same, so the step counted as a repeat. The command printed the same text for a repeat as for a change.

## Fix

`retire` records the field in `rotated_names`, and is refused for a field that has never been rotated. Any repeat says that nothing changed and that the current value stays
valid, and `--json` lists it under `unchanged_names`.

Refusing every `retire` without an old value was rejected, because a script may repeat a step. After one finished rotation, a mistaken `retire` cannot be told from a repeat, so
it exits with 0 and that message.

## Cost

The secrets file has one more optional field, which 0.3.0 ignores. Repeating a `retire` that 0.3.0 ran is refused.

## Tests

`tests/cluster/test_rotation.py::test_retire_without_an_old_value_does_not_report_a_refused_token`
