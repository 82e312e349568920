# A byte order mark in a cell merges several users' rows

If a block of a delimited file started with U+FEFF and a quote, the rows up to the next quote became one record.

Status: fixed.

## Found by

The independent test of the clients and connectors.

## How it showed

Two users' texts were stored under a third user, and survived their erasures.

## Cause

Arrow removes a byte order mark from the start of each block, and then saw a quoted field. The scanner that splits the rows did not.

## Fix

Such a block is passed to Arrow after an empty line, so the cell is read as it is in any other row.

## Cost

A copy of that block.

## Tests

tests/data/test_dropped_input.py::test_byte_order_mark_before_a_quote_does_not_merge_rows
