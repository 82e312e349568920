# A node without the base founds the cluster, which then has no base

Status: fixed.

## Found by

The full test suite, in which a node was once wiped before the cluster's first election. It was a regression of the start without the base's source, and never released.

## How it showed

The wiped node became the first leader, and recorded a specification without `base_digest`. The other nodes adopted it, and no node could load the model.

## Cause

An empty node does without the source if a peer's quorum is bootstrapped. That precedes the first leader, which records the specification.

## Fix

A controller whose model names a base without a digest records no identity, and stands by until another has.
With all three controllers suspended from their start, real nodes showed the bug without the fix, and the wiped one received the base with it.

## Cost

One more read of the metadata store by a controller without the base. A new cluster has no leader until a controller with the base runs.

## Tests

- `tests/services/test_founding_identity.py::test_node_without_the_base_does_not_found_the_cluster`
