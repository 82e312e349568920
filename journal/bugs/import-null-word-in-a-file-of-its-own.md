# `import` stored the user `None` if its rows were in a file of their own

In a directory that is partitioned by user, `import` stored the rows of `None`, `nan` or `undefined` as one user if their file had no other id.
An erasure of their real users missed them. The same rows in one file were refused.

Status: fixed.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

`part-0.parquet` with the users 1 and 2, and `part-1.parquet` with `None`, passed validation. So did `user_id=7/` and `user_id=None/`.
Conversely, a user named `nil` is refused in a file whose other ids have digits, although another file of the directory has user names.

## Cause

`read_blocks` created a `NullWordFinder` for each file. Dates, rounded ids and UUIDs use `InputChecks`, which covers all files.

## Fix

If a file has such a word and no other id, one scan of all files of the command decides, including the ids in partition names.
A file with other ids still decides alone: otherwise one user name in an unrelated file would let its missing values be stored.

## Cost

Such an input is parsed once more, up to its first user name. A user named `nil` in a file whose other ids all have digits still needs `--verbatim-ids`.

## Tests

- tests/data/test_null_words_in_directories.py::test_null_word_is_compared_with_the_ids_of_all_files
- tests/data/test_null_words_in_directories.py::test_null_word_is_accepted_unless_the_other_ids_are_generated
