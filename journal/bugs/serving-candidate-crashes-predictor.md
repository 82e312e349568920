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

## Regressions

The independent, model-run test of the fixes found these. [What one input still costs](serving-fatal-input-restarts-plug-in.md) is open.

| Symptom | Cause | Fix |
|---|---|---|
| A valid text of 65,000 bytes got 500 and killed the process | The timeout ignored the length | Each byte adds the duration of the probe input |
| A lazy load of over 10 s never finished | Each kill discarded it | Each timeout doubles the next for an hour. A setting was rejected, because the default would still fail |
| A request during a restart left the predictor up to 170 times slower | Probes without a process counted as calls of microseconds | They calibrate nothing, and the waiting requests are refused |
| A suspended process stayed for 600 s if an erasure came before a request | The version's load waited, so no request was admitted that could time out | A ping every 0.25 s, with a timeout of 10 s that pauses during predictions. A short timeout for loads would end slow ones |

## Tests

- `tests/system/test_plug_in_isolation.py::test_request_that_crashes_or_hangs_a_candidate_leaves_the_predictor_running`
- `tests/services/test_predictor_plug_ins.py::test_process_that_ends_is_replaced_without_the_store`
- `tests/services/test_predictor_plug_ins.py::test_timeout_grows_with_the_length_of_a_text`
- `tests/services/test_predictor_plug_ins.py::test_lazy_load_that_exceeds_the_timeout_finishes_in_a_later_process`
- `tests/services/test_predictor_plug_ins.py::test_probe_without_a_process_does_not_calibrate`
- `tests/services/test_predictor_plug_ins.py::test_suspended_process_is_replaced_without_a_request`
