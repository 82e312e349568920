# `--trim-ids` turns an id that ends in an emoji into another id

It removed U+FE0F together with the space after it.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

The user stayed, with exit status 0.

## Cause

The check of ids accepts a variation selector after an emoji, but the trimming took it for padding.

## Fix

The trimming keeps the shaping controls that the check accepts.

## Cost

None.

## Tests

- `tests/cli/test_record_files_as_lists.py::test_trimming_keeps_the_variation_selector_of_an_emoji`
