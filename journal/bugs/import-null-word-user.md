# `import` refused the export of a user whose id is `undefined`

A Parquet export with the user `undefined` or `None` among ids with digits did not import. In other files, the result for such a word depended on the block that it was in.

Status: fixed.

## Found by

A lead of the independent test of the clients.

## How it showed

The export of the users `undefined` and `u1` was refused as "a word for a missing value". The export of that user alone imported. With one row in each row group,
`nil` among `u1` and `u2` was stored.

## Cause

Requests do not get the check for null words, and an export was exempt for record ids only. The check compared the word with the ids of one block.

## Fix

An export skips the check, because a cluster has accepted its ids. For any other file, a block with such a word and no user name starts one scan of the
file's id column, which decides for all blocks. Applying the check to requests was rejected: the user `nil` would be refused or not according to the other records of each request.

## Cost

Such a file is parsed once more in each pass, up to its first user name.

## Tests

- tests/data/test_export_round_trip.py::test_export_of_a_user_who_is_named_like_a_missing_value_imports
- tests/data/test_whole_input_checks.py::test_null_word_is_compared_with_the_ids_of_the_whole_file
