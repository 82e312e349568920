# A PyTorch module's NumPy attribute gives one version two scores

Status: fixed.

## Found by

The independent, model-run test of the late fixes to storage, inputs and plug-ins.

## How it showed

For a long text, a module set an attribute and scaled a NumPy array in place. One version and text then scored 0.5382 instead of 0.5646, until the periodic check replaced the process (P3).

## Cause

The copy of the module was watched only in its tensors, attributes and small containers. Since a changed attribute is restored, and the copy no longer discarded, the array's change survived. Without the attribute it always had.

## Fix

NumPy arrays and byte arrays are hashed after each input, and deques are compared like lists. A copy with anything that is not compared, such as a large container or a random generator, is discarded after any change.

## Cost

The hash made a large table slow, so such a table [is now reset instead](models-array-hash-slows-predictions.md). A change to nothing but such an uncompared object, or to a global variable, is found only by the periodic probes.

## Tests

- `tests/models/test_torch_adapter.py::test_change_in_place_reaches_no_later_input`
