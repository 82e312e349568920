# A receipt promises counts that are lost, and the report omits them silently

After a recovery or a failed ensemble has lost the counts of an erasure, its final receipt says "not yet known", and the total of `report` lacks them without a word.

Status: fixed.

## Found by

A review of the recovery code.

## How it showed

In unit tests: the page of a purged erasure said "not yet known", and the report printed a lower bound as the number of removed records.
The same review found that the signed note blamed only a recovery. That note already named both causes when this was fixed.

## Cause

The page had one text for every missing value, and the report ignored `has_partial_counts`.

## Fix

The page says "unknown". Verification renders a page again, so the text of an existing format cannot change, and such a receipt has format version 4.
The report says "at least", and has `uncounted_erasure_count`.

## Cost

Release 0.3.0 cannot verify a receipt of version 4. Only receipts with lost counts have it.

## Tests

- `tests/privacy/test_receipt_files.py::test_receipt_does_not_promise_counts_that_are_lost`
- `tests/privacy/test_findings.py::test_report_says_that_its_total_lacks_the_lost_counts`
