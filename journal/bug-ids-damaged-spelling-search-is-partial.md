# The search for damaged spellings of an erased id is partial

An erasure over HTTP or the SDK does not report records under `2201.0` if it has over 10,000 ids, or the search fails or takes over 5 s. `expunge erase` and receipts have no such limit. Only `check-ids` finds uncommon spellings.

Status: open.

## Found by

The fix for [erasures over HTTP](bug-ids-http-erasure-misses-damaged-spelling.md).

## How it showed

A request with 10,001 ids gets 200, and the gateway logs that it did not search.

## Cause

The search reads a shard for each guessed spelling. An acknowledgment must not depend on readable records, and the SDK's call times out after 30 s.

## Fix

Not tried: an index of damaged ids under the hash of the repaired id. It needs a new stored format, a migration that scans all records, and a purge of its own.

## Cost

None.

## Tests

tests/system/test_erasure_scope.py::test_erasure_of_a_long_list_does_not_succeed_while_a_damaged_spelling_has_records is expected to fail.
