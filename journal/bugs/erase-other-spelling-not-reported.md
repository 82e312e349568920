# Several paths overlook a user's second valid spelling

The erasure of a record, `receipt --file` and `check-ids` missed a phone number's other sign. Every path missed a Greek address's other sigma.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

Each command succeeded, and a receipt said "Complete", while the other spelling had records. `ΝΙΚΟΣ.ΠΑΠΑΣ@EXAMPLE.GR` did not erase `νικος.παπας@example.gr`.

## Cause

The search covered only whole users. It left out every spelling of the request, which is right only for an erasure. `check-ids` compared stored ids, and `str.lower` writes σ before a dot.

## Fix

The search takes records, and only an erasure leaves out what its request covers. It also tries the other sigmas of an address. `check-ids` asks for the tombstones of the other spellings.

Folding both sigmas into one was rejected: it changes the hashes of existing tombstones, so old clusters would need the search anyway.

## Cost

The erasure of an address with a sigma reads the shards of up to 65 other spellings, and of one in upper case needs a second request. With a client or a gateway of 0.8.0,
a record's other spelling is not reported, as in that release.

## Regressions of the fix

The independent, model-run test of the fixes of files and ids found the following.

- After an erasure of records, the SDK of 0.8.0 searched for no id, and raised the 400 although the erasure was applied. An empty search now finds nothing.
- A gateway of 0.8.0 refused the search for records, so the consumer dead-lettered applied erasures. The SDK now repeats that search for the whole users alone.

## Tests

- `tests/system/test_other_spellings.py::test_erasure_of_a_record_reports_that_record_under_the_other_sign`
- `tests/system/test_other_spellings.py::test_list_with_both_spellings_gets_no_receipt_while_one_has_records`
- `tests/services/test_damaged_id_check.py::test_other_sigma_is_found`
- `tests/system/test_other_spellings.py::test_search_without_ids_finds_nothing`
- `tests/client/test_damaged_id_replies.py::test_gateway_of_the_previous_release_is_searched_for_whole_users`
