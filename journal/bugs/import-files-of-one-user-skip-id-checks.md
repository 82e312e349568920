# `import` took the files of single users for exports

If each file had one user and exactly the six record fields, `import` stored the user `None` and rounded user ids. An erasure of the real users missed them.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

A directory that was partitioned by `user_id` imported. Without `revision`, or as one file, it was refused.

## Cause

`is_user_export` matched each block, and [an export](import-refuses-exports.md) skipped the checks that compare ids across rows and files.

## Fix

A block with a field from a partition name is no export. In other such blocks, the user id is still compared with those of all files. Only the Parquet
metadata of an export exempts it.

## Cost

Text exports that are imported together need `--verbatim-ids` if one user is named like a missing value, such as `nil`, and all others have digits. Each still imports alone.

## Tests

- tests/data/test_files_of_one_user.py
