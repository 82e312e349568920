# `erase --file` refuses ordinary lists

Lists of user names, phone numbers or hexadecimal ids, and titles such as `Erasures`, were refused as ambiguous. No release has this bug.

Status: fixed.

## Found by

The independent check of the fixes of lists and imports.

## How it showed

Of 631 generated lists that 0.3.0 accepts, 19 were refused, most without a flag that helps.

## Cause

The new checks assumed that the ids of a column have one form, which notes and titles lack. User names have several forms, all shared with words.

## Fix

- Among user names, values decide before forms. A column that repeats one of its earlier notes has not become the id column.
- A capitalized or upper-case word above the header has the form of the ids only if an id is written so too. Otherwise the stored users decide.
- A number after a label is no candidate if it has at least three digits fewer than every id.
- Digits with the length of the other hexadecimal ids are an id, and so is an international phone number.

The first attempt still took `Year` for a user name in another column, which the new property test found.

## Cost

[An unusual id above the header](lists-unusual-id-above-header.md) can pass as a title.
[Some ordinary lists](lists-ambiguous-ordinary-list-is-refused.md) are still refused.

## Tests

tests/cli/test_erasure_lists.py::test_ordinary_list_with_varied_id_forms_needs_no_flag
