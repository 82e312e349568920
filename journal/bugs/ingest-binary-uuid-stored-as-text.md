# A binary UUID is stored as text, so its erasure removes nothing

A UUID whose 16 bytes are valid UTF-8 got another id if no other user shared its batch.

Status: fixed.

## Found by

The independent test of the clients and connectors.

## How it showed

The erasure was `purged` with 0 of 6 records matched.

## Cause

A binary id column was read as text whenever all its values were valid UTF-8.

## Fix

A column of the fixed size 16 whose values all have the layout of a UUID is read as UUIDs. No ASCII text has that layout. A binary column of
variable size that fits both readings is refused, because it may also be a string without its annotation.

## Cost

A batch whose only id is such a non-ASCII text of 16 bytes must have a string type. Ids that are already stored do not change.

## Tests

tests/data/test_dropped_input.py::test_uuid_whose_bytes_are_valid_utf8_is_not_stored_as_text
