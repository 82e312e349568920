# An erasure during a build gets no counts

An erasure arrives during a build, and the old ensemble is deleted right after the promotion. Its counts stay null.

Status: fixed.

## Found by

A fault campaign that replaced ensembles. The second independent test of the clients saw it too.

## How it showed

`matched_records` was null for erasures that had arrived up to 2 s before the end of a promotion.

## Cause

The new ensemble cannot count an erasure from before the end of its build, and the old one was deleted before its retrain had reported.

## Fix

The deletion waits, with `ensemble_busy`, for those retrains. The bound is a fixed sequence, so later erasures add nothing to wait for. Two
cases still lose the counts, as the manual allows, because waiting could block for ever: a shard whose training fails, and the automatic
rebuild of an ensemble that is 8,192 batches behind.

A receipt blamed every missing count on a recovery. Its note now names these causes too.

## Cost

With a slow model, `ensemble delete` right after a promotion may have to be repeated.

## Tests

- tests/control/test_unpromoted_ensembles.py::test_deletion_waits_for_the_counts_of_an_erasure_that_arrived_during_the_build
- tests/control/test_unpromoted_ensembles.py::test_deletion_succeeds_under_a_steady_stream_of_erasures
- tests/control/test_unpromoted_ensembles.py::test_ensemble_whose_jobs_fail_is_deleted_without_its_counts
