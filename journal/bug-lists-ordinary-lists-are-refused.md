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

`Urgent,28` above five-digit ids is skipped, as [`Urgent: 28`](bug-lists-labeled-number-is-misread.md) is. So is `Ann` above ids such as `GusBerg`, if
Ann has no records. [One row with swapped words](bug-lists-swapped-words-are-misread.md) is not noticed. [Some ordinary
lists](bug-lists-ambiguous-ordinary-list-is-refused.md) are still refused.

## Tests

- tests/cli/test_erasure_lists.py::test_ordinary_list_with_varied_id_forms_needs_no_flag
- tests/cli/test_erasure_lists.py::test_note_that_names_a_user_needs_no_flag
