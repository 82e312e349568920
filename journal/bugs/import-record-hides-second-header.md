# A second header is missed if it reads as a record or has other headings

With `--rejects-file`, the rows below `message_id,sender,text,label` were stored under their record ids, so the user was `purged` and the text stayed. Without that flag too, a header passed as a record if its heading in the label's column was a valid label, such as `y`.

Status: fixed.

## Found by

Two independent tests of the inputs. Only the name of one report survived, so the tests cover each way in which a header can read as a record: a valid label, and a line that continues the last row.

## Cause

[The check](import-second-header-swaps-ids.md) needed two of the first header's names, and an invalid label.

## Fix

[A row without a valid label is a header unless it is evidently a record](../decisions/declared-schema.md#a-second-header), and so is any row with two known column names.

## Cost

A repeated header in the same order also stops the import, and some files with unknown labels need `--single-table`.

## Tests

- `tests/files/readers/test_joined_files.py`
