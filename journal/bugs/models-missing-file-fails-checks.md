# A file that is missing for 3 s stops a correct plug-in's predictions

Status: fixed.

## Found by

The independent, model-run test of the fixes to Kafka, exports and plug-ins.

## How it showed

A founding plug-in's declared file was absent for 3 s during the background checks, and returned with the same bytes. Predictions then got 503, also after a restart (P4).
`ensemble unpin` repaired that, but no message named it. No release has the bug.

## Cause

[A failure of these checks stops a new cluster's predictions](models-nonconforming-founder-is-served.md). They were repeated only if a new process had another fingerprint, which a restored file does not cause.

## Fix

A failure is reported only if a second run fails with the same fingerprint, or three runs fail in all. A run starts only once the plug-in loads, so one absence of any length fails at most one run.
After a failure, two runs in a row must pass. With one, a plug-in that fails every second run would be refused with a probability of 25% instead of 50%; it is now 37.5%.
The refusals of predictions and of a promotion name `expunge ensemble unpin`, which repeats the checks.

A recovery does not set `must_pass_checks`, because its commit has a header and a catalog. On a real node whose metadata was deleted during the checks, `restore --from-disks` left it unset if 0.8.0 had founded the cluster, and set if 0.9.0 had.

## Cost

A nonconforming plug-in is checked twice, so it is served, or its promotion waits, twice as long. A plug-in that fails only by chance is accepted more often.

## Tests

- `tests/services/test_repeated_checks.py::test_failure_of_the_checks_is_reported_only_if_it_repeats`
- `tests/services/test_predictor_plug_ins.py::test_founding_plug_in_that_fails_its_background_checks_is_not_served`
