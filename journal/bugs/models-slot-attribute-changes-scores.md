# An attribute in a slot gives one version two scores

Status: fixed.

## Found by

The independent, model-run test of the fixes to Kafka, exports and plug-ins.

## How it showed

A PyTorch module raised a field of a `dataclass(slots=True)` for a long text. One version and text then scored 0.5251 instead of 0.5392 (P3). 0.8.0 has the bug too.

## Cause

The watch of a module's copy compared only each object's `__dict__`. An object with slots made it discard the copy, but only after another change had been noticed.

## Fix

The slots of each copied object, inherited and unset ones included, are compared after each input and restored like other attributes.
Discarding every copy that is not fully watched was rejected, because a module with a vocabulary would be copied for each input.

## Cost

One comparison for each slot and input.

## Tests

- `tests/models/test_torch_adapter.py::test_change_in_place_reaches_no_later_input`
