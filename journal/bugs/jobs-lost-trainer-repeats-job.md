# A job that holds the GIL or kills its trainer repeats for ever, without an error

A plug-in that holds the GIL for over 3 s is never retrained. A job that kills each trainer is never reported.

Status: fixed.

## Found by

The independent tests of the data path, of models and of the health checks.

## How it showed

With slices of 5 s in one native call, a shard stayed dropped and its `error` null. With a job that sent itself SIGKILL,
`jobs_failing` never appeared.

## Cause

The poll shares the interpreter with the job. After 3 s without a poll, the leader closed the attempt and recorded nothing, so the
next one ended in the same way.

## Fix

A trainer measures how long its event loop was blocked between two polls during a plug-in's job, and reports the maximum for each
ensemble. For that ensemble's train and audit jobs, the leader adds twice the longest report to the poll timeout. Time between
SIGSTOP and SIGCONT does not count.

A lost attempt counts against its node, and from the third in a row it is the shard's `error`. Reporting the first would make the
loss of a worker degrade the cluster.

Rejected: a longer timeout for all jobs, which delays every recovery from a lost machine, and a heartbeat process for each slot,
for its memory.

## Cost

The first slice that blocks for over 3 s is lost, and other trainers repeat it until the first one reports. The reports end with
the trainers' processes. With such a plug-in, a lost machine is noticed later. A hypervisor's pause during a plug-in's job is
taken for the GIL. A slice of 420 s was not run.

## Tests

- `tests/control/test_job_progress.py::test_job_that_keeps_losing_its_trainer_has_an_error`
- `tests/control/test_job_progress.py::test_poll_timeout_grows_only_for_the_ensemble_that_delays_polls`
- `tests/services/test_trainer_watchdog.py::test_poll_reports_only_a_plug_in_that_holds_the_gil`
