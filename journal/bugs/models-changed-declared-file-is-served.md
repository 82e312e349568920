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

Rejected: an audit hook misses native libraries, and inotify does not say which process has read. Stopping on every change would let one deployment stop all predictors that hold the right file in memory (PN2).
A read on another thread or in another process, from a file that is then closed, is still left to the probes.

## Tests

- `tests/services/test_plug_in_monitor.py::test_next_batch_has_the_same_score_or_is_refused`
- `tests/services/test_plug_in_monitor.py::test_call_that_read_a_file_before_its_restoration_is_repeated`
