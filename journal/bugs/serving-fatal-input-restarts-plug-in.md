# One input can restart a plug-in on every predictor

An input that crashes or hangs a plug-in fails its whole batch with 503, and the SDK sends it to the other predictors (P4).

Status: open.

## Found by

The independent, model-run test of the fixes.

## How it showed

Beside 18 ordinary clients on three nodes, one SDK call caused 10 crashes and 7.5 s without an answer. One that hung caused 26 s.

## Cause

A dead process cannot bisect a batch, so the input was repeated until it had a batch to itself. A call that hung also blocked the queue of short requests, and hedging sent it to each predictor.

## What is fixed

The inputs of a fatal call are scored alone for 60 s, so the second attempt on a predictor gets 500, which ends the SDK's call. Later batches start beside a call that has stalled.
In four runs of that scenario, the call caused 1 to 4 crashes, and no predictor answered for 2.6 s in one of them. A hang caused no such gap, but up to two restarts on each predictor.

## Why it remains

The first crash in a shared batch names no input. A 500 for the whole batch would fail valid requests for good, and holding the batch until a new process runs would make the SDK hedge it.
A call that hangs with the GIL still blocks the others until its timeout. A spare process would hide each start, but double the plug-in's memory.

## Tests

- `tests/services/test_predictor_plug_ins.py::test_crash_in_a_shared_batch_fails_only_its_own_request`
- `tests/services/test_predictor_plug_ins.py::test_repeated_request_that_crashed_a_shared_batch_gets_500`
- `tests/services/test_predictor_plug_ins.py::test_short_requests_overtake_a_call_that_hangs`
