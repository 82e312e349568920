# `erase --file` erased the number of a footer below full names

Below full names, `erase --file` erased the number of a footer that was neither their count nor their sum, if its label was in another script
(`件数,500`), or if the number had the ids' length of five digits or more (`Average,62092`). No release had this bug.

Status: fixed.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

Five requests under `name,user_id`, and either footer: `erase` exited with 0, and its results file listed 500 or 62092 as `erased`, with one
record. 0.5.0 answered "line 7 looks like a total". docs/privacy.md promises that refusal for a label in any language where the other rows
have a name.

## Cause

`_has_unusual_name`, the fix for [unusual names](lists-unusual-name-is-refused.md), exempted these rows. It assumed that a label has the script
of the headings, but a spreadsheet in Japanese or Russian often has the English headings of a database.

## Fix

The exemption is removed, because a wrong erasure cannot be undone.

## Cost

A first or last request with an unusual name is refused again, as in 0.5.0.

## Tests

- tests/cli/test_list_regressions.py::test_footer_below_full_names_is_not_erased
