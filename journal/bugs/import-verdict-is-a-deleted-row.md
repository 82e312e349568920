# `import` takes a moderator's verdict for a deleted row

For a column `removed`, the error advised importing only the other rows, which would drop every positive example.

Status: fixed.

## Found by

A test with moderation data.

## Cause

The same name and values mark a soft delete.

## Fix

[The error names both meanings](../decisions/declared-schema.md#deleted-rows), and `--ignore-columns` declares the verdict.

## Cost

Such a file still needs a flag, because no reader can tell the two apart.

## Tests

- `tests/files/readers/test_deleted_rows.py`
