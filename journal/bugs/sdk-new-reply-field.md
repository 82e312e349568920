# A client fails on a new field of the training specification

The SDK and the commands of 0.2.0 failed with "unknown field `version`" once an ensemble used version 2 of `subword`. Any later field would
have done the same to 0.3.0.

Status: fixed.

## Found by

The check of the upgrade from 0.2.0.

## How it showed

`status`, `import`, `export` and `create_ensemble` failed, and the changelog had no step for clients.

## Cause

Replies contain the types of the configuration file, which refuse unknown keys in order to catch typing errors.

## Fix

If a reply does not decode, the client removes the fields that its types lack, and decodes it again. `audit --records`, and `evaluate` with
`--unsharded` or `--shard-dropout`, still refuse an unknown field, because they would train another model. Signed receipts and backups are
also decoded whole. The changelog of 0.3.0 has the missing step. Old clients get no code.

A second, lenient copy of the types was rejected: it would drift, and change the types that the SDK returns.

## Cost

A reply with such a field is decoded three times. `get_specification` has the new parameter `needs_all_fields`.

## Tests

- tests/system/test_new_reply_fields.py::test_new_field_in_every_object_is_ignored_except_by_local_training

It adds a field to every object in the replies of a real gateway, and failed without the fix. The client of 0.2.0 was not run.
