# UUID bytes in the order of .NET were stored as another id

In a file or request with very few users, a 16-byte id from `Guid.ToByteArray()` could pass as another UUID, which an erasure of the real id missed.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

A one-user file of `f47ac10b-58cc-4372-...` was stored under `0bc17af4-cc58-7243-...`.

## Cause

The swapped bytes of some UUIDs are a valid UUID too. The layout check accepted them if that reading had version 1, 4 or 7.

## Fix

A column of plain bytes is refused if all of its values are also valid in the order of .NET (versions 4 and 7) or of MySQL's swap flag. Strings and the
UUID type of Parquet and Arrow have one reading, and the error names both.

## Cost

Plain bytes in the standard order are refused in about one of 16 requests or blocks that have a single distinct id, and one of 256 with two.

## Tests

- tests/data/test_id_columns.py::test_single_uuid_in_another_byte_order_is_refused
- tests/data/test_id_columns.py::test_uuid_that_is_valid_in_two_byte_orders_needs_the_uuid_type
