# No flag imports a user's export that has both a verbatim id and an old correction

Status: fixed. No release has the bug.

## Found by

The independent, model-run test of clients and connectors.

## How it showed

0.8.0 stored a correction dated January 1970 for the user `7.0`. That user's CSV export needed `--verbatim-ids` for the id, and with it the date was refused.

## Cause

The reader recognized a user's export, whose stored corrections are accepted, only on its way to the checks of ids. The flag skips those.

## Fix

It recognizes the export with or without the flag.

## Cost

None is known.

## Tests

- `tests/files/readers/test_skipped_rows.py::test_single_row_of_an_export_with_a_new_revision_is_checked`
