# `erase --record-id` has the wrong exit status

It exited with 0 for a record that does not exist, and with 3 for one that was erased before.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

`--record-id M1 --wait acknowledged` exited with 0, and `m1` stayed.

## Cause

The command previewed the user, and not the records.

## Fix

It previews the records through `POST /v1/record-previews`, before it erases them.

## Cost

One read of the user's shard before the erasure. With a gateway of 0.8.0, `--wait acknowledged` exits with 0 whatever matches.

## Regressions of the fix

The independent, model-run test of the fixes of files and ids found the following.

- Without a preview, as with gateways of 0.8.0, a mistyped id exited with 0. The command now uses the retrain's count and the user's tombstone then, as 0.8.0 does.

## Tests

- `tests/system/test_other_spellings.py::test_exit_status_of_a_record_erasure_follows_the_record`
- `tests/system/test_other_spellings.py::test_record_that_matches_nothing_is_reported_without_a_preview`
