# The SDK refuses the rows of SQLAlchemy as a table

`ingest(result.mappings())` raised `InvalidInputError`. No release has this bug.

Status: fixed.

## Found by

The independent check of the fixes of lists and imports.

## How it showed

The error asked for a list. `result.mappings().all()` worked.

## Cause

Any object with an attribute `columns` counted as a data frame.

## Fix

A method of that name no longer counts. The `TypeError` of `ingest_arrow(pyarrow.Buffer)` was already fixed, and now has a test.

## Cost

None.

## Tests

- tests/client/test_tables.py::test_iterable_with_a_columns_method_is_accepted
- tests/client/test_tables.py::test_arrow_buffer_is_sent_as_its_bytes
