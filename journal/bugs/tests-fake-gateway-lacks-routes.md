# Two tests of `erase` depended on a fallback for old gateways

The tests' fake gateway answered the search for damaged ids with 404. Two tests passed only because the SDK ignored that answer.

Status: fixed.

## Found by

CI, on an unreleased change that removed the SDK's code for gateways of 0.1.0.

## How it showed

`test_ids_stay_as_typed` and `test_all_chunks_are_submitted_before_any_is_awaited` got "expunge: error: refused" after the erasure.

## Cause

The first guess was load or test order, since both pass on 0.3.0. But "refused" is the fake gateway's message for an unknown route. With only
the `except NotFoundError` of `find_damaged_ids` disabled, exactly these two tests of the file fail on 0.3.0 too.

## Fix

The fake gateway answers `/v1/damaged-id-searches` and `/v1/erasure-previews`, the two routes of `erase` that it lacked.

## Cost

None.

## Tests

`tests/cli/test_erase.py::test_ids_stay_as_typed` and `tests/cli/test_erase.py::test_all_chunks_are_submitted_before_any_is_awaited`, unchanged.
