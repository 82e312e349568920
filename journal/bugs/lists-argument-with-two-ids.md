# An argument with two ids erased neither

`erase "ann@example.com bob@example.com"`, as a quoted shell variable gives it, matched nothing and exited with 0.

Status: fixed.

## Found by

The independent test of connectors and records.

## How it showed

Both users stayed. The same line in a file was refused.

## Cause

`check_no_extra_fields` skipped arguments. It had two more gaps: it sampled 200 lines of the whole list and went by their majority, so a single
such line among stored ids like `auth0|7` passed; and it needed a field to be stored already.

## Fix

The check covers arguments and all fields. It samples and decides for each form of line separately. A field with a digit or an `@` also counts
if it has the form of another listed id, or of all other fields.

## Cost

An argument with a possible separator, such as `auth0|7`, waits for a preview. An id such as `AB1 2CD` needs `--verbatim-ids` if few listed ids
of its form are stored.

## Tests

`tests/cli/test_erasure_lists.py::test_argument_with_several_ids_is_refused`.
