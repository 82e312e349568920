# `import` stores the deleted rows of a history table

A row with `_fivetran_active` = `false` was stored as a record.

Status: fixed.

## Found by

A test with the ordinary exports of databases.

## Cause

Only flags that are true in a deleted row were markers.

## Fix

[The flags of history tables are markers too](../decisions/declared-schema.md#deleted-rows).

## Cost

None.

## Tests

- `tests/files/readers/test_deleted_rows.py`
