# The texts of a PostgreSQL or MySQL text dump are stored with their escapes

`free\nmoney` and `C:\\temp` were stored as written, and `"so true"` lost its quotes.

Status: fixed.

## Found by

A test with the ordinary exports of databases.

## Cause

A dump is also a valid TSV file.

## Fix

[A cell with two readings needs `--escapes`](../decisions/declared-schema.md#escapes).

## Cost

A plain TSV file with a text such as `C:\new` needs `--escapes none`.

## Tests

- `tests/files/readers/test_text_dumps.py`
