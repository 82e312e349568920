# A plug-in with its own option `base` never gets a leader

Status: fixed.

## Found by

The independent, model-run test of the late fixes to storage, inputs and plug-ins.

## How it showed

`check-model` passed, but every controller logged that it had started without the base. A recovery from lost metadata takes the same path. It was a regression of [an unreleased fix](node-without-base-founds-cluster.md).

## Cause

The controller took any option `base` without a digest for a missing base. Only a class with `takes_context` has one, and a controller imports no plug-in.

## Fix

The preparation, which loads the class, decides, and the controller reads `lacks_base_digest` from its settings. A node without the class assumes a base only if it has never run the model.

## Cost

None.

## Tests

- `tests/services/test_founding_identity.py::test_node_without_the_base_does_not_found_the_cluster`
