# After `ensemble unpin` of a rejected plug-in, its old file stays pinned

Status: fixed. It was a regression of [an earlier fix](models-unpin-forgets-failed-checks.md), and was never released.

## Found by

The independent, model-run test of that fix, on three real nodes.

## How it showed

A founding plug-in had failed its checks. The operator replaced a file of `model_files`, and ran `ensemble unpin`.

- With restarted nodes and checks that failed again, every train job was refused, and an erasure was purged only after about 315 s.
- Without a restart, a trainer's old process pinned the old file again. The checks passed, and predictions stayed stopped until a second unpin.
- By the code, `allow_nonconforming_model` during the repeated checks left the old serving pin in place.

## Cause

The unpin kept the serving pin until the checks passed, because predictors loaded no version without a pin, and erasures would have waited for their leases.
File digests are compared with both pins, so that pin also refused every trainer with the new file.

## Fix

An unpin always removes both pins. A predictor loads a rejected version whatever its pin, because it never scores one.

## Cost

None. No message or stored format changes.

## Tests

- `tests/control/test_model_checks.py::test_unpin_of_a_rejected_plug_in_lets_a_changed_file_be_pinned`
- `tests/services/test_predictor_plug_ins.py::test_rejected_version_without_a_pin_is_applied_and_not_scored`
