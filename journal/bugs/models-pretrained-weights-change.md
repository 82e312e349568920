# One version gives two scores after a plug-in's pretrained weights change

If a file that a plug-in loads changes on disk, a restarted predictor gives other scores under the same version (P3), and the audit still matches.

Status: fixed.

## Found by

A trial of a fine-tuned transformer as a plug-in.

## How it showed

A plug-in added a number from a file to its logit. Version 3 scored a text 0.884, and 0.122 after the file had changed and the predictor had restarted.
The health was `healthy`. The audit matched, because the trainer still held the old number.

## Cause

A process compared only the plug-in's `version` with its ensemble's.

## Fix

[Pins](../decisions/plug-in-pins.md) of the declared files and of the logits of probe inputs.

## Cost

Predictors whose CPUs or libraries round differently no longer serve one ensemble together.

## Tests

- `tests/system/test_plug_in_pins.py`
- `tests/models/test_pins.py`
- `tests/simulation/test_model_pins.py`
