# `import` stores the user `None` if its rows are in a file of their own

In a directory that is partitioned by user, `import` stores the rows of `None`, `nan` or `undefined` as one user if their file has no other id.
An erasure of their real users misses them. The same rows in one file are refused.

Status: open.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

`part-0.parquet` with the users 1 and 2, and `part-1.parquet` with `None`, passed validation. So did `user_id=7/` and `user_id=None/`.
Conversely, a user named `nil` is refused in a file whose other ids have digits, although another file of the directory has user names.

## Cause

`read_blocks` creates a `NullWordFinder` for each file. Dates, rounded ids and UUIDs use `InputChecks`, which covers all files.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/data/test_null_words_in_directories.py::test_null_word_is_compared_with_the_ids_of_all_files
