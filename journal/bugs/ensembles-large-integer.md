# An integer of over 64 bits in a new ensemble gets 500

A request for a new ensemble gets 500 instead of 400 if it has an integer of over 64 bits.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

`create_ensemble` with the seed 2^64 failed without a reason. 0.3.0 names the field.

## Cause

The request's digest is computed from MessagePack, which has no such integer, before the request is validated.

## Fix

The gateway answers 400 if the body has an integer that MessagePack cannot encode.

## Cost

None.

## Tests

- tests/system/test_ensemble_bodies.py::test_seed_above_64_bits_is_invalid_input
