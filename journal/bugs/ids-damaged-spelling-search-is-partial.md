# The search for damaged spellings of an erased id is partial

An acknowledgment over HTTP or the SDK has only `needs_id_search`, and does not report records under `2201.0`, if the search fails, is overloaded or times out (after 5 to 25 s). `expunge erase`, receipts and the SDK's wait for `retrained` have no such limit. Only `check-ids` finds uncommon spellings.

Status: fixed. The last section has the outcome; the others describe the earlier releases.

## Found by

The fix for [erasures over HTTP](ids-http-erasure-misses-damaged-spelling.md).

## How it showed

A request with 10,001 ids got 200, and the gateway logged that it did not search. It still does so while no store answers.

## Cause

The search reads a shard for each guessed spelling. An acknowledgment must not depend on readable records, and the SDK's call times out after 30 s.

## Fix

Fixed: a list of any length is searched. Each guessed spelling was first matched against the patterns of damage, which only the stored ones now are.
A list of over 1,000 ids has its own queue and a longer timeout, so it cannot delay the search of a single id.

Fixed: a reply whose search did not finish was the same as one whose search found nothing. It now has `needs_id_search`. The SDK's wait for `retrained` or `purged` repeats
that search, if necessary without a timeout, and does not succeed until it has finished.

Open: the acknowledgment itself, when the search cannot finish. While the shard of `2201.0` is unreadable, the gateway gets the same errors whether or not it has records of that id. An error in place of the 200 was rejected: on a `string` cluster it would withhold every acknowledgment while one shard is
unreadable. An index of damaged ids under the hash of the repaired id would be unreadable then too, unless the ledger held it.

## Cost

On a `string` cluster, the reply to a long list waits for the search: 6 s for 100,000 integers and 0.6 s for 10,000, on one node with 20,000 records.
The SDK's wait for `retrained` raises `UnavailableError` if the shard of a guessed spelling is still unreadable, as `expunge erase` does.

## Tests

- tests/system/test_erasure_scope.py::test_erasure_of_a_long_list_does_not_succeed_while_a_damaged_spelling_has_records
- tests/system/test_unfinished_id_search.py
- tests/services/test_damaged_id_check.py, in which test_erasure_does_not_succeed_if_its_search_has_failed is expected to fail

## Outcome

[The stored ids of an older cluster are scanned once](../decisions/damaged-id-scan.md), for every spelling that names a user. A search that does not finish makes the reply 503. A new cluster needs no search.
