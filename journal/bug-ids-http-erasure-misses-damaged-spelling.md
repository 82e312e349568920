# An erasure over HTTP does not report records under a damaged spelling of its id

If records were stored under `2201.0`, with `verbatim_ids` or by 0.1.0, an erasure of `2201` through HTTP or the SDK succeeds and leaves them.
Only `expunge erase` and receipts search for common spellings, on `string` clusters, and only `check-ids` finds all.

Status: open.

## Found by

The independent test of suspected bugs.

## How it showed

With `user_id_type = "string"`, the erasure of `2201` became `purged`, with `unmatched_count` 1, while `2201.0` kept its record. For `2201.000`,
`expunge erase` exited with 0 too, and a receipt was signed.

## Cause

Each spelling has its own hash, and usually its own shard. So a search must guess the spellings and read a shard for each. The erasure route does
not search, and the only number format among the guesses was `.0`.

## Fix

Fixed: the search also covers 2 to 10 and 18 decimal places, a decimal comma, and commas or points between thousands. `erase 2201` now lists `2201.000` and
exits with 1, and the receipt is refused.

Open: the erasure route, and spellings beyond that list. The options were:

| Option | Result |
|---|---|
| Search within each erasure request | Measured through the search route, and not built. On one node with 256 shards and 20,000 records, a search took 0.11 to 0.14 s for one id and 1.0 to 1.2 s for 64, against 0.02 to 0.04 s to queue their erasure. Every cluster from 0.1.0 would pay that in a wave, and one unreadable shard would block acknowledgments. |
| Erase the spellings too | `2201.0` or `2.201` may be another user, and an erasure cannot be undone. |
| Index damaged ids at ingest, under the hash of the repaired id | Complete and cheap for each erasure. It needs a new stored format, a migration that scans all records, and a purge of its own. Not tried. |

## Cost

An integer has about 23 spellings in place of 7. On that node, the search after an erasure of 100,000 integers took 34 s. It delays the command's
exit and receipts on `string` clusters, and no erasure.

## Tests

`tests/system/test_erasure_scope.py::test_other_number_formats_of_an_id_are_reported_and_block_its_receipt` passes.
`tests/system/test_erasure_scope.py::test_http_erasure_does_not_succeed_while_a_damaged_spelling_has_records` is expected to fail.
