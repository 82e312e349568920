# A request can make an unpromoted plug-in stop a predictor

A predictor scores every ensemble in one process. If an input makes an unpromoted plug-in crash or hang, that predictor also stops serving the promoted
ensemble (P4), until it restarts. Only a request that names the ensemble can do that. Delete that ensemble.

Status: open.

## Found by

A reading of every place that loads a plug-in, when [training moved to a child process](../decisions/plug-in-processes.md).

## How it showed

A plug-in that raises SIGSEGV on one text ended the predictor, which its supervisor restarted.

## Cause

`EnsembleLoader` imports the plug-in. A trial in a child process precedes that, but covers only the import, the constructor and the probe inputs.

## Fix

Not attempted. A child that scores needs the voters' memory files, a reload after each crash, and a round trip for each batch, where the linear example
has a p99 of 1.0 to 1.3 ms in all. Isolating only unpromoted ensembles does not suffice, because a promotion requires that every predictor has loaded one.

## Tests

Expected to fail:

- `tests/system/test_plug_in_isolation.py::test_request_that_crashes_a_candidate_leaves_the_predictor_running`
