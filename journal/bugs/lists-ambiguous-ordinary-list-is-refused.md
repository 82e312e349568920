# `erase --file` refused a title that starts with a year

The title `2026 erasure requests` above four-digit ids stopped the list if user 2026 existed. No release has this bug.

Status: fixed.

## Found by

The independent check of the fixes of lists and imports.

## How it showed

`erase` exited with 1 and named the line. 0.3.0 accepts the title.

## Cause

The title has the form of the request `2811 by letter`.

## Fix

A year before `requests`, `erasures` or `deletions` is no id. `2026 by letter` is still refused.

Two other refusals were reported with this one, and are correct. Each names the line and the way out.

| Row | Other reading |
|---|---|
| `eva77,urgent`, where only `urgent` is a stored user | Id and note are swapped, as in `art17,bob`. Accepting it was tried and undone: it erased `art17` and left `bob`. |
| `Gus,Ivo` among lower-case ids, where neither is stored | It is the header of a second table, such as `Agent,Kunde`, below which the agents would be erased. |

## Cost

None.

## Tests

- tests/cli/test_erasure_lists.py::test_title_needs_no_flag_although_its_numbers_are_users
- tests/cli/test_erasure_lists.py::test_row_with_two_readings_is_refused_and_its_advice_erases_the_list
