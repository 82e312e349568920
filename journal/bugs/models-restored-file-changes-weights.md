# A declared file that was changed and restored within a job changed its weights

The job published weights that failed their audit (PN1, P5).

Status: fixed.

## Found by

The independent, model-run test of stated limits.

## How it showed

A plug-in read its declared file in each slice. The file was overwritten for 1.7 s of one slice.

## Cause

After a job, a new file status led only to a comparison of the digests, which were equal again.

## Fix

A job fails if a declared file's status has changed since the job started. A change between two jobs is still compared by its digest. So a `touch` during a job costs one repeat of that job.

## Tests

- `tests/services/test_trainer_plug_ins.py::test_job_that_changes_the_plug_in_publishes_nothing_and_ends_its_process`
