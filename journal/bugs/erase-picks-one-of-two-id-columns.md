# `erase --file` takes one of two id columns without asking

With the headings `user_id` and `User ID`, the first was read.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

A ticket's agents were erased, and the requesters stayed, with exit status 0.

## Cause

The default name went through the matching of a flag's value, which prefers an exact heading.

## Fix

Only `--user-id-column` prefers an exact heading.

## Cost

None.

## Tests

- `tests/cli/test_record_files_as_lists.py::test_exact_heading_does_not_decide_between_two_id_columns`
