# An unpin during the conformance checks leaves the trainers without a pin

A trainer could then retrain a shard with changed undeclared files, and nothing reported it.

Status: fixed.

## Found by

A test that hung in about one run of three. It waited for an erasure that the pin must block, so its passing runs were the wrong ones.
With an `unpin` just after the first ingest, the changed plug-in retrained in 3 of 3 runs. Without one, it did in none of 3.

## Cause

`unpin` clears both pins and the checks' result, and relies on the next checks to set the training pin. Checks that were already
running had proposed their pin before the `unpin`, and reported their result after it, so no further checks ran.

## Fix

The report carries the fingerprint, and the leader applies both in one step. A second call just before the report was tried first, and left a window of milliseconds.

## Tests

tests/system/test_plug_in_pins.py::test_trainers_are_pinned_again_after_an_unpin_during_the_checks. It does not force the order; tests/control/test_model_checks.py does.
