# One input can restart a plug-in on every predictor

An input that crashes or hangs a plug-in failed its whole batch with 503. The SDK sends it to the other predictors, and each refuses requests until a new process runs (P4).

Status: open for the requests that arrive during the start, and fixed for the batch.

## Found by

The independent, model-run test of the fixes.

## How it showed

Beside 18 ordinary clients on three nodes, one SDK call caused 10 crashes and 7.5 s without an answer. One that hung caused 26 s.

## Cause

A dead process cannot bisect a batch, so the input was repeated until it had a batch to itself. A call that hung also blocked the queue of short requests, and hedging sent it to each predictor.

## What is fixed

The inputs of a fatal call are scored alone for 60 s, so the second attempt on a predictor gets 500, which ends the SDK's call. Later batches start beside a call that has stalled.
In four runs of that scenario, the call caused 1 to 4 crashes, and no predictor answered for 2.6 s in one of them. A hang caused no such gap, but up to two restarts on each predictor.

The requests of a fatal batch also wait for the new process, for up to 30 s, and are then scored one by one. Only the one that ends it again gets 500. They hold no version meanwhile, so no erasure waits.

- A first version scored them beside the queue's batches. The second crash then gave 500 to a valid request, in one of four runs. They now take turns with the queue.
- Holding the batch had been rejected, because the SDK hedges a request that waits. But it repeats one that gets 503 just as soon. Three nodes with 18 clients, six runs of each build, side by side on four busy cores:

| | Crashes | Time without any answer | Replies with 503 |
|---|---|---|---|
| Refuse the batch | 3 to 5 | 2.4 to 4.8 s | 757 to 1,641 |
| Hold the batch | 3 to 4 | 2.9 to 5.8 s | 703 to 1,153 |

A crash also gave 500 to a valid request that had a concurrent call to itself, such as a long one beside a short one. The process now marks the predictions that overlap.
Their requests get 503, which a client repeats, and 500 only if one of their inputs was in another fatal call within 60 s, and has not been scored since.

## Why it remains

The first crash in a shared batch names no input, and naming it takes a new process. The SDK hedges after 50 ms, long before that.

| Option | Why not |
|---|---|
| 500 for the whole batch | It fails valid requests for good. |
| 500 for the last request that is left, without a second crash | A long request or a stalled batch that ran beside them may have caused the crash. |
| Fork each scoring process from a loaded one | OpenMP and CUDA do not survive a fork, and a plug-in's constructor may have started them. |
| A spare process | It doubles the plug-in's memory, and hides only the first of the two crashes. |

A call that hangs with the GIL still blocks the others until its timeout.

## Cost

A client that does not repeat requests now causes two crashes with one input in a shared batch, instead of one.
An input that crashes beside another call needs a second crash on that predictor for its 500. A valid request still gets 500 if it runs beside two crashes in a row.

## Tests

- `tests/services/test_predictor_plug_ins.py::test_crash_in_a_shared_batch_fails_only_its_own_request`
- `tests/services/test_predictor_plug_ins.py::test_repeated_request_that_crashed_a_shared_batch_gets_500`
- `tests/services/test_predictor_plug_ins.py::test_isolated_requests_do_not_run_beside_later_ones`
- `tests/services/test_predictor_plug_ins.py::test_crash_beside_another_call_gives_500_only_to_a_repeated_input`
- `tests/services/test_predictor_plug_ins.py::test_short_requests_overtake_a_call_that_hangs`

Expected to fail:

- `tests/services/test_predictor_plug_ins.py::test_crash_does_not_fail_the_next_request`
