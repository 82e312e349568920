# A predictor abandoned the active version for a later one

A predictor that had failed to load the active version, or had skipped it, never loaded it once it knew a later one. It
refused requests until a later version became active.

Status: fixed.

## Found by

Work on the predictor's loader. It was shown with a fake leader, and not on real processes.

## How it showed

Versions 2 and 3 both failed to load. Version 2 became active and readable, and the predictor stayed at version 1.

## Cause

The loader retried only the latest version, and the leader never sent a version below the one that a predictor knew.

## Fix

The loader retries two versions: the latest, and the one that the other predictors serve. When a replaced offer becomes
active, the leader sends all its pages to each predictor that knows a later version and does not hold it.

## Cost

One full set of voter pages for each such activation and predictor.

## Tests

- `tests/services/test_predictor_isolation.py::test_active_version_is_retried_although_a_later_one_is_known`
- `tests/services/test_predictor_isolation.py::test_active_version_is_loaded_after_a_later_one`
- `tests/control/test_activation.py::test_predictor_that_skipped_an_offer_gets_all_its_pages_when_it_becomes_active`
