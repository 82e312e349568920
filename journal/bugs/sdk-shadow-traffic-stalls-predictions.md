# Shadow traffic stalled a client's own predictions

Predictions for slow shadow ensembles took nearly all file descriptors, and delayed the client's other predictions.

Status: fixed.

## Found by

The independent test of the job fixes. The second cause was found by reading the code.

## How it showed

With two plug-ins of 0.5 s a call, each at 200 requests a second, the client held 999 of 1,024 descriptors, and promoted predictions took
up to 1.5 s. None failed in that run.

## Cause

Each ensemble could hold 768 connections, and one mean latency for all ensembles made every slow call hedge. Also, a shadow prediction
that was overtaken twice reserved its version, so every newer reply waited for it.

## Fix

Named ensembles together get half of RLIMIT_NOFILE, and each ensemble has its own mean latency. The client's own ensemble ignores the
reservations of others. The same load now holds 265 descriptors, and promoted predictions take at most 30 ms.

## Cost

At a limit of 1,024, a named ensemble runs 42 predictions at once. In the load above, about 10% of the shadow predictions met their 5 s
timeout, in place of 99%. A shadow prediction that is always overtaken fails at its timeout. The limit is per client, not per process.

## Tests

- tests/client/test_concurrent_calls.py::test_named_ensembles_leave_descriptors_to_the_promoted_one
- tests/client/test_concurrent_calls.py::test_new_versions_are_returned_while_a_shadow_prediction_is_pending
- tests/client/test_concurrent_calls.py::test_overtaken_shadow_prediction_does_not_delay_the_default_ensemble
