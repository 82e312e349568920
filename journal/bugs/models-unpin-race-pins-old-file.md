# A job directly after `ensemble unpin` pins a file that has been replaced

Status: open for a file that is added to a declared directory, and fixed otherwise.

## Found by

The independent, model-run test of [an earlier fix](models-unpin-keeps-old-file-digests.md), on three real nodes.

## How it showed

A founding plug-in had failed its checks. The operator replaced a file of `model_files`, ran `ensemble unpin`, and a user was erased within about 2 s.
The old digest was pinned. Predictions stayed stopped, and every train job failed, until a second unpin.

## Cause

A trainer's long-lived process proposed the fingerprint of its start. Its job then found the changed file, so the only process that matched the pin was replaced.
A running predictor proposed the fingerprint of its start in the same way.

## Fix

While a role has no pin, a loaded process compares its declared files with its fingerprint before it proposes one. If they differ, a new process is started.

The comparison does not cover undeclared files, or a file that changes after it, such as during the conformance checks. A second unpin repairs those.

## What remains

The independent, model-run test of the fix added a file to a declared directory. In two of two runs, the running predictors pinned the old digest at every unpin, so every train job failed and an erasure was not purged.
A predictor's `ChangeMonitor` lists the directory only at its start. Listing it again in `verify_files` should fix that, and has not been tried.

## Cost

One call to the plug-in's process while there is no pin. It computes digests only if a file's status has changed. No message between nodes or stored format changes.

## Tests

- `tests/services/test_trainer_plug_ins.py::test_job_after_an_unpin_pins_the_current_file`
- `tests/services/test_predictor_plug_ins.py::test_predictor_proposes_the_current_file_after_an_unpin`, whose case with an added file is expected to fail
