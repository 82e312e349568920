# A single rounded id string in a request is accepted

A request whose only long id is `"1234567890123450000"` is stored, so an erasure of the id before rounding misses it. So is one with fewer than eight rounded digits in all.

Status: a stated limit. The last section has the outcome; the others describe the earlier releases.

## Found by

The fix for [rounded ids](ingest-stores-rounded-ids.md).

## How it showed

Validation accepted one or two such ids. Erasure requests over HTTP or the SDK accepted any number, and matched nothing.

## Cause

One of 10,000 real ids of 19 digits also ends in four zeros. Erasure requests did not pass the check.

## Fix

Fixed: two ids of 19 digits, or three of 18, are refused, in erasures, previews and receipts too. An import counts them over all of its blocks and files.

Open: a single id. A record of the real user 1234567890123450000, and one of user 1234567890123456789 after a spreadsheet, are the same bytes. A refusal would hit
every request of the first. Searching for the rounded spelling at each erasure does not help either: among dense ids it is another user, whose records would block the receipt.

## Cost

One of 10^8 requests with two real ids of 19 digits needs `verbatim_ids`, and more if the ids are multiples of a power of two.

## Tests

tests/data/test_whole_input_checks.py::test_fault_that_only_all_rows_show_is_refused,
tests/data/test_id_columns.py::test_two_rounded_id_strings_are_refused and
tests/data/test_id_columns.py::test_erasure_request_with_rounded_id_strings_is_refused pass.
tests/data/test_undetectable_inputs.py::test_request_with_one_rounded_id_string_is_refused is expected to fail.

## Outcome

No program can decide this case: the rounded id has the same bytes as a real one, whose every request a refusal would hit. The manual states the limit, and tells users to keep ids as text at their source. The expected failure asserted the impossible, and is deleted.
