# An erasure over HTTP did not report records under a damaged spelling of its id

If records were stored under `2201.0`, with `verbatim_ids` or by 0.1.0, an erasure of `2201` through HTTP or the SDK succeeded and left them.

Status: fixed.

## Found by

The independent test of suspected bugs.

## How it showed

With `user_id_type = "string"`, the erasure of `2201` became `purged`, with `unmatched_count` 1, while `2201.0` kept its record. For `2201.000`,
`expunge erase` exited with 0 too, and a receipt was signed.

## Cause

Each spelling has its own hash, and usually its own shard. So a search must guess the spellings and read a shard for each. The erasure route did
not search, and the only number format among the guesses was `.0`.

## Fix

The search also covers 2 to 10 and 18 decimal places, a decimal comma, and commas or points between thousands. The erasure route runs it once the
erasure is durable, and answers 409 `damaged_id` if records remain. Concurrent requests share one search.

Erasing the spellings too was rejected: `2201.0` or `2.201` may be another user. So was a search before the erasure, which would delay its enforcement.

## Cost

On a `string` cluster, the reply waits for the search, for at most 5 s. On one node with 256 shards and 20,000 records, the search route took 0.11 to 0.14 s
for one id, 1.0 to 1.2 s for 64, and 34 s for 100,000. Under `auto`, only ids that a spreadsheet escapes, such as `@ann`, are searched.
[The search is partial](ids-damaged-spelling-search-is-partial.md).

## Tests

- tests/system/test_erasure_scope.py::test_other_number_formats_of_an_id_are_reported_and_block_its_receipt
- tests/system/test_erasure_scope.py::test_http_erasure_does_not_succeed_while_a_damaged_spelling_has_records
- tests/services/test_damaged_id_check.py
