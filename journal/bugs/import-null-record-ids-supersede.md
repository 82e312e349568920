# A word for a missing record id lets one correction remove other records

A record with a revision and the id `null`, `None`, `nan` or `NA` superseded all of its user's other records that lacked an id.

Status: fixed.

## Found by

The independent test of suspected losses and wrong answers.

## How it showed

An import of 54 rows exited with 0, and 51 records remained.

## Cause

Such words were refused only among user ids. As record ids they were ordinary strings, so every row without an id had the same one.

## Fix

Only a revision above 0 removes records. The validation that files, JSON, Arrow and the SDK share now refuses such a revision with one of these words as
its record id, whatever the other rows hold. Files also get the check of user ids for their record ids.

Extending only that check was rejected: it needs other, numeric ids in the same block, so it misses a file or a request with one correction, and it
never refuses `NA`. Reading the words as "no id" was rejected because a real id with that spelling could no longer be erased.

## Cost

Correcting a record whose id really is such a word needs `verbatim_ids`. Records that were already superseded do not return. Another placeholder, such
as `0` or `-`, cannot be told from an id.

## Tests

tests/data/test_id_columns.py::test_correction_with_a_null_word_as_record_id_is_refused and
tests/data/test_id_columns.py::test_null_word_among_numeric_record_ids_is_refused_in_a_file
