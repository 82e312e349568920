# A quoted CSV file of one user is read as an export of 0.2.0

If a CSV file has one user, a byte order mark, quoted headings and the columns of an export, `import` removes the apostrophe from a text such
as `'@bob' spams`. Add the column `cell_escape` with the value `none`.

Status: fixed. The last section has the outcome; the others describe the earlier releases.

## Found by

The independent test of the clients.

## How it showed

The stored text was `@bob' spams`.

## Cause

Release 0.2.0 did not declare its escapes, so [its exports are recognized by their structure](../decisions/export-round-trip.md).

## Fix

None is possible while those exports must open. The file has the same bytes as that release's export of the text `@bob' spams`.

## Cost

None.

## Tests

- `tests/data/test_undetectable_inputs.py::test_quoted_file_of_one_user_keeps_its_apostrophe`

## Outcome

No apostrophe is removed without a declaration. Such a file is refused until `--escapes apostrophe` or `--escapes none` says what it is, so exports of 0.2.0 still import, with [that flag](../decisions/declared-schema.md#escapes). See `tests/files/readers/test_export_round_trip.py`.
