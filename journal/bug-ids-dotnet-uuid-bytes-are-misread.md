# UUID bytes in the order of .NET can be stored as another id

In a file or request with very few users, a 16-byte id from `Guid.ToByteArray()` can pass as another UUID, which an erasure of the real id misses.

Status: open.

## Found by

The independent test of the clients.

## How it showed

A one-user file of `f47ac10b-58cc-4372-...` was stored under `0bc17af4-cc58-7243-...`.

## Cause

The swapped bytes of some UUIDs are a valid UUID too. The layout check refuses the column as soon as one value is not.

## Fix

None was found: the same bytes are a valid id in the documented order. Export the ids as strings.

## Cost

None.

## Tests

Expected to fail:

- tests/data/test_undetectable_inputs.py::test_uuid_in_dotnet_byte_order_is_read_correctly_or_refused
