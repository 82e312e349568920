# A request could make an unpromoted plug-in stop a predictor

If an input made an unpromoted plug-in crash or hang, that predictor also stopped serving the promoted ensemble (P4).

Status: fixed.

## Found by

A reading of every place that loads a plug-in, when [training moved to a child process](../decisions/plug-in-processes.md). The independent, model-run test of stated limits then showed that one call reaches every predictor.

## How it showed

A regular expression backtracked on one text. The SDK repeated the call at all three predictors, and the promoted ensemble had no answer for the 60 s of the test.

## Cause

A predictor scored every ensemble in its own process.

## Fix

Each plug-in ensemble scores in [a child process of its own](../decisions/plug-in-serving-processes.md), which is replaced after a crash or a timeout. That page has the cost.

## Tests

- `tests/system/test_plug_in_isolation.py::test_request_that_crashes_or_hangs_a_candidate_leaves_the_predictor_running`
- `tests/services/test_predictor_plug_ins.py::test_process_that_ends_is_replaced_without_the_store`
