# `erase --file` misreads a line that has exactly the form of another kind

A footer whose label can be a name or a note, such as `Samtals,500` below first names, erases user 500 if 500 is neither a count nor a sum, unless it follows the label and is far shorter than the ids. A row with swapped cells is misread if both columns have one form and similar lengths, or its note is a user. Above the header, an id is skipped if it reads as a date or a code (`Also erase 2026`, `Nr28`), or has no records and is not alone in its cell or has another form than the listed ids.
The counts of a summary without a heading are read as ids, and so are two short numbers that `cat` has joined.

Status: fixed. The last section has the outcome; the others describe the earlier releases.

## Found by

The fix for [labeled numbers](lists-labeled-number-is-misread.md).

## How it showed

`erase` exits with 0 against an in-memory set of users. It prints which lines it read and skipped.

## Cause

Each file has two valid readings, with the same stored users:

| File, with `/` for a line break | One reading | The other |
|---|---|---|
| `name,user_id/Ann,281/Bob,311/Max,500` | Max asks for an erasure. | The maximum is 500. |
| `user_id,ticket/281,501/502,311` | User 502 has ticket 311. | User 311 has ticket 502. |
| `Erase 2026/user_id/311` | The title names the year. | User 2026 is listed too. |
| `April,/user_id,note/gus7,` | The title names the month. | User April, who has no records yet, is listed too. |
| `date,user_id/.../2026-01-05,2` | User 2 asked on that day. | Two users did. |
| `281/311958/612` | User 311958 is listed. | A line break is missing. |
| `appUserId/ann`, with a column position | The first line is the heading. | `cat` has joined user `app`, who has no records yet, to a heading. |

## Fix

Fixed: the length of a number decides where its form does not. A last row is refused if a label of one word, or of an unusual form, precedes its number, and that has three digits fewer
than every id. The first attempt took any new text for a label, and refused `12,Tom Old`. So is a row at which a column of long numbers and one of short numbers exchange their lengths.

Open: the files above. Refusing them would refuse every list of first names or ticket numbers, and every title with a year or of one word.

## Cost

About one of 1,000 lists with first names before the ids ends with so short an id by chance. That request must be given as an argument.

## Tests

- tests/cli/test_erasure_lists.py::test_subtotal_or_header_among_the_requests_is_refused
- tests/cli/test_erasure_lists.py::test_line_with_the_form_of_another_kind_is_read_correctly_or_refused (expected to fail)

## Fixed in 0.8.0

Such a list now needs `--count` or an answer at a terminal, and is then read as it is. With long ids, a name no longer matters.
[The grammar](../decisions/list-grammar.md) has the rule, and the cases that no program can decide.
