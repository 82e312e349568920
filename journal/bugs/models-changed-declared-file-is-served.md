# A predictor answered from a declared file that had changed

One version gave one text two scores, if the plug-in read the file in each call and no probe reached the change (PN1, P3).

Status: fixed.

## Found by

The independent, model-run test of models and plug-ins.

## How it showed

A plug-in looked words up in a SQLite file of `model_files`. After an update of one row, a score went from 0.67 to 0.05.

## Cause

The digests were compared only if the process mapped the file.

## Fix

They are also compared if the process holds the file open, or if the call has made any `read` system call, which `/proc/thread-self/io` counts. A difference ends the plug-in's process,
since it may have kept what it read. A call that read while the file was overwritten and restored is repeated. A plug-in with declared files pays two reads of `/proc` for each batch.

Rejected: an audit hook misses native libraries. Stopping on every change would let one deployment stop all predictors that hold the right file in memory (PN2).

## The first fix was incomplete

The independent, model-run test of the fixes got 0.651 and then 0.0067 from a plug-in that calls `safetensors.safe_open` in each call. That maps the file without a `read`, and unmaps it before the call returns.
Once a declared file has changed, inotify now reports its opens, on any thread. It names no process, and a restarting trainer opens the file too. So the call is repeated, and the digests are compared
if each of four runs saw an open. Nothing is watched before the first change. If the kernel refuses a watch, each run counts as an open.

A plug-in that maps the changed file in only one call, and keeps a copy, is still left to the probes.

## Cost

A plug-in with declared files pays two reads of `/proc` for each batch. After a file has changed, a call may run several times.

## Tests

- `tests/services/test_plug_in_monitor.py::test_next_batch_has_the_same_score_or_is_refused`
- `tests/services/test_plug_in_monitor.py::test_call_that_read_a_file_before_its_restoration_is_repeated`
- `tests/services/test_plug_in_monitor.py::test_open_that_does_not_recur_in_each_run_stops_no_plug_in`
